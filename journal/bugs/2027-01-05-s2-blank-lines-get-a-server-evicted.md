# S2: blank lines at the client port got a server evicted

**How it showed.** 200 connections with no token sent `\n`. Turns of the event loop took a second, and the server was evicted and stayed out.

**Cause.** A blank line is no command, so it counted against nothing, and one turn of one task parsed 2 MiB. Discarding input after an error had the same loop, and TLS records of one byte made each byte dearer still.

**Fix.** `viewsync-resp/src/line.rs` counts a stranger's bytes at the socket, beneath TLS and the parser, so the form that they take does not matter. It reads 1 KiB in a turn, and 512 KiB in all, and then closes. That covers the
handshake and the discarding too. An admitted client also yields after each buffer that is discarded, or that yields no command.

**Tests.** In `viewsync-resp/src/connection/tests.rs`: `other_tasks_run_after_each_kibibyte_from_a_stranger_however_it_is_wrapped`, for blank lines and for records of one byte, and
`a_stranger_that_goes_on_sending_is_closed_even_after_an_error`. Both fail without the fix.

**Cost.** A handshake takes a turn or two more. A client that pipelines over 512 KiB without its token is reset, and may not read its `NOAUTH`s.

## Attempts to break it

An independent reviewer sent 7,000 TLS greetings cut into records of one byte to a cache's client port, from 240 connections at a time. Its thread was busy for all 8 s, but its longest wait for `PING` was 0.06 s, and the view did not change.
The review's reproduction passes. The tests were not run without the fix.

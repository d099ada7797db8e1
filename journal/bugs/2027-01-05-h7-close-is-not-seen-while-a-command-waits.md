# H7: a close was not seen while a command waited

**How it showed.** While one group was stuck, clients that timed out and tried again took all 2,048 places, and nobody could connect. A dead client with a `SEND` waiting there kept its seat in another group.

**Cause.** Nothing read the socket while a command waited, for the session or for memory.

**Fix.** Beside all of those waits, `viewsync-resp/src/line.rs` asks the socket whether the end of its input has arrived, which needs no reading. An idle connection sets no timer for it. A client may have closed only its own side, so the
connection then goes on for as long as replies are being written, and is closed after 5 s without one. While seven eighths of the places are taken that is 0.1 s, so that closed connections cannot take them all.

**Tests.** `a_close_is_seen_during_any_wait_and_behind_unread_commands` in `viewsync-resp/tests/listener.rs`, and `a_client_that_goes_while_its_send_waits_gives_up_its_seat` in `viewsync-server/tests/sidecar/waits.rs`. Both fail without the fix.
`a_client_that_has_closed_only_its_own_side_is_served_for_as_long_as_replies_come` guards the other side.

**Cost.** A client that has closed its own side loses the commands that have not started, if no reply comes for 5 s.

## A close behind a full socket

A close that was still in the client's kernel, behind more data than the server's socket takes, was not seen until that kernel gave up, which took 343 s when measured.

**Fix.** Once a connection with 32 KiB unread has been neither read nor written for a second, the server asks the kernel for the state of the client's own socket (`far_end.rs`). That works for a client in the same network namespace, as a sidecar's usually is.
A close that it shows is treated like any other. Of a client elsewhere, the server gets the same packets whether it is dead or is being pushed back on, so that connection is closed once nothing has moved for 30 s.

**Passed over.** Any byte would provoke a reset, but RESP2 has no reply that was not asked for. Urgent data would too, but it enters a live client's stream if that has not read up to the last such byte. Reading ahead only moves the point at which the socket is full.

**Tests.** `a_close_behind_a_full_socket_is_seen_within_seconds` was the expected failure, and is unchanged. `only_a_client_out_of_sight_is_given_up_for_a_full_socket_on_which_nothing_moves` holds the 30 s,
and `a_live_client_on_this_machine_is_pushed_back_on_for_as_long_as_it_takes` guards the other side.

**Cost.** A live client on another machine loses its connection if it pipelines over 32 KiB behind a command that gets no answer for 30 s, as in a stuck group. Its sends that had started are then in doubt.
A proxy on the sidecar's machine is itself the client, so it has to notice its own client's death.

## Attempts to break it

An independent reviewer found that the short linger also hit clients that had not closed anything. One that pipelined `QUIT` behind a command lost its reply after 0.1 s while places were scarce, and after 5 s otherwise.
The linger now begins only when the client's input or the replies have ended. `a_client_that_has_pipelined_quit_gets_its_replies_however_scarce_places_are` fails without that. The review's two reproductions pass before and after.

A second reviewer ran six clients at once against a real cache, each with `QUIT` at the end of its pipeline, at members and at an outsider. Two wrote 200 MB and 50 MB before they read, two read 300 MB in bursts, and two closed their own side. Each got every reply, in order.

**A close behind a full socket** was read by another independent reviewer. No promise says that a client is pushed back on for ever. But the 30 s also run out for a live client elsewhere when a paused member holds its sends up and `evict_after_ms` is longer than that,
and they run from 32 KiB unread, whether or not the socket is full. The manual now says both. The shipped unit allows netlink. A kernel that lacks `inet_diag` makes every client count as elsewhere, and the three tests of a client on the same machine would fail there. They pass on two busy cores as an unprivileged user.

# H7: a close was not seen while a command waited

**How it showed.** While one group was stuck, clients that timed out and tried again took all 2,048 places, and nobody could connect. A dead client with a `SEND` waiting there kept its seat in another group.

**Cause.** Nothing read the socket while a command waited, for the session or for memory.

**Fix.** Beside all of those waits, `viewsync-resp/src/line.rs` asks the socket whether the end of its input has arrived, which needs no reading. An idle connection sets no timer for it. A client may have closed only its own side, so the
connection then goes on for as long as replies are being written, and is closed after 5 s without one. While seven eighths of the places are taken that is 0.1 s, so that closed connections cannot take them all.

**Tests.** `a_close_is_seen_during_any_wait_and_behind_unread_commands` in `viewsync-resp/tests/listener.rs`, and `a_client_that_goes_while_its_send_waits_gives_up_its_seat` in `viewsync-server/tests/sidecar/waits.rs`. Both fail without the fix.
`a_client_that_has_closed_only_its_own_side_is_served_for_as_long_as_replies_come` guards the other side.

**Cost.** A client that has closed its own side loses the commands that have not started, if no reply comes for 5 s.

**What is left.** A close that is still in the client's kernel, behind more data than the server's socket takes, cannot be seen until that kernel gives up, which took 343 s when measured. Nothing can be sent to provoke a reset, since RESP2 has no reply that was not asked for.
`known_issue_a_close_behind_a_full_socket_is_seen_within_seconds` shows it.

## Attempts to break it

An independent reviewer found that the short linger also hit clients that had not closed anything. One that pipelined `QUIT` behind a command lost its reply after 0.1 s while places were scarce, and after 5 s otherwise.
The linger now begins only when the client's input or the replies have ended. `a_client_that_has_pipelined_quit_gets_its_replies_however_scarce_places_are` fails without that. The review's two reproductions pass before and after.

A second reviewer ran six clients at once against a real cache, each with `QUIT` at the end of its pipeline, at members and at an outsider. Two wrote 200 MB and 50 MB before they read, two read 300 MB in bursts, and two closed their own side. Each got every reply, in order.

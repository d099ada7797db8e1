# An abandoned refill at a paused server outlived a restore

**Found by** a model tester. A refill was sent to a paused member, and given up on. After a restore the member woke and ran it, and 10 seats were sold again. A `RESUME` did the same to 50.

**Cause.** A connection's age was counted from when the server accepted it. This one had waited in the kernel's queue, so it seemed newer than the restore's `HALT`.

**Fix.** The listener asks the kernel how old each connection is (`TCP_INFO`), and the router counts from then.

**Considered and dropped.** Dating a connection from before the server's last pause needs a fast timer on every idle server, and would refuse new connections on a busy one.

**Tests:** `a_connection_that_waited_at_a_paused_server_is_older_than_a_halt_since`, and the script `an-abandoned-refill-at-a-paused-server-outlives-a-restore`.

**Cost.** One system call for each connection. The age can be up to 20 ms too low. A proxy that holds a connection back before it dials is still not seen.

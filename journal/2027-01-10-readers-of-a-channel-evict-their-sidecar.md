# Readers of a channel evict their sidecar

Found by a model tester of 0.4.0 at its limits (H607).

**How it shows.** 1,800 clients read a channel's backlog, and the sidecar is evicted from another group.

**Cause.** Each connection was a task on the protocol's thread, so a heartbeat waited for every one's turn, which took over half a second.

**Fix.** The sidecar's connections run in the cache's scheduler, which gives way after 1 ms. A pipeline also gives way after 1 ms. The separate queue for TLS handshakes is gone, since the scheduler shares time with newcomers.

**That was not enough.** The sidecar was still evicted, 1 and 4 times in two runs, now as lagging. The member's own connection waited behind the readers, and so could not acknowledge. So connections that have joined a group, or given a snapshot, go first for up to half of the time.

| Other option | Why not |
| --- | --- |
| Serve first whoever has had least time | Not built. It needs no word from the session, but gives a busy member only one share in 1,800, and would change the cache's order too. |
| Move sockets to other threads, as the cache does | Not built. The time goes to copying and encoding events. |

**Left.** An ordinary connection still waits for a round or two: a `SEND` beside those readers took up to 1.2 s.

**Tests.** `readers-of-a-channel-evict-their-sidecar-from-every-group`, and `an_urgent_connection_waits_for_no_crowd_and_starves_nobody`.

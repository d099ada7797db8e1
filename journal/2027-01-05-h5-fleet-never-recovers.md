# H5: a fleet of caches never recovered from a burst, and never said `BUSY`

**How it showed.** 200 servers on four cores served 200 requests a second in 10 ms. After five seconds at 2,000 they stayed saturated: 45 s later nine replies in ten were errors, and none was `BUSY`.

**Cause.** Every timer that means "this one server is in trouble" was fixed, so under overload all of them fired, and each led to TLS handshakes.

- A guest's connection was closed after 500 ms of silence.
- A slow batch dialled the successor, then every member 25 ms apart, then eight neighbours.
- Starved members redialled each other, went through relays, and tried the direct path again with deadlines that they could not meet. Once the first two were mended, these were 1,600 to 3,300 dials a second, and kept the fleet down by themselves.

**Fix.** A server keeps the median of its last eight round trips to guests (`link/guests.rs`). Silence is no sample, so one dead path or a cut leaves every limit as it was.

- Messages for a silent server fail after 16 such round trips (0.5 to 4 s), and a guest's connection is closed after 32 (1 to 8 s).
- The cache waits twelve before it asks another server. Reports and repeated questions also slow down with the time already waited.
- A server that has lately been stalled, and whose round trips are 20 ms or more, is *starved*. It leaves its members' connections alone for 32 round trips of silence.
- After two seconds of long round trips the cache answers `BUSY` for other groups while it has two questions under way (`load.rs`).

The review's reproduction now gets `BUSY` during the burst, and is served in full again some 20 to 25 s after it. Both runs of the finished fix were on a busy machine, and ended with no verdict, since the ordinary rate was already slow before the burst.
In one pair of runs at the ordinary rate the servers used a fifth more processor time than before, and had a pause of 0.9 s. Other changes lay between the two builds, so the cause is not known.

**Tests.** `a_server_whose_owners_are_all_slow_says_busy_and_serves_again_once_they_are_not`, and those of `link/guests.rs` and `load.rs`. No test in CI runs a fleet that is large enough to collapse.

**Cost.** While most guests are slow, a dead path or owner is found later, and `CLUSTERDOWN` can take over two seconds. A starved server finds a relay later. A silent guest is dialled afresh after 1 s, where it was 0.5 s.
A request that has waited for long may be answered up to 250 ms later. What was let in during the first two seconds of a burst can still wait 10 s, and get `CLUSTERDOWN` or `INDOUBT`.
A server goes by the median, so it does not refuse requests for one overloaded group among healthy ones. `Channel` has two new methods.

**Attempts that failed.** Back-off and `BUSY` in the cache and for guests alone did not bring the fleet back, because of the members' dials.
Backing off after a broken connection too made `a_reset_link_to_a_live_owner_neither_fails_nor_repeats_nor_reorders_a_write` miss the moments at which it was open, so that is not done.

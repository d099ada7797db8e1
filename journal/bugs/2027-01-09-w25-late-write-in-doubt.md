# W25: a write that got `INDOUBT` landed on top of a later one

**Found by** two model testers, at 106a1f9c. With the owner stalled for over 10 s, `SET seat ann` got `INDOUBT`. A later `SET seat bob`
through the same server got `OK`, and the seat was then ann's.

**Cause.** A batch was dropped and fenced only once all of its requests had expired. Until then it was resent whole, and other sessions ran beside it.
A second way was found by reading: the fence lived in the forwarder's memory, so a restart lost it while the batch waited in a relay or a socket.

**Fix.**

1. At the first request that is given up on, the batch loses all of its requests, and its session needs a fence. The empty batch is that fence. It keeps its number,
   so the reply cache still answers its younger requests if it happened. Otherwise they go in a new batch. Owners of 0.2.0 already treat it so.
2. A server takes a forwarded batch only with the latest *pass* that it gave to the sender's name (`net/passes.rs`). A new process has none, and asking voids the last.

**Considered and dropped.** Failing the whole batch at once gives `INDOUBT` to writes that have waited only 400 ms. Ordering a server's processes by start time rests on a clock.
Taking an unknown process for the newest fails when the owner sees the old one for the first time after the new.

**Tests,** in the router's `forwarding.rs`: `a_write_that_was_given_up_on_is_not_sent_again_with_the_rest_of_its_batch` and
`no_batch_of_a_servers_earlier_process_is_taken_after_one_of_its_next`. The restart was not staged on real processes.

**Cost.** One more round trip for a process's first batch to each owner, and one after an `INDOUBT`. The pass is an optional field, so it protects once both ends run this build.

# Spilling without the node's lock

**The problem.** A review suspected that a slow disk would stall every group, since a joiner's spill file was read and written under the node's lock. It did.
With each write to that file delayed by 200 ms (by a preloaded library, in the socket test of spilling), a call to `status` at the joiner waited 6.4 s for the lock.

- *Make reads and writes actions, with inputs for their results.* Not built. It is the purest form, but every driver would have to order and cancel them.
- *`spawn_blocking` for each record.* Not built. A runtime waits for those tasks when it shuts down, and a stuck disk would collect one for each attempt to join.
- **Two queues in memory, and one thread between them and the disk.** Chosen. `Spill::pop` may now answer "not yet", and the learner asks again in a millisecond.

In the same experiment the longest wait is now 0.3 ms, and the join starts over and then succeeds.

The queues come out of the learner's quarter of the budget: it begins to spill at a quarter of that, and the rest, plus one largest message, is for records on their way to the disk.
When that is full, or one read takes ten seconds, the join starts over. The cost is that a server whose directory is broken restarts a join at a smaller pile than it did.

The thread first read only 64 KiB ahead, and `slow-member` took 7.3 s to rejoin on a machine with twice as many runnable threads as cores. It now reads a sixteenth of the budget ahead,
and one run took 2.0 s. That proves little, since a run from before this change, beside it, did not rejoin in 16 s.

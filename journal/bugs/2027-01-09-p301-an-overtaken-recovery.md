# P301. A recovery that was overtaken made a later one need `force`

**Found by** durable seed 58000002.

**Cause.** A log never forgot that it had confirmed a founder, although the old epoch had gone on. The proof by two disks then allowed for an epoch that had never run.

**Fix.** A server forgets its confirmations of higher epochs when a view passes its first barrier with that server in it. To confirm, it gave up its place, so it has been admitted since. That view change came after the founder's first round had ended, and its majority has moved since, so the founder can never have every confirmation. The exception is a view made by servers that an order called gone, which is a second primary already.

This is an argument, and the seeds agree with it. `spec/restarts` does not model this step.

**Test.** `a_recovery_that_was_overtaken_does_not_hinder_a_later_one`, which was an expected failure. The cure hid planted mistake 256, so that one's story now checks the epoch's number too.

**Cost.** One more record in the log, in that case only.

# A burst of jobs freezes the waiters' servers

Found by a model tester of 0.4.0 at its limits (H604).

**How it shows.** 12,000 workers wait on two queues, and 24,000 jobs come at once. The server is silent for 8 to 27 s.

**Cause.** Each change walked its key's line from the start, past those that had been woken. Every woken waiter then made its request in the same poll, and each later poll looked at all that were waiting for a look at their sockets.

**Fix.** A woken waiter steps out of the line until it has tried, and takes its old place again. Cues are given in [slices](2027-01-10-work-for-a-crowd.md). A connection that is paused behind a command is looked at only when that has been tried again.

**Test.** `a-burst-of-jobs-for-many-waiters-freezes-their-servers`, now with both its cases.

# P18. One failed write halted a lone server that was growing

**Found by** a model tester, on 0.2.0.

**How it showed.** A roster of one was being moved to three, one write to its log failed, and the group reported a possible loss.

**Cause.** A lone founder named keepers only if all its rosters were itself alone. That included the fleet file's, on which the group had never run.

**Fix.** Only the rosters of its note and its view count.

**Tests.** `one-failed-write-halts-a-lone-server-that-is-growing`, and `a_failed_write_at_a_lone_server_that_is_growing_loses_nothing`.

**Cost.** None is known.

# P30: large forwarded writes got `CLUSTERDOWN` from a healthy group

**Found by** a model tester, on 0.2.0.

**How it showed.** Of forty writes of 10 MiB through eight servers at once, 30 to 35 got `CLUSTERDOWN` after 10 s.

**Cause.** The owner keeps 128 MiB of partly received requests. When that was full, it refused whichever part came next, and kept that request's other parts for 10 s. So none could finish.

**Fix.** It drops whole requests, the latest first, and refuses the rest of their parts. The earliest can always finish, and the others are sent again. The frames are those of 0.2.0.

**Test.** `of_more_questions_than_fit_as_many_as_fit_are_finished`, and the script in `tests/bugs/stress`, which failed before the fix.

**Cost.** None.

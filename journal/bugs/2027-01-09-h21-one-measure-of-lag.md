# H21, H22, H23 and P23: members and learners were held to different measures of lag

Model testers found all four, and release 0.2.0 has them.

| bug | cause | now |
| --- | --- | --- |
| P23. A client 250 ms behind was evicted | The rule was "100 ms behind for 400 ms" | It must also reach the manual's 500 ms |
| H22. A client 90 ms behind never rejoined | 50 ms of lag restarted a learner's probation | A learner that stays level and under the same 500 ms for a second is admitted |
| H21. A slow disk was evicted and readmitted each second | Only a member's disk counted as lag | A learner's syncs are timed too. A view of two no longer shortens a laggard's probation |
| H23. One restart evicted donor after donor | Capturing a snapshot counted as lag | Up to 3 s for each request do not count, for checkpoints too |

**Attempts that failed.** With the 500 ms alone, `a_slow_learner_does_not_slow_the_senders_to_what_its_path_carries` failed: flow control held a member at 200 ms of lag, and it halved the senders' rate for good. So a window that may be full counts as reaching the limit.
Judging a learner's disk only by the 500 ms let it in twice before probation had grown enough to see that.

**Tests.** The four stories in `lag.rs` fail without the change, and the four scripts pass with it. H21's has no view in its last 40 s, where it had about 40. H22's client is back in 1.3 s, and H23's restart evicts nobody.

**Costs.**

- A member that is steadily 100 to 500 ms behind now stays, and every stable send waits for it. That includes a disk whose syncs take 100 to 250 ms.
- A slower disk stays out, so its group of three has no slack until the disk is mended or the writes pause.
- An application that hangs in a capture stalls stable sends for 3.5 s, and not 0.5 s.

**Left.** A capture of over 3.5 s still evicts its donor, since it looks just like a hang. That time grows with `evict_after_ms` above 500, to 30 s.

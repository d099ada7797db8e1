# H247: a crash just as `durable` was turned off left a view of two waiting for `force`

`--durable --cache` seed 110044443 found it, at 0dbc9934.

**Cause.** The member loaded its log, and heard the decision before it had been cleared to vote. The new view deleted the log, and a server with no file took no more steps of its restart. So it was never cleared.

**Fix.** A member goes on asking, with or without a file.

**Test.** `a_member_of_two_resumes_into_a_view_that_is_no_longer_durable` fails without the fix. Three versions with no jitter did not, since the decision must overtake a standing.

## The other seeds of that run

- 110053137 waits for `force` because one server withholds its consent. By reading, that is an outdated record of an order, as in P37.
- 110054000 is no livelock. A load that was drawn for 0.3 s went on for nearly ten, with a checkpoint every five records, and the healthy group reached the simulator's limit on steps. That limit was left as it is.

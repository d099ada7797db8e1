# P282: one long sync among slow disks evicted a member

**Found by** following a lead: at `"stable"` with syncs of 250 ms, a request sometimes took 2 s. Each such wait was a view change, mostly for `Lagging`.

**Cause.** A member that has once lagged by 500 ms counts as lagging until its lag falls below 100 ms. With slow disks and steady writes it never does. Its equals are only `Behind`, so after two seconds they have outpaced it.

**Fix.** While the lag is a wait for the disk, the mark lapses 500 ms after the limit was last reached. A disk that really is slower reaches it again and again, and one beside quick disks goes at once, as before.

**Test.** `disks/one-long-sync-among-slow-disks-evicts-a-member` had 4 and 5 view changes before, and none after. With syncs of 90 ms and twelve buyers it did not show.
With syncs of 125 ms, give or take 30%, beside 16 busy loops for 95 s, three of four groups had view changes and waits of up to 2.8 s. With the fix none of four had, and the longest wait was 0.9 s.

**Cost.** None was seen.

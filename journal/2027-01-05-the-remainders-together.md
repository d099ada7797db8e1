# What closing the remainders cost, and how the changes were checked together

[The first fixes](2027-01-05-the-fixes-together.md) left remainders, which the README listed as known issues. This file covers the changes since 78766f6, which close most of them and mend what a second look found.
Each bug has [a file of its own](README.md#bugs), and [the check of the promises](2027-01-05-promise-check.md) has its own record.

## What they cost

- **Formats.** Feeds have two new kinds of item, standings have a new number and two new kinds of testimony, and there are two new messages about lagging. So this build cannot share a group with 78766f6 either, and [the version number had yet to be raised](2027-01-05-one-version-for-two-protocols.md).
- **Rejoining.** An evicted member [holds its whole snapshot first](bugs/2027-01-05-w3-survivor-wipes-its-state.md). With 900 MiB it is back in 1 to 2 s, where it took 0.7.
- **Orders.** `force` [needs `--absent`](bugs/2027-01-05-w9-two-groups-one-key.md) if half of the fleet is silent, and a new cache group must be in most files. Under `auto_init`, a rebooted group waits for `force` while any server is silent.
- **Minorities.** One ends a round trip later, and [on long paths](bugs/2027-01-05-h12-majority-on-a-slow-path.md) it may end on an answer that is up to 1.5 s old.
- **`BUSY`.** The cache's manual used to promise that a connection with little unanswered is never refused. [H5's fix](bugs/2027-01-05-h5-fleet-never-recovers.md) gives that up while the fleet is overloaded, since such connections are the whole load there.
  One run in five of the check of the promises met that, in its scene of overload. It counts it as a broken promise, as it does [the replays of W4's fix](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md).

Three scenarios were timed in turn with 20d61ca, three times each, on an otherwise idle machine of 32 cores. Figures are the median and the range. Neither build evicted a healthy member in `hot-silent` or `patient`, and `hiccups` held every limit.

| | 20d61ca | with the fixes |
| --- | --- | --- |
| `hiccups`, p99 to committed in ms | 5.95 (5.95 to 6.02) | 6.34 (6.14 to 6.46) |
| `hot-silent`, p50 to committed | 2.43 (2.43 to 2.43) | 2.59 (2.53 to 2.62) |
| `hot-silent`, p99.9 to committed | 8.0 (5.9 to 12.3) | 8.8 (7.0 to 16.9) |
| `hot-silent`, p99.9 to stable | 205 (205 to 207) | 209 (207 to 221) |
| `hot-silent`, the slowest rejoin | 143 (138 to 144) | 158 (157 to 166) |
| `hot-silent`, cores | 10.1 (9.6 to 11.5) | 10.3 (9.7 to 10.7) |
| `patient`, p99.9 to committed | 3.3 (1.7 to 4.1) | 3.1 (2.8 to 3.1) |

So in a busy group of 40 the fixes cost about 7% of the time to committed, and 15 ms of a rejoin. The tails differ by less than they vary from run to run.

One fix was undone. A ceiling on the cache's store, against members that lie, [lost confirmed writes in honest use](bugs/2027-01-05-s7-peer-takes-memory.md).

## The cache on 600 servers

Each run had a machine of 32 cores to itself, and buyers who ask any server. In all five, every buyer was answered, no group halted, no read was stale, and no seat was sold twice or lost.

| run | build | `BUSY` | attempts that timed out | the longest wait |
| --- | --- | --- | --- | --- |
| 4,000 a second, with 15 faults and an edit | 78766f6 | 53,459 | 437,254 | 65 s |
| | b16228f | 120,085 | 203,507 | 46 s |
| 8,000 a second, and then 1,000 for 20 s | 78766f6 | 61,234 | 520,159 | 67 s |
| | b16228f | 134,231 | 459,274 | 69 s |
| The same, with 1,000 for 50 s | b16228f | 124,424 | 416,239 | 67 s |

The fourth run ends too soon to show a recovery, which is why there is a fifth. In that, requests that were due 20 to 30 s after the overload had a p99 of 4 s, those of the next ten seconds 126 ms, and later ones 4 ms.
So service is prompt again at about 30 s, with no margin. Most failed attempts still time out, and are not refused. At `"stable"`, 4,000 a second fills the machine, where 20d61ca at `"committed"` carried it until the edit.

An idle cache of 600 servers under `auto_init` had every group selling after 1 s, and took 2.3 cores.

## The review's reproductions

Tables W, H and P were played at 54ca263, and table S at 4e1581d.
None of tables W and S showed. The scripts of W6, W9 and W16 that [could not be played before](2027-01-05-the-fixes-together.md#the-reviews-reproductions) still cannot, for the same reasons, and H15's patch still fails because its fleet never starts.
Of the rest, only P8's stall in a takeover and P15 show. Both are known issues.

At b16228f the scenarios of the tier `works` held every limit, in one run. Those of `stragglers` evicted no healthy member, but missed three limits on the time to committed, which they had held at 78766f6:
17.4 ms against 15.3 in `hot-silent`, 7.9 against 7.7 in `hiccups`, and 11.8 against 10 in `patient`. One run cannot tell a cost from the machine's noise.

## Seeds and planted mistakes

| seeds from | build | how many | excused | failed |
| --- | --- | --- | --- | --- |
| 8,100,000,000 | df3afa3 | 200,000 | 9 | Four: [a sale that an evicted member had applied was lost](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md), [a recovery hung](bugs/2027-01-05-n-founder-that-a-survivor-does-not-name.md), [an eviction came late](bugs/2027-01-05-h3-hung-application-not-evicted.md), and [an oracle was wrong](bugs/2027-01-05-n-carry-on-against-a-note.md). All were mended |
| 8,200,000,000 | b16228f | 200,000 | 8 | None |
| 8,300,000,000 | 4e1581d | 200,000 | 8 | One, which is [still open](bugs/2027-01-05-n-throttled-large-group-recovers-late.md) |

80,000 fresh storms of `learner_storms.rs` at f112361 broke nothing.

All 113 planted mistakes were run with `--first` before the last fixes, and 111 were caught. Mistakes 26 and 57 were planted only in the half rule, and P6's fix had given the origin a proof of its own. They are now planted in both, and caught.
At 4e1581d all 113 were caught.

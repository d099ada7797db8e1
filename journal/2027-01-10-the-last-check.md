# The last check of 0.4.0

A model that wrote none of the product ran these, and its verdicts are model-labelled. **No run here showed lost data or a wrong answer.** The seeds showed one hang, which is cured, and one needless stop, which is a known issue.
Unless a row says otherwise, the programs were d0918d9b's, so they lack the last cures. Everything shared five cores of a machine whose load was 50 to 110 on 32. [Every promise](2027-01-10-every-promise.md) says which record judges what.

## What this does not show

| asked for | done |
| --- | --- |
| 500,000 fresh seeds, after the last fixes | 134,800, before them |
| The full outside check, ten batches of 30 minutes | Nine batches, for about two minutes each. Batch 1 (`heavy-larger`, `tight`, `cache-stops`) was not run, and `no-creep` had no case. **It has still never passed in full** |
| Every planted mistake | 107 of 294, which include all that are new since 0.3.0. The rest apply, but were not compiled |
| The models, `./test --all`, and a loaded fleet that rolls from 0.3.0, is adopted and moves keys | Not run here |

No record here has a loss during a move of keys, `recover`, or the adoption of an old record. Meanwhile, testers' scripts sold a seat twice in six new ways there, and three of those came after the first three were cured. **That part has not settled, and nobody has tested its last cures.**

## Seeds

They came from between 7,000,000,000 and 7,170,000,000, in runs of 10 to 400.

| mode | in memory | `--durable` |
| --- | --- | --- |
| Plain | 25,200 | 25,200 |
| `--lossy` | 9,300 | 9,300 |
| `--cache` | 9,300 | 15,500, and 2,440 with `--lossy` |
| `--moves` | 6,200 | 12,000, and 2,440 with `--lossy` |
| `--total-order` | 5,900, and 2,480 with `--lossy` | 5,900 |
| `--members 11` | 1,200 | 1,200, and 620 each with `--lossy` and `--cache` |

Six failed, and none of them a check of safety.

| seed | what | cause |
| --- | --- | --- |
| `--durable --total-order` 7093005085 | A server never loads its log | **Cured**, below |
| `--cache` 7041004119, `--durable --lossy` 7036005002, `--durable --moves` 7071001092 | A healthy group stops as a second primary | A `force` was recorded and never carried out. The group recovered, and shrank to one server that the order had passed over. It is now a known issue, with a story |
| `--durable --moves --lossy` 7135004007 | No send is stable in 5 s | The view admitted a joiner whose paths had been set to lose packets, and then waited for it. Not traced further |
| `--durable` 7014006042 | The same | The new view of five dropped two live servers and kept two dead ones. Why the other three were then late is not traced |

`--cache` 684, which is not fresh, waits for `force` because a server remembers an order. That looks like the known issue on forgotten orders.

### A log that is never loaded

Since 8c9146f6, a chunk that waits for its wave is put off, to share that wave's sync. The member decides that afresh at each poll. If its application dropped out just then, nobody decided again, and a later load waited for ever for the log to be written.
It matters only if the group then has no primary, as when all of a sidecar group's clients are killed under load. `Node::forget` now lets such records go. That cured the seed, and the story has 11 of 14 servers load without it. I did not stage it on real processes.

My first three stories passed without the cure: nothing is put off under a light load, and a server that hangs is rescued if the others resume without it.

## The outside check

It lacked zones, lost packets, slow disks, managed fleets and moving keys. Its buyers already read at every member, but nothing showed that members answered. Batch 10 now has all of those. It is only in the full form, so CI does not run it.

| fleets | seed | seconds | faults | verdict |
| --- | --- | --- | --- | --- |
| `cache-managed`, at `"stable"` | 656874355 | 420 | 150 | Held, over 331,275 requests and 276 moves. I cut it short, and `exit-codes` counted the command that I killed |
| `cache-managed-heard`, at `"committed"` | 3162812966 | 170 | 59 | Held, over 103,521 requests and 152 moves |
| `zones` | 548179059 | 134 | 66 | Held |
| Batch 2 | 1971429567 | 155 | 69 | **`slow-links`**, in 1 case of 4. It failed before too. I did not separate the product from starvation |
| Batch 3 | 3226111109 | 161 | 67 | **`flushes-only-delay`**, in one bout. Starvation: a lagging member had just been evicted, so a cut of five left no majority of ten |
| Batch 4 | 2694712091 | 145 | 70 | Held |
| Batch 5 | 4010838363 | 147 | 45 | **`probes`**: two forced views took 5.3 and 5.6 s. Starvation: `status` had servers stalled for 50 to 76% of the time |
| Batches 6, 7, 8, 9 | 1592980684, 475897269, 3873487047, 1333183848 | 139 to 150 | 312 | Held |
| At 26571e2c: `cache-managed`, at `"committed"` | 2948088105 | 169 | 49 | Held, over 137,176 requests and 95 moves |
| At 26571e2c: `cache-managed-heard`, at `"stable"` | 759175979 | 121 | 43 | Held, over 63,384 requests and 82 moves |
| At 26571e2c: `zones` | 2879376648 | 111 | 49 | Held |

To see whether the new fleets can fail, I built the programs with five of the simulator's mistakes, and ran each for about 80 s. **Two were caught.**

| mistake | verdict |
| --- | --- |
| `moves-gives-with-a-backlog` | Caught by six judges |
| `marks-no-catching-up` | Missed at `"stable"`, where every member has an answered write. Caught by three judges at `"committed"`, which `cache-managed` therefore uses |
| `moves-gift-invalidates-nothing` | Missed. Seats may be sold too soon after they are cached for a move to come between |
| `datagrams-left-behind`, `disks-freed-when-stable` | Missed. The simulator catches both as crashes. So nothing yet shows that `zones` can see a mistake of its own kind |

## The shared scripts

| run | result |
| --- | --- |
| `bugs/run`, 123 scripts | 114 are gone, 4 show, and 5 were not played |
| `cases/run`, 23 cases | 22 pass, and 1 was not played |
| `promises/check/run`, seed 701983329 | 104 faults and 1,784,467 operations. 109 promises held, 2 had no case, and 3 were marked broken by one judge |

None of them needs a running 0.2.0. Those that did were in the project's own tests, and went with [mixed fleets](2027-01-09-the-end-of-mixed-fleets.md).

| failure | whose | why |
| --- | --- | --- |
| `known-two-of-three-are-up-and-get-no-view` | The product | N1, a known issue |
| `node-redis-never-hears-of-a-new-owner` | The library | H39, a stated limit |
| `large-forwarded-writes-get-clusterdown…` | Starvation, **and perhaps the product** | It showed twice, with 30 of 40 writes failing in the first round. 0.3.0 failed too on those cores, but with 5 of 160. Both controls passed. It was not timed on quiet cores |
| `a-full-btrfs-disk-stops-reads` | The script | There is no `mkfs.btrfs`, and its stand-in lacks the flag that the cure sets |
| `a-gone-rack-resumes…`, `known-A5…`, `known-a14…` | The script | Their `force` now needs `--erased` |
| `a-dns-outage-blocks-the-log` | The script | As at 0.3.0 |
| `known-a11…` | Starvation | It passed when played again |
| `join-keeps-starting-over…` | Probably the machine | Its writers ended twice on a busy, nearly full disk. It passed with its files in memory |
| `refill-kept` (B11, C10, C11) | The check | It sent three refills to servers outside the roster, which now answer `NOPERM` |

The copies in `tests/bugs` of the five scripts that no longer fit all pass.

[The needless `force`](2027-01-09-irrevocable-orders.md#a-force-that-the-outside-check-called-needless) had been traced already. Its log shows a second cause that is enough: s2, on the roster, failed to write its note on a full disk and was in no later view. That empties a note, and the manual asks for `force` then.

## Planted mistakes

All 294 apply, 29 of them only loosely. I replayed the 95 that are new since 0.3.0, with at most 3,000 seeds each, and 12 older ones. 104 were caught at once.

| mistake | why it was not |
| --- | --- |
| `moves-watch-survives` | Its story needs two groups with one nonce, and they had two. It now starts both by one `init`, asserts that, and catches it |
| `766-a-retry-overlaps-a-failure` | A second rule also forbids that overlap. The patch now breaks both, and is caught |
| A read that no follower has confirmed | The runner counted `--cache` 684, which fails without it too. **So it is not shown to be caught** |

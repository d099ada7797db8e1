# What the fixes cost, and how they were checked together

Each bug has [a file of its own](README.md#bugs). This one has what only shows when all the fixes are in one build. Every run on the merged code is here, but for [the check of the promises](2027-01-05-promise-check.md).

## Speed

Each build ran three times, in turn with 20d61ca, on an otherwise idle machine of 32 cores. Figures are the median in ms, and the range. No run sold a seat twice, lost a sale or evicted a healthy member of `hot-churn`.
The builds that were timed lack the last few fixes: `hot-churn` ran at 3637742, and the cache at c64b75a.

| | 20d61ca | with the fixes |
| --- | --- | --- |
| `hot-churn`, p99.9 to stable | 9.5 (8.3 to 10.6) | 9.0 (7.7 to 12.0) |
| `hot-churn`, p99.9 to committed | 7.2 (6.3 to 8.1) | 6.5 (5.6 to 9.3) |
| The cache's p99 with a member of three killed | 1.6 (1.6 to 1.8) | 1.6 (1.5 to 1.9) |
| With a member of five killed | 1.4 (1.4 to 1.4) | 1.6 (1.5 to 1.6) |
| With a member stopped for 3 s (four cases) | 1.4 (1.3 to 1.9) | **36 to 41** (33 to 47) |
| The longest wait in those | 29 (28 to 31) | **236** (233 to 245) |
| With a member that pauses for 120 ms each second (two cases) | 1.3 to 1.4 (1.3 to 1.6) | **117** (116 to 118) |
| At 200,000 writes a second | 3.6 (3.0 to 4.9) | 5.0 (3.3 to 62) |
| At 350,000 requests a second | 35 (6.2 to 99) | 73 (38 to 84) |
| The p99.9 while a member with a million keys restarts | 4.3 (3.4 to 6.0) | 18 (12 to 19) |

The cache missed 13, 14 and 13 of the limits that would put it level with other stores, where it had missed 0, 1 and 1. Twelve are the rows with a stalled member, as expected of [answering at `stable`](bugs/2027-01-05-w2-answer-at-stable.md).
These runs do not separate that default from the other fixes.

## Availability and formats

- [More recoveries wait for `force`](bugs/2027-01-05-w7-second-primary-without-an-order.md), among them any reboot of a whole group. `auto_init` is off unless every file sets it.
- A cache's `init`, and some of its `force`s, [need `--absent`](bugs/2027-01-05-w9-two-groups-one-key.md) for every server that is down. Four of the reproductions of earlier faults give a bare order there, and so no longer hold as written. Each holds with the flag.
- A founder is [given replays whatever the origin](bugs/2027-01-05-w4-founder-overwrites-a-survivor.md), where the documents used to promise none unless nothing was lost.
- This build [cannot share a group with 20d61ca](2027-01-05-one-version-for-two-protocols.md).

## The review's reproductions

Table W was played twice, the second time with `stable` forced. None showed its bug. These could not be played:

| script | why not | what holds it instead |
| --- | --- | --- |
| W6, `auto-init-gives-two-groups-the-same-keys` | Its first group no longer starts by itself while three servers of the file are off | The script with `init --absent`, and the tests in W6's file |
| W9, `force-starts-a-group-on-another-groups-keys` | Its `init` is refused while a server is off | The script with `--absent`, and the tests in W9's file |
| W16, `doubtful-write-overtakes-a-later-one` | The roll call leaves a connection that goes past its proxy | The script after a wait of 7 s, and the tests in W16's file |
| W4, `sales-lost-although-a-survivor-has-them`, at `stable` only, twice | At `stable` its sales are not answered until the member that it wants behind has been evicted | The same script at `committed` |

Of tables S, H and P, played once, P6's second half, both halves of P8, and P15 show. They are known issues. H15's patch fails too, but only because its fleet relied on the old default of `auto_init`, and never starts. It passes with that set.
H5 could not be played on the busy machine, and passed on a quiet one. An idle cache of 600 servers had every group selling after 2 s, and took 2.2 cores.

On the final product code, the scenarios of the tiers `works` and `stragglers` held every limit in one run each, with no healthy member evicted.

## Seeds and planted mistakes

| seeds from | how many | excused | failed |
| --- | --- | --- | --- |
| 5,100,000,000 | 200,000 | 9 | One missed the five seconds, by a fault of [H11's fix](bugs/2027-01-05-h11-member-that-passes-no-data.md), which was then mended |
| 6,200,000,000 | 200,000 | 15 | One, by [an older fault](2027-01-05-old-answers-after-a-suspension.md) that is still open |

About 220 of as many would have been excused before. After the second run the protocol changed once more, in how it tells a guest's distance from its load, and 5,000 seeds passed with that.

All 110 planted mistakes were run with `--first`, a few commits before the last change to the protocol, and 106 were caught. Two no longer compiled, and were written again and caught.
The other two had been hidden by W7's rule, which now makes the group wait for another reason too. Mistake 49 names another story. No seed of 20,000 catches mistake 40 any more, so it names a story too.
An independent reviewer found that narrower, since the story has an absent server that a file names, and not one that only a note does. Such a story is still to be written.

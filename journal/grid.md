# A grid for heavy traffic on slow machines

**The problem.** On 40 one-core machines `hot-churn` had a p99 of 97 to 344 ms, where the limit is 1.5 times the floor's. I had blamed
the rule that [narrowed the tree](spreading.md), and meant to tune it.

Figures are p50/p99 in ms, from scheduled send to stable, each from one run with every answer checked, on one set of 40 slow machines (E in
[machines.md](machines-with-trees.md)). Unless said otherwise they are the first 30 s of `hot-churn`, with one kill and one rejoin. The same code varies by up to 2x at p99.

## No width was right

| tree, at `5db242c` with the width fixed | each run |
| --- | --- |
| fan-out 6 | 77/1,147, 82/307 |
| fan-out 4 | 43/130 |
| fan-out 3 | 43/125 |
| fan-out 4, laid out anew only after 150 ms | 40/508 |

So the rule had been right for these machines, as it was wrong for the last. What all widths share is that a few members copy everything. A wave of 16 ms
holds 256 KB, and a parent writes that four times before the next level can begin. And single paths stalled once or twice a second, with hardly
a retransmission timeout on any machine. My guess is the tunnels' own congestion control, which a path carrying 16 MB/s feels and one carrying 3 does not. That was not shown.

## Options

- *Direct sends.* Each copies only its own bytes, but makes 39 writes a round, and a write with its read costs these machines about 0.3 ms. The floor's mesh had a median of 35 to 44.
- *Several trees, each carrying a stripe.* Even copying, but still four hops. Not built.
- *Three dimensions.* 8 writes a round and three hops. Not built: it can save at most a quarter of the writes.
- **Rows and columns.** 11 writes a round, two hops, and each copies about what it receives. Acknowledgements go across first and along second, like the
  chunks, so they ride in the same frames. Chosen (`fd64b5e`).

| the whole of `hot-churn`, run in turn | each run |
| --- | --- |
| narrowed tree, `52ce127` | 37/207, 42/320 |
| grid, `72d7710` | 21/100, 31/133 |
| the floor's best plan | 26/92, 35/94 |

**The tree stays, for light traffic and fast machines.** It makes 78 writes a wave where the grid makes 440. With all 40 servers on 14 cores of one machine, the grid took
12.1 cores for 6.4/10.8, and the tree 8.5 for 5.0/10.1. So `spread/scales.rs` chooses, and on one 32-core machine `hot-churn` remains a tree. Flat out it becomes a
grid, and made 1.44 to 1.51 M msg/s on 27 cores, against 1.32 to 1.37 M on 19 for the narrow tree. The narrow trees are gone.

## How long to wait for a late round

| write ahead after | no loss | 1% loss, 5 ms of jitter (15 s) | two sites (15 s) |
| --- | --- | --- | --- |
| 8 ms (`fd64b5e`) | 27/145, 29/762 | 63/356 | 84/438 |
| **20 ms** (`735a0d6`) | 22/81, 19/62, 21/129, 22/60 | 74/356 | 91/397 |
| never (`72d7710`) | 22/61, 25/92, 25/79, 21/96 | 131/434 | 101/614 |
| the tree | see above | 139/1,589 | 180/5,177 |

At 8 ms a round of 10 is always late, so the busiest machine gets twice the writes. I then saw no difference between 20 ms and never, and removed the mechanism for the sake of
simplicity. That was wrong: a round has 440 packets, so at 1% loss every round waits for a retransmission. I had measured one network only.

Holding rounds to one in 6 or 8 ms made no difference (22/75, 23/75), and was not committed.

## When to deal new places

Most late rounds here are one machine's hiccup, which no layout cures. With a new layout after 25 ms there were two or three a second, and p99 was 145; after 35 ms, 79 and 96;
after 60, it was 60 to 92 with one 129; and never, 90 and 110. So a grid waits twice as long as a tree before its first try.

A shuffled grid keeps a given link 28% of the time at 40 members, and 54% at 10. Shearing rows into diagonals was no better, once the last row is short (about a quarter on average, for six
formulas). So the planner compares the next 64 layouts with what the stalled ones had in common (`95befb9`). Three tries then rule out every link, up to 60 members; at 64 they do not.
Having members say whom they are waiting for would find the link at once, and tell it from a slow machine. It needs a new message, and was not built.

## What review and simulation found

An independent review found no way to a wrong answer, and three to a late one (`94d6e56`). A round that ended with a word from the row woke nobody. A round could end for the planner and stall for others. A forged round number
kept rounds going for ever. It also showed that the seeds missed a planted mistake in the short row, so every large run now ends with a surge (`bcc8983`).

The surge explained an old mystery: a tree that was laid out anew closed healthy connections in 8 of 300 runs, since a new parent knew less of what was stable than its child. It is now told (`1c97d9b`), and such a closing fails a seed.

**Slow links.** A grid uses too many links to avoid a member that is a second away from a few others, and 3 of 150,000 seeds missed the five-second deadline. The tree had the same weakness, and only better odds. A link that stays slow
now counts as broken (`f10e5f8`). That must not fire on a network that is slow all over, so only a member whose majority is near may say so, and only after the 1.5 s that a congested peer is allowed anyway.
At first only the links in use were timed, and [the outside check](outside-check.md) saw a grid come to use a slow one late, and drop an end only after 6 s. A view with traffic now times them all, once a second (`d2948b1`).
I counted any message under way as traffic, which took the idle fleet from 1.33 cores to 2.14, over its limit. It now takes two chunks a second for each member.

**A choked tree looks light.** On thin links a tree holds its own rate below the threshold, and so never gave way (seed 34495 with `--members 11`, at `1c97d9b`). Waves of 256 KiB now count as heavy too (`db749bf`).

# A join always finishes: the learner grants room, and one rule slows the senders

## The problem

Two runs of real servers failed, and three stories were known issues.

- With 900 MiB held under large writes, a join started over 13 times in 45 s. The snapshot had 1 MiB on its way, in one queue with up to 16 MiB of traffic. Nothing stopped the traffic, so the learner's backlog overflowed.
- One pause of 150 ms at a joiner 80 ms away cut buyers to a third until the join ended. The donor set a ceiling, lowered it to 1 MiB for each round trip, and never lifted it.
- A path that carried under a third of the traffic kept a server out, and so did a small budget on a long path. A stuck learner slowed the senders.

The donor had five ways to wait, each added for one story: a ceiling for a feed that was losing, another for a learner that trailed, a higher floor for a strained one, a pause before the flush, and a wait after a large chunk.
All of them looked at what the learner had *received*. None knew what it had applied, or had room for.

## The design

| change | what it cures by itself |
| --- | --- |
| The learner grants room, and a full spill file waits where it used to fail (`backlog.rs`, `write_behind.rs`) | Overflow, with a slow, full or missing disk. Planted mistake 244 takes it out. |
| The snapshot has its own queue, and a third of a busy connection (`feed.rs`) | A starved snapshot. Without it, granting room would deadlock, since only the snapshot makes room. |
| The donor waits for a learner that is working and too far behind (`throttle.rs`) | Thin paths, small budgets and hiccups. Mistake 62 takes it out. |
| The ceiling begins only after probation, and is on what has been *applied* | The lasting slowdown. It also replaces the learner's holding back of a report that ran ahead of its position. |
| A disk that fails, or hangs in two attempts, sits out the next | A join that failed in the same way for ever |

The ceiling has no floor, so any learner that works becomes level. The wait before the flush is the same ceiling, held still.

## Measured

| run | before | after |
| --- | --- | --- |
| 900 MiB under large writes | still out after 45 s | in after 11.1 s on two cores, with no overflow. Once the cache was durable, 19.6 s there, at the first attempt, and 13.8, 13.8 and 14.0 s on six quiet cores |
| buyers after a distant joiner's hiccup, of 250 a second | a third | 250, in one run on two cores |
| `hot-400k`, cut to 20 s: two rejoins with 256 MiB, ms | 3,337, 1,250; 1,129, 1,266; 1,282, 1,198 | 1,060, 1,107; 1,093, 1,144; 1,133, 1,118 |
| the same: p99.9 of the second in which each was admitted, ms | 34, 29; 24, 33; 25, 25 | 30, 30; 34, 27; 40, 32 |

The first two "before" figures are those of the reports. The last two rows are alternate runs of a998bdcd and f4eff145 on 32 quiet cores, whose waits are given [with the quick return](2027-01-08-quick-return.md#measured). Those commits differ in much besides joins.
While the snapshot was on its way, the p99.9 was 14 to 15 ms, against 12 to 14 at other times. So the tail is the admission's view change, and this work did not shorten it.

## Options that lost

These were weighed on paper, except where a story is named.

- **Wait for every learner.** A joiner behind 100 KB a second would take the group down to that for hours. So there is a least rate, and attempts that are outrun become rarer.
- **A least rate in bytes alone.** Applications that are all slow, and never idle, carry 100 KB a second. Their joiner would never count as working. So it is an eighth of the traffic, if that is less.
- **Bound each chunk's delay instead.** Senders fill their windows, so a bound of 200 ms needs a learner that takes 80 MB a second.
- **Let the traffic run only in proportion to the snapshot.** A donor's application that writes slowly would then slow the group, and so would a long path with room to spare.
- **Spill at the donor.** A hiccup would then cost nothing, but a member would write to its disk for the sake of each learner.
- **Wait only at a full feed of 16 MiB.** This was built first. On a thin path the feed is a standing queue, which must be worked off at half speed, and `a_joiner_on_a_long_path_fetches_a_large_cut_before_it_is_taken_for_silent` missed its 4 s.
  Giving the snapshot its own queue did not mend that. Waiting at half did, and leaves room for a cut.
- **A wider window for the snapshot.** 1 MiB for each round trip is 12 MB a second at 80 ms. It now grows to 4 MiB, but only with the traffic on its way. A fixed 4 MiB would make an idle, distant join up to four times quicker.
  It was left, since the run with the hiccup times buyers for 21 s, and once a member 80 ms away is in, each of their writes waits for it.

## Turns at a lone founder

`turns.rs`, the seeker's head start and `Relearn` kept survivors from giving up their states at once. [No learner does that early any more](2027-01-08-a-learner-keeps-its-state.md).
Without them, the two stories that crash the founder at eleven moments still pass. One now demands that *both* survivors keep the sale, where either would do before. Planted mistake 122 went with them.

## What it costs, and what is left

- A joiner with no disk stops the senders, once 24 MiB have piled up, until it has loaded its snapshot. Before, it never got in.
- A joiner whose path carries a few MB a second holds the group to about that until it is in.
- A frozen joiner can hold a busy group up for a second, late in a long join. That is the price of not starting over for a slow `Reset`.
- A joiner whose application is slower than the load, while the members' are not, stays out. It would only be evicted again.

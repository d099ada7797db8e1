# A flush takes the way that waves go

**The problem.** In `deployed-churn`, 0.1% of the sends are 75 ms of traffic, and four changes of view kept about 200 ms of it waiting for over 25 ms. I traced every server's steps on one clock.
[The traces, knobs and script](results/2027-01-10-view-change-knobs.patch) are kept. Figures are single runs on 32 virtual cores, without link-time optimisation. With faults they last 26 s, so their p99.9 is about the full run's p99.97.

| ms after the first member wedged, over four views | before | after |
| --- | --- | --- |
| the median member has the proposal | 10 to 16 | 5 to 7 |
| the last has it | 15 to 21 | 6 to 10 |
| the median member installs the view | 16 to 24 | 9 to 14 |
| the first wave begins | 21 to 30 | 14 to 19 |
| the median gate opens | 36 to 40 | 23 to 29 |
| the sends that waited are stable at the root | 45 to 61 | 29 to 40 |

The proposal carries about 60 KB of the cut. Its relays knew nothing of zones, and its TCP connections were idle, since waves go as datagrams. So it paid for slow start across zones twice.
Then a joiner, being last in rank, became a relay: the busiest member, over the coldest links.

## The rules

- **Ballots and waves have the same relays**, from one function. A relay is told its leaves. A relay of 0.3.0 passes nothing on, so during a roll a flush writes directly after 10 ms.
- **A proposal goes to its relay as a wave would**, so as datagrams where those run. The design kept every vote on TCP. Answers and repeats still are.
- **A joiner relays for nobody in its first view**, so a join changes no other member's way.
- **A view that begins with a backlog overlaps its waves at once.** Each used to wait for every answer to the last.
- **A member's own chunk is no reason to answer.** It is often synced before its wave comes, so the member answered on arrival, and again after the sync.
- **A large durable view has two waves under way, and not three.**
- **A relay of a durable view gathers no answers**, since it waited for the slowest disk of its branch. That cures a known issue.

## What each gains

| with faults | traffic over 25 ms | p99.9 |
| --- | --- | --- |
| before, in two sittings | 199, and 237 | 68, and 61 |
| the same relays, joiners, overlap and a light first wave, with the proposal on TCP | 152 | 59 |
| the proposal as datagrams, and no light wave | 93 | 41 |
| and a light first wave, one answer, and 240 KB of chunks with the proposal | 91 | 39 |

The first three rules and the overlap were not timed apart. One more run had 79 s of waiting for the host, and gave 254 and 76.

| no faults | p50, p99, p99.9 | answers for a wave | cores |
| --- | --- | --- | --- |
| before | 13.7, 21, 24 | 57 to 59 | 18.9 to 19.6 |
| no answer for its own chunk | 12.5, 19, 23 | 45 | 18.3 |
| and a beat of 1.4 ms | 12.3, 18, 20 | 46 | 18.1 |
| or of 2 ms, which is about two waves under way | 12.5, 17, 19 | 47 | 17.1 |

The first row is from an earlier sitting, and lacks some savings on the disks' threads.

## What failed

- **A light first wave.** Each gate waits for its member's first chunk, so I made that an empty one, and sent those ahead of the backlog. The word of their commit then queued behind the backlog, and nothing was gained.
- **Gates that ask everyone**, in place of a chunk, opened 20 ms sooner and gave 127 and 47 with the overlap and three relays. But a member that had yet to install the view answered each question with a request for the decision, so the last installed later. It is 3,000 messages for each view. It may be worth another try now.
- **Three relays, each with three below it**, cut the copies between zones from 6.5 to 4.2, and changed no time. The root's cost is mostly in answers, and the extra hop took 0.4 ms. It is the thing to take if traffic between zones is dear.
- **No second answer while a sync is under way** gave 42 answers, and commits 0.6 ms later.
- **I guessed that the root had one hot spot.** Its largest was 4% in the tally, and the kernel had 28%.

## Where a median send's 12.5 ms go

Half a beat for an answer to ride on (0.8), up to the root (1.0), half a beat (0.8), down to the leaves (1.6), **the slowest of 40 syncs (about 5)**, up (1.0), half a beat (0.8) and down (1.6).
The median sync takes 1.8 ms on a disk of 1, and one in forty takes 4.4. To deliver on receipt would save about 3 ms, and [is not safe](2027-01-10-a-majority-of-disks.md#three-counts).

A lost promise still costs a flush 10 ms, which I saw in three views of twelve. A backlog drains only as fast as the spare CPU allows, which on this rig is six cores of 24.

# What small machines taught

The figures are in [the runs of that design](machines-with-trees.md). Latencies here are in ms, and nearly all are single runs on noisy machines.

## One stalled edge stalls a whole tree

In runs of `hot-churn` of 8 to 40 s on 40 machines, single TCP paths stalled for 200 to 1,200 ms under load, with spurious retransmission timeouts.
A sleeping probe saw no process stall. The first guess was BBR; cubic did not help. With a fixed tree, everyone waits for that one edge, whatever the width:

| plan | p50/p99, each run |
| --- | --- |
| fan-out 2 | 27/1163 |
| fan-out 3 | 14/248, 19/168, 22/209, 19/520 |
| fan-out 4 | 16/508, 22/1049 |
| fan-out 6 | 11/770, 19/1130 |
| fan-out 9 | 63/207 |
| the floor, `tree:3@1000` | 10.7/436 |
| the floor, `mesh@10000n` | 25/31 |
| **the root deals a new layout when waves stall** (`3c3f814`) | 15/71, and 19/63 over the whole scenario |

Three of the ten runs with a fixed tree evicted a healthy member for a broken link.

## Two lost packets look like a broken link

With 1% loss, seven healthy members were evicted in one run, and p99 was 786. Linux waits at least 200 ms to retransmit and then doubles that, so two losses in a row are
over 600 ms of silence. During an alert 1,560 paths each carry ten messages a second, so that is bound to happen.

More patience would slow the answer to every real cut. Redialling sooner costs a handshake over the same lossy path. Neither was built. Linux 6.15 lets a socket
lower the wait, and **20 ms** (`fa339eb`) gave no eviction and a p99 of 252. The price is one `unsafe` call, and some needless retransmissions: 0.6% of segments on one saturated machine.
On older kernels the evictions will remain. Without loss the next run was slower, not faster (p99 84 against 63), and one pair of runs cannot say whether that is noise.

## A link that nobody needs is no reason to evict

That run also evicted a member for a broken link, though no stall was longer than 238 ms: the tree had gone around it. Now such a link is borne for 1.5 s, and one that holds
something up for 200 ms as before (`8adf248`). It must count in the end, since a flush may need any link.

The story test for this failed at first, for a reason of its own. Layouts were shuffled, and with 16 members the same one was the root's child in the first five. Layouts now rotate, which gives
every member a new parent each time.

## A new layout could strand the last message

On 100 machines, four sends at the very end of a run never became stable. A member passes its child's chunk to its other children only with a wave, and the root starts a wave only for what is
new to it. After a change of layout, the root can have a chunk that the sender's new parent lacks. Under traffic the next wave hides this. 20,000 simulated seeds had passed with it.
The root now starts a wave while anyone lacks what it holds (`c4b4160`), and a story test fails without that. `474add7` mends the same hole from the parent's side.

## Waiting longer on busy machines: no clear gain

In `fleet-peak` the machines were 92% busy, mostly with packets. A member waits at most 8 ms for an acknowledgement before it sends more, and round trips were near 40. The guess was that a wait which follows
the round trip, up to 32 ms, would relieve them. In one 40 s run of each, on top of `8adf248`:

| wait | p50/p99/p99.9 | servers' cores | segments a second into one machine | healthy evicted |
| --- | --- | --- | --- | --- |
| 8 ms | 39/225/381 | 14.8 | 13,800 | 5 |
| the round trip | 37/360/975 | 14.1 | 12,600 | 1 |

That is too little, and too mixed, for another mechanism. It was dropped, and is not in the history. The evictions were [dealt with later](patience.md).

## A second of the wrong width, and a fetch from the wrong holder

On 40 slow machines a quiet second of `hot-churn` had a p99 of 41 to 90, and the whole run 344. The rest came from the second after each kill, for two reasons. Every view began with a fan-out of 6, which
swamped the root until it was narrowed a second later. And a coordinator's offer of part of the cut made it the fetcher's source for the rest, which it lacked, so both flushes waited 100 ms (`14c7568`).
With that mended and the width kept from view to view, p99 was 170. But on 40 faster machines the kept width lost, 82 against 55: one hiccup narrowed the tree, and since a narrow tree has longer waves, bytes
for each wave never fell far enough to widen it again. So the width now follows bytes a second (`c4739fa`).

## False alarms

The first merge of the five-minute run found 55 broken promises. It had been given the times at which faults were planned, and two slow replacements had put the later ones off by up to 100 s. With
the times at which they happened it found none. And the audit's first verdict came from clocks 142 ms apart, where we had assumed a few tens. Measure the clocks before a run, and record faults as they fire.

The second audit, with the clocks set, reported four members as having found their majority during a cut. The heal had taken 1.4 s to reach every machine, and the history dated it at the end.
Messages had crossed the cut by then. Both verdicts are kept, at `5db242c`.

The third failed on `recovery`, because a cut and its heal shared one bound. Each now has its own (`9e11dad`). Three false alarms from dating is two too many: the
machines should record for themselves when a path went and came back.

## The coordinator that was never killed

Machines cannot ask each other who leads, so the lab took it to be the first by name. But a first view's ranks are shuffled, to spread the work. A debug log showed s05 beginning
the ballot after "the coordinator", s00, was killed. So every earlier `hot-churn` and `flush-crash` on many machines was an easier test than its scenario says. The lab now works out the
real order, and `merge` voids a run whose victim did not lead its own view (`52ce127`).

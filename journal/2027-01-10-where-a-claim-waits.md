# Where a claim waits

**The problem.** With the ring, a claim's median at 10,000 a second was still 4.1 ms on a local disk and 6.4 on the simulated cloud disk, against 1.6 and 2.5. Small durable groups across zones had 7.7, against 5.

Figures are single runs of a few seconds on 32 virtual cores of a calm host, without link-time optimisation, with [these knobs](patches/claims-pacing-knobs.patch). Times are in ms, and cores are those of all servers.
Distrust differences under a tenth.

## The time of one claim, by subtraction

| cloud disk | adds | p50 |
| --- | --- | --- |
| The slowest of three writes of 1 ms, by arithmetic | 1.25 | |
| Nine wake-ups in series: router, owner, member, writer, the disk, member, owner, router and client | 1.55 | 2.8, at 300 a second |
| Waits for a wave, for a writer, and for threads that are busy half the time or more | 0.3 | 3.1 |
| The wait for the connection's last batch, and for one of four rounds | 1.0 | 4.1 |
| A host that stalls now and then | up to 20 | 6.4 before, and 21 to 27 on a crowded one |

So **no pacing reaches the targets**: a claim that waits for nobody takes 2.8 here, and 1.9 on the local disk. What is left is the price of a wake-up, whose profile is flat.

## Each change by itself

Three servers, 10,000 claims a second on six connections. Each row adds to the one above, unless it begins with "or".

| | cloud: p50, p99 | cores | local: p50, p99 | cores |
| --- | --- | --- | --- | --- |
| before | 4.1, 6.7 | 1.9 | 3.25, 6.3 | 2.4 |
| rounds ignore the worst lateness | 4.1, 6.6 | 1.9 | 3.2, 5.9 | 2.45 |
| a connection has up to four batches under way | 3.8, 6.0 | 2.1 | 3.0, 5.7 | 2.6 |
| **eight, with 16 rounds** | **3.1, 5.0** | 2.3 | | |
| or that with three writers | 3.2, 5.6 | 2.5 | | |
| or three, a third of a write apart | 3.25, 5.4 | 2.5 | | |
| or that with waves 0.25 ms apart (and four writers, on the cloud disk) | 3.2, 5.8 | 3.1 | 2.3, 5.8 | 3.8 |

Closer waves were not taken. They gain only on the local disk, for a core more and twice the flushes. With 50 groups at 8,000 a second the median was 4.2 before and 4.9 with four batches, at 1,770 requests a second to each disk. A third writer made it 5.6 and 5.9.
**My wrong guess was the writers**: I expected a third to save 0.3 ms, and it saved nothing anywhere.

## The owner's gap follows the mean lateness

The gap was 64 times the worst lateness that had repeated, less 2 ms. That is wrong both ways. Two late timers gave an idle host a gap of 20 ms for seconds, and on a full machine the median server showed only 0.14 ms.
Its timers were 0.55 ms late on average, though. So there is now a mean, in which one stall counts for little.

| 600 servers, 80,000 requests a second | p50, p99 | cores |
| --- | --- | --- |
| the worst lateness, as before (35, 84 and 29.5 in a run on a starved host) | 24, 45 | 30.1 |
| the lesser of that and the mean beyond 0.5 ms | 27, 53 | 29.7 |
| the lesser of that and a quarter of the mean beyond 0.2 | 29, 56 | 30.4 |
| the lesser of that and an eighth of the mean | 32, 74 | 30.7 |
| the mean beyond 0.2 alone | 20, 34 | 28.5 |

**It is now the mean beyond 0.4 alone, which lies between the second row and the last, and was not run itself.** The margin is for a busy server on a calm host, whose mean was not recorded.
A host that takes a quarter of the processors away makes the mean late too, and still gets the whole gap.

## Several batches for one connection

A batch may name those that are under way, and the owner runs it only if it has itself carried out all of each one's first attempt. Otherwise it is passed over.

The trap is that a record keeps a batch's replies only as far as its last edit, and the rest runs again after a takeover. `GET n`, followed by an `INCR n` that survives, would then see that increment. A claim that lost is the same.

| option | why not |
| --- | --- |
| Record every reply of a batch that may be followed | Reads and losing claims would cost a broadcast and a sync. |
| Follow only a batch whose last request made an edit | The router cannot know, and half of an on-sale's followers would be passed over. |
| Fail the requests whose replies are missing | A takeover would give errors that it does not give today. |
| Name only the batch before, or only those with the same connection | A recorded batch could then be newer than one that is run again. |
| **An edit records the replies of all that it follows** | Taken. Only a read that a write really followed is broadcast. |

At the router, replies count only in order, a follower is asked about again with no requests, and a retry recalls all that follow it. After a takeover they end one by one, in up to seven more rounds.
So a lane follows only after 16 smooth batches, for at most 64 modest connections, and not while its server is steadily late. That also ends a chain of doomed followers, which could otherwise go on for ever.

There is no model of this rule. `stories/following_batches.rs` plays five faults, four of them at ten moments each, and compares every reply. It catches three planted mistakes, and the router's tests catch five more.
Of 300 random seeds only 22 recalled a follower, **and yet the seeds found a bug that all of those had missed**, before it landed. In a minority, a round of reads is refused while the next round's decision is in doubt.
The router took the reads apart as undone, the write survived, and its replies were dropped for the gap, so it ran twice. A batch that a write has followed is now in doubt whatever it is answered.

## Small durable groups

`deployed-small-groups` for 7 s with no fault. The limits are 5, 15 at p99.9, and 8 cores.

| batch interval under light traffic | p50, p99, p99.9 | cores |
| --- | --- | --- |
| 8 ms, as before | 7.6, 15.2, 21.8 | 11.4 |
| 0.4 ms for each member | 6.0, 12.9, 16.3 | 13.6 |
| the same, with three writers | 6.0, 13.1, 17.2 | 14.6 |
| 0.25 for each, and views of five never share a root | 4.5, 11.9, 15.1 | 13.9 |

The last row was taken in a form that is safe under load, **and that form has not been timed**: senders share a root once chunks come more often than the interval. In this scenario that should leave the same groups unshared.
Views in memory are unchanged, since their fleet's limit is CPU. **Eight cores are out of reach.** Nothing in the profile has 3%, the disk's threads take a third, and a lower median needs more waves and not fewer.

# Waves follow zones, overlap, and keep their root

**The problem.** In memory, across three zones with a round trip of 1 ms and 0.1% loss, the main job's median was 30 ms, and each byte
crossed between zones 26 times. Relays were dealt by rank, so two thirds of every branch was in another zone than its relay. And a
wave waited for all 39 answers to the one before, so one lost packet or one sync anywhere held up everybody's next send.

All figures are single runs of 12 to 16 s under the C emulator and disk, on a 32-core virtual machine, without link-time optimisation.
Triples are p50, p99 and p99.9 to stable, in ms. The host was shared: in runs marked † the virtual cores waited for it for over a
tenth of the time, and their tails mean little. Distrust differences under a quarter.

## Each change by itself

| 40 members in memory, 0.1% loss | stable | cores | copies that cross |
| --- | --- | --- | --- |
| as released † | 30.5, 54, 65 | 5.9 | 25.8 |
| relays by zone † | 16.0, 44, 63 | 5.9 | 5.1 |
| the same, on a calm host | 14.2, 38, 52 | 5.5 | 5.1 |
| and a second wave once the one before last is answered | 11.4, 34, 48 | 6.9 | 5.3 |
| or a wave every 1.9 ms, answered or not | 7.9, 24, 37 | 8.2 | 5.3 |
| or every 1.27 ms, with twice the patience for a late member | 6.9, 24, 45 | 10.0 | 5.4 |
| the same, with over three times the patience | 6.5, 30, 47 | 10.0 | 5.4 |
| twice the patience, and without the two rules on keeping a root | 6.3, 24, 38 | 10.1 | 5.4 |
| twice the patience, and nine relays in place of six | 6.4, 34, 53 | 10.0 | 7.6 |

| 40 durable members, with the ring and paced checkpoints, no loss | stable | cores |
| --- | --- | --- |
| no overlap | 14.3, 45, 73 | 15.7 |
| a second wave once the one before last is answered | 12.8, 37, 47 | 17.9 |
| the same, with no allowance for late timers | 12.2, 48, 91 | 18.3 |

Small durable groups gained nothing from overlap (7.4, 15, 22 without, and 7.5, 15, 22 with). Their median is the batch interval of
8 ms that a shared root keeps under light traffic, which trades latency for wake-ups, and is the next thing to look at there.

At 1% loss nothing here helps: 307, 795, 991 became 283, 1,196, 1,376. Four connections now carry the whole stream across, and CUBIC at that loss
and distance carries about 17 MB/s, which is the load. That takes another congestion control, or parity.

## What was chosen

**Zones come from each server's own fleet file, and not from the view.** The plan was to carry them in the view. But only the choice of relays and donors rests on
them, each of which one server makes alone, and any route is safe. In the view they would need a format, would work only after it,
and would make an edit of `rack` a change of configuration that all files must agree on. An edit counts from the next view.

**Each zone gets its share of about √n relays.** A `rack` may also be a real rack with two members, and a relay for each would make the root write to half the view.
So zones too small for half a relay are pooled. A light wave no longer goes straight to everyone if a far zone has over two members.

**Waves that lack answers divide six fifths of a round into three or two, whichever leaves a batch interval between them.** I got this wrong three times.

1. *Half a round, and at least the batch interval.* On loopback the median to stable rose from 2.8 to 3.6 ms, since the next wave left just before the last answers
   came, and so without their outcome. Hence the one and a half. Then the story of a burst failed by half a millisecond. I blamed the spacing of posts, shortened the light batch interval for it, and
   made it worse (13.5 ms). The real cause is rounding: with a beat *b* and a round *R*, a send takes *b* + 2*b*⌈*R*/*b*⌉. That is 3*R* when answers clock the waves, and up to 5*R* for a *b* just under *R*.
2. *Let answers clock two waves.* That mends the story, and loses under loss (11.4 against 7.9). I think that is because a wave which waits grows beyond TCP's window, and then takes two round trips. I did not trace it.
   It is kept in [a patch](results/2027-01-09-answer-clocked-waves.patch).
3. *A third of a round, and at least one and a half batch intervals.* The story failed again, and a trace of its waves showed the second term giving a beat of 2.76 ms beside a round of 3.

A beat that divides a little more than the round has no such loss. [The first trial's knobs](results/2027-01-09-wave-knobs.patch) apply to the release.

**More patience for a late member was not taken**, although the prototype had it. It gained nothing that I could tell from noise, and on loopback with
members pausing for 120 ms it took p99.9 to committed from 12.7 to 24.6 ms.

**A slow disk makes nobody a poor relay, or a poor root.** A member whose sync is late answers when the next wave comes, with its new sends. A root promises
another wave only while a majority answers, and a sender stays with a root that promises one and carries its chunks. Another root's word that it is late counts for nothing while its waves come on time.
Without these, a stall of all disks made every sender turn to the next root and then become its own, 40 trees at the worst moment. With ordinary disks they gave 14.5, 34, 46
against 16.4, 38, 49, which is within the noise. I meant that run to have stalls of 100 ms, but the simulated disk reads only its first `stall=`. So only the simulator's stories show their worth.

Two more stories then failed. A new view's first waves each rest on the answers to the one before, so they no longer overlap. And a silent root was found 5 ms late at every other phase, with or without
overlap, because one wave with no posts ended its promise of the next. It now promises waves for a round and a batch interval after the last post. The known issue of a cut relay link then stopped showing, but only because its light traffic now went around the relays, so its story keeps the traffic heavy.

With the final rule, and Reno on short paths, single runs on a calm host gave these.

| | stable | cores |
| --- | --- | --- |
| in memory, 0.1% loss | 5.8, 11.6, 17.4 | 9.1 |
| the same, with a batch interval of 2 ms in place of 1.27 | 11.0, 21, 32 | 6.7 |
| in memory, 1% loss | 150, 852, 1,163 | 6.2 |
| loopback, with one kill | 2.7, 4.0, 6.6 | 9.5 |
| loopback, with pauses of 120 ms, to committed (the release: 2.7, 4.9, 8.4) | 2.7, 4.3, 11.6 | 9.6 |

**The run at 1% is ten times worse than the sockets' own trials**, which had 72 to 101 on the first version of these waves. Two more runs gave 1,081 and 1,278, and it is unexplained. My guess is that a round which loss has lengthened spaces the waves out, so that each outgrows TCP's window.

## A side effect on joins

Smaller chunks moved the frames of a hopeless joiner's feed, and `senders_keep_their_rate_beside_a_joiner_whose_path_carries_next_to_nothing` fell from 0.96 to 0.89.
The donor forgave a lapsed learner all its debt, so one large frame that had taken a second to cross earned a new wait of 300 ms. Before, the learner happened to be outrun just before that frame landed.
Now a learner that has lapsed must first make up one timeout's work.

## Seeds

4,300 fresh seeds, with random zones, on the answer-clocked version: one failed, 70000033, for `recovery`. A rolled-back member fetches a cut that nobody has any more, which is a known issue and not of waves.
With the final waves, the ring and paced checkpoints, 8,300 more from 71,000,000 all passed: plain, durable, cache, lossy, with 11 members, and with total order.

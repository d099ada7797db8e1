# The slowest sends, and a view change in fewer rounds

**The problem.** `hot-churn` had a p99.9 of 5.6 to 6.9 ms against a limit of 4, and a longest stall of 13 to 19 ms against 10.
The percentile allows 75 ms of a run's traffic to be slower. By arithmetic, four stalls of 15 ms used 50 of those.

**How we knew.** `bench/slowest-sends` puts the slowest 0.1% down to causes. [A trace in memory](2027-01-08-the-slowest-sends-probe.patch) of every frame, poll and write gives each view change's critical path.
It is not in the product, since it costs every frame a call. Runs had 40 members at 80,000 msg/s on 32 vCPUs, with thin LTO and 16 codegen units.

## What the trace showed

- The new view's root asked each member that greeted it to confirm its barrier, although that barrier waits for a chunk. That was 39 writes and 39 answers before the first wave.
- A member greeted the root before its application had finished the old view. So its barrier's chunk missed the first wave, and everyone waited a round more.
- An answer waits up to 1 ms for the application, counted from when the event was queued. A view had been queued for longer than that at its gate. So the answer left just before the view was taken, which cost another round.
- The coordinator wrote 39 frames in each of three phases, and up to 43 KB of the cut to each member.
- Before a join it asked all 39 whether they were there, with a padded ping each, while it was the root of their waves.
- Every vote made its recipient review the whole view, which takes 40 to 130 µs with cold caches, and every view made it rebuild its list of peers.

## What each change gains

Each row is one run of `bench/scenarios/view-changes.toml`, with that change alone switched off. A cell is the median, over four events, of the time until the median member has a stable send, from the kill or from a join's ballot.
The vCPUs waited 2.6 s for the host in these 125 s. The two runs with nothing off show the noise.

| switched off | kill, ms | join, ms | stalls at the four kills, ms |
| --- | --- | --- | --- |
| nothing | 9.1; 9.4 | 7.5; 7.2 | 10.2 to 11.6; 10.2 to 12.2 |
| relays for the ballot, and a decision that only names it | 11.2 | 8.1 | 10.7 to 13.1 |
| the answer's wait counts from the gate's opening | 9.9 | 6.9 | 9.9 to 12.4 |
| the greeting waits up to 1 ms for the application | 9.0 | 7.2 | 9.4 to 11.5 |
| no questions for a barrier that waits for a chunk | 8.5 | 7.1 | 9.8 to 11.4 |
| no questions before a join, if a send has just become stable | 9.2 | 6.8 | 10.7 to 14.7 |
| **all five** | **14.7** | **9.9** | **12.7 to 19.5** |

Only the relays gain more than the noise by themselves. The other four are worth 3.5 ms of a kill together, so each seems to hide the others' absence. For instance, the root's questions delay its first wave until late chunks have come.
In the simulator, every member's send is stable 19 or 20 hops after the ballot begins, and a story holds that.

These were not timed apart:

- No review for another's request, nor between a coordinator's answers, and no rebuilding of peers for the same configuration. On four crowded cores, the polls for a promise and an acceptance went from about 80 µs each to under 10.
- The cut shares the proposal's frame. In two frames it was often read second, and then fetched as well.
- A joiner is sent its part of the cut with a relayed decision. Its fetch had taken 1.0 to 1.3 ms of the critical path. [Last time](2027-01-08-view-changes.md) that gained nothing, behind slower rounds.
- A crashed server is sought through three relays, not all, and keepalives are spread over 8 to 16 s. By count, each had made bursts of about 1,500 frames.

## The whole scenario

One run, in which the vCPUs waited 1.4 s, had a p50 of 2.5 ms, a p99 of 3.6 and **a p99.9 of 5.5**.

| cause | share of the slowest 0.1% | worst send, ms |
| --- | --- | --- |
| two kills | 13% | 11.4, 9.6 |
| two joins | 10% | 10.1, 9.2 |
| state transfer | 2% | 6.5 |
| none, in some 35 bursts | 75% | 20.7, 12.7, 11.8 |

So view changes no longer make the percentile. The other bursts were not traced. The host is the likely cause: a send is stable only when all 40 members have run, and 1.4 s of waiting is 25 times what those bursts add up to.
The bare floor, with no faults, had a p99.9 of 3.1 and 3.4 ms in the same sitting. In an earlier sitting the vCPUs waited 77 and 137 s a run, and the p99.9 was 72 and 209 ms. Nothing can be read from that one but its critical paths.

A second run, at c97c2f56 with the new shapes of waves, waited 1.2 s. It had a p99 of 3.7 ms, **a p99.9 of 7.7 and a stall of 29**, although its slowest new view took 8.1 ms. Its sends were not attributed. The floor's p99.9 was then 4.6.
The host starved from then on. So the run with total order (239 s of waiting; p50 3.0 ms, p99.9 1.6 s, all in one burst at a rejoin) says nothing of the limit, and must be repeated.
On the quiet host, `view-changes.toml` had a p50 and p99.9 of 3.2 and 9.7 ms with total order, against 2.6 and 9.5 without.

## What lost, and what is left

- **Twice the patience in a view's first 20 ms**, since its first waves are large, gained nothing: 9.3 ms without it.
- **Wedging at the first sign of a crash** would save about 1.3 ms. One firewall's refusal would then change the view. Not built.
- **Delivering the cut on accepting it** would let the greetings serve as the gate's barrier, and save four hops of the 19. It is safe only for a member that has promised no other ballot, and not under safe delivery. Not built: it needs a model first.
- **Reporting the old view's sends stable at the greetings** would cut the stall by two rounds, but those sends would still take over 4 ms. Not built.

A kill now takes 1.4 ms to a ballot, 3.3 more to install, and 4.4 more for two and a half waves. Sends that were under way add 2 to the stall.

**Wrong guess.** Relays were at first used only if every member's latest two pongs had been quick. On a busy host they seldom were, so the first sitting timed hardly any relays. The fastest pong now decides, for each member.

## With durable members

`hot-churn` had a p99 of 85 ms with all 40 members durable. The cause is that they share one disk. Each logs all 16 MB a second, and writes checkpoints besides.
These are runs of 6 s with no faults, on the starved host (33 s of waiting in 32 s).

| | the disk | p50, ms | p99, ms | cores |
| --- | --- | --- | --- | --- |
| 80,000 msg/s | 100% busy, 1,076 MiB/s | 27.6 | 238 | 11.4 |
| 20,000 msg/s | 99% busy, 253 MiB/s, 4,400 flushes a second | 12.3 | 62 | 9.1 |
| 80,000 msg/s, with the logs on tmpfs | | 10.0 | 27 | 15.1 |

There is still no figure from a quiet host. A run of 30 s with a kill, in which the vCPUs waited over 400 s, had a p50 of 1 s, and over 1% of its sends never became stable. A fair figure needs a disk for each member.

# The release's speed: a silent root, waves that overlap, and every final run

**The problem.** `judge harder` fell short in five scenarios, and one starved run of a durable `hot-churn` had left over 1% of its sends unstable, with no cause found.

**Method.** Release builds on 32 vCPUs that ran nothing else. *Wait* is how long those waited for their host during a run, in seconds. The host was quiet or starved by turns, for a minute or two at a time.
Times are in ms, and a triple is p50 / p99 / p99.9. No run was discarded.

## The sends that never became stable were a backlog

The lab's load is open, and it waits only 10 s after the last send is due. Under overload each sender gets about the same share, so the whole backlog collects at the few busiest.

| 40 durable members, with a kill | offered | stable | unanswered | |
| --- | --- | --- | --- | --- |
| 32 cores and one disk, 30 s, wait 6 | 80,000 a second | all, in 18 / 112 / 176 | 0 | |
| four busy cores and tmpfs, 30 s | 80,000 | about 52,000 a second | 15% | The last four senders were still being answered, at least every 0.9 s, in the run's last 8 s |
| two cores, 18 s | 90,000 | under half | 934,566 | |
| two cores, 7 s | 35,000 | all, the last after 10.1 s | 0 | The backlog just fitted into the wait |

"All" leaves out the sends that were in doubt at the killed server. In the two runs that did not drain, one member was evicted, and the lab reported broken promises. I read the second's whole list.
It has only `no-lost-sends`, and `same-deliveries` in the last view, whose members were ended at different moments with traffic still flowing. So this is overload, and no bug in the product. The lab was left as strict as it was.

## A short timeout was not counted from the start of the silence

`hot-impatient` has `evict_after_ms = 40`, and stalled for 58 ms at a silent member and 72 to 76 at a silent root, against a limit of 60. The logs gave the time of each alarm, accusation and ballot.
Each row adds its change to those above. The scenario was shortened, with a fault every few seconds.

| change | wait | stall at a silent root | at another member |
| --- | --- | --- | --- |
| A member's progress is what it has acknowledged. It had included stable chunks, so each sender that turned to the new root began the wait again. (This trial also counted unsealed sends as waiting, which the next row replaced.) | up to 13 | 67, 64, 61 | 56, 57 |
| All 15 ms before the first probe count, where 10 had. The root looks for who is late each millisecond, not every three. A wave that promises another begins the wait for its root | 0.4 | 52, 50, 51, **60, 59** | 49, 50, 50 |
| That promise is kept for each of the three shared roots. When two members took over at once, each one's wave had erased the other's record | | see the final runs | |

The second row's three changes were not timed apart. The first two are the 7 ms in its last column, and the third is the other 6 ms at a root. The floor is the 40 ms, and about 7 for the view change.
The default timeout is counted as before. Counting its first eighth too would save 25 ms, but a member whose application was slow could then be evicted for a pause of 175.

## What lost

**[Waves that overlap](2027-01-08-the-releases-speed-overlap.patch).** In heavy traffic a root waits for every answer before its next wave, so one late member delays the sends of three waves. I expected a third as many slow sends if the next wave left soon after a majority's answers.
Commits did gain. But an outcome travels with the next wave, so an answer that just misses that wave costs a whole beat more, and such answers are far commoner than long pauses. Sending the outcome at once in that case was not tried.
These are `hot-churn` for 10 s with no faults, in turn. The wait was under 0.4, but for the two runs marked *, where it was 45 to 49.

| the next wave waits for | stable p50 | stable p99 | stable p99.9 | committed p99.9 | cores |
| --- | --- | --- | --- | --- | --- |
| **everyone (kept)** | 7.2*, 2.5, 2.5 | 21*, 3.5, 3.3 | 35*, 5.0, 4.2 | 27*, 4.8, 4.2 | 6.9*, 8.4, 8.2 |
| twice a majority's time | 2.6, 2.5, 2.5 | 4.5, 3.8, 3.5 | 8.3, 5.4, 4.6 | 4.7, 4.0, 3.8 | 8.8, 8.6, 8.4 |
| 1.5 times that time | 4.5*, 2.6, 2.5 | 25*, 4.2, 4.1 | 39*, 6.3, 7.9 | 32*, 4.3, 6.5 | 7.9*, 8.4, 8.3 |
| … with three quarters of the beat | 2.5, 2.4, 2.3 | 4.5, 4.2, 4.1 | 9.2, 8.1, 6.8 | 4.4, 4.2, 4.1 | 9.2, 9.1, 9.1 |
| … with five quarters of it | 3.2, 3.2, 3.2 | 4.8, 4.7, 4.4 | 7.7, 6.0, 6.0 | 4.6, 4.5, 4.5 | 7.8, 7.8, 7.5 |
| … with the streams' logs prefetched | 2.6, 2.6, 2.5 | 4.4, 4.3, 3.9 | 7.9, 5.4, 4.7 | 4.5, 4.2, 3.8 | 8.7, 9.0, 8.2 |

With 1.5, 15 s of `hiccups` committed in 2.5 / 3.7 / 8.0 in place of 2.5 / 4.5 / 9.9. And 16 s of `hot-400k` with four view changes took 3.2 / 6.4 / 14.6 on 15.2 cores (wait 0.5) in place of 3.5 / 7.0 / 18.4 on 15.5 (wait 3).

- **The beat trades CPU for time.** A quarter more saves 0.7 cores and adds 0.6 ms. So `hot-churn` can meet its limit on CPU that way, but only by missing those on time by more.
- **Prefetching.** On 32 cores `Streams::record` has 3.2% of the profile, mostly one cache miss for each stream. Loading them all beforehand gained nothing, as it had not on five cores. No other function of the product has 1.5%.
- **[A beat of 14 ms](2027-01-08-cheaper-waves-beat-14.patch).** 15 s of `fleet-quarter` with one kill took 13.5 cores with a p99 of 14.3 (wait up to 13), where the whole scenario had taken 13.7 with 12.2. That is 2 ms for every light group, and still a miss.

Other runs of these sittings, all on a starved host: `hot-churn` took 8.6 / 41 / 158 (wait 399), a short `hot-400k` 13 / 44 / 64 (wait 157), and `hot-impatient` with overlapping waves stalled for 614 ms (wait 318), since the timeout grows with the delay.

## `fleet-peak` before these changes

`judge harder fleet-peak` at c3368db7. Each wait also covers three runs of the cache. [The last entry](2027-01-08-cheaper-waves.md#hot-churn-beside-the-first-release) has `hot-churn` from the same hour, whose one quiet run had limits of 3.04 ms and 7.58 cores.

| wait | p99 | p99.9 | longest stall | cores |
| --- | --- | --- | --- | --- |
| 13 | 13.3 | 18.4 | 54 | 26.5 |
| 5.6 | 13.1 | 18.4 | 73 | 26.2 |
| 59 | 14.0 | 20.2 | 48 | 26.3 |

## The final runs

From here on, *steal* is the kernel's count of the wait during one scenario, and *wait* is the host's count for a whole step of several scenarios. No run broke a promise.

### The README's rows, in turn with the first release

Whole scenarios, at 570ea18c (new) and 9cd1684 (old). Each cell has three runs, in order. No healthy member was evicted.
The steps with `hot-churn` waited 75, 3.6 and 6.2, and those with the other two 2,405, 4.8 and 35.

| scenario | build | steal | stable p99 | stable p99.9 | committed p99.9 | longest stall | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `hot-churn` | old | 73, 2.1, 2.6 | 8.6, 4.3, 4.4 | 15.1, 6.5, 7.1 | 9.7, 5.6, 5.6 | 29.5, 21.3, 21.4 | 10.1, 9.9, 10.0 |
| | new | 0.6, 0.7, 0.6 | 3.39, 3.33, 3.33 | 4.80, 4.48, 4.35 | 4.67, 4.35, 4.29 | 11.8, 11.1, 11.9 | 8.17, 8.20, 8.10 |
| | new, total order | 1.6, 0.7, 2.9 | 4.7, 4.3, 4.9 | 6.27, 5.70, 6.53 | 4.7, 4.4, 4.9 | 12.7, 11.1, 12.7 | 9.2, 9.1, 9.1 |
| | bare TCP, no faults | | 2.67 each | 4.45, 3.28, 2.93 | | | 6.37, 6.31, 6.51 |
| `hot-silent` | old | 898, 1.2, 3.0 | 188, 4.9, 5.5 | 549, 231, 207 | 71, 5.8, 6.5 | 627, 296, 244 | 9.6, 10.5, 10.6 |
| | new | 575, 0.7, 0.8 | 114, 4.2, 4.0 | 287, 203, 203 | 119, 5.3, 5.6 | 346, 241, 239 | 5.8, 8.5, 8.4 |
| `hiccups` | old | 470, 0.7, 31 | 135, 123, 126 | 147, 131, 137 | 31, 9.7, 12.9 | 171, 137, 150 | 10.8, 11.8, 11.7 |
| | new | 250, 2.2, 0.7 | 129, 120, 120 | 145, 127, 127 | 62, 12.7, 10.0 | 149, 134, 133 | 6.5, 8.9, 8.9 |

- **Commits beside a pause gained nothing** over the first release. On the starved host they were slower, by about twice, although the new build had less steal. The bare floor's p99.9 was then 47.
- Total order costs 1.31, 1.27 and 1.50 times the p99.9, against a limit of 1.5. The third pair is on the limit, and its two steals differ.
- The baseline f56deb8 took 4.3 / 9.0 / 98 in `hot-churn`, with a stall of 115, on 23.7 cores (steal 16, wait 23).
- In the same step, JGroups' default stack delivered 71,899 of the 80,000 a second in 7.0 / 33 / 47, and with a kill 69,859 in 11 / 51 / 83, on 31.5 cores.

### The other scenarios

One run each at 570ea18c. A scenario that several tiers name ran once, and its report was held against each. Only the figures in bold missed.

| scenario | steal; wait | figures | verdict |
| --- | --- | --- | --- |
| `hot-impatient` | 1.1; 1,562 | stall 52.1, 4 views | `harder` holds |
| `hot-400k` | 38; the same | 3.0 / 221 / **442**, stall **373**, **15.0** cores, rejoin 763. The stalls at its four view changes were 9 to 25 | misses `harder` |
| `fleet-peak` | 973; the same | 238 / **12,190** / **20,709**, stall **14,373**, 18.8 cores (**14.0 allowed by `fast`**), rejoin **4,253**, **14 healthy members evicted**. The bare floor's p99 was 120 | misses `works`, `fast` and `harder` |
| `fleet-quarter` | 296; the same | 6.9 / **532** / 811, **15.5** cores | misses `harder` |
| `burst` | 7.3; 302 | slowest 22.3 | `fast` holds |
| `max-3`, `max-40` | 0, 103; the same | 4,143,000 and 1,016,000 a second, which is 0.41 and 0.89 of the floor | `fast` holds |
| `slow-member` | 69; the same | slowest 618, 4 views | `works` and `fast` hold |
| `fleet-idle` | 1.2; the same | 0.67 cores | `fast` and `harder` hold |
| `patient` | wait 1.7 | committed p99.9 **15.7** | misses `stragglers` |
| `dead-paths` | the same | stall 30, 4 views | `stragglers` holds |
| `small-hiccups` | the same | my script lost its output. At 95d51ee1's waves (wait 3.7): stall 261, committed p99 1.8 and p99.9 3.1 | `stragglers` holds in that second run |
| `flush-crash`, `partitions` | wait 0.3 | stalls of 280 and 338 | `works` and the audit hold |
| `reboots`, `stale-majority` | wait 0.4 | rejoin 249 | `works` and the audit hold |

### Keeping a shared root under load

The first version of eef6cb9a, which keeps senders on a shared root while load slows its waves, ran in turn with its parent. The scenarios were cut to 15 s, and `fleet-peak` to 20. The waits were 132, 103 and 50 before, and 232, 91 and 5.6 after. Steal is in brackets.

| | before | after |
| --- | --- | --- |
| `fleet-peak`, p99 | 56 (76), 26 (33), 42 (48) | 145 (90), 20 (18), 13.6 (1.1) |
| `hot-churn`, p99.9 | 10.2 (2.1), 7.4 (0.4), 6.6 (0.1) | 8.5 (7.1), 7.1 (0.9), 5.0 (0.1) |
| `hiccups`, committed p99.9 | 18.7 (7.3), 11.4 (1.2), 10.2 (0.1) | 14.0 (0.4), 19.7 (13), 10.4 (0.1) |
| the on-sale at the owners, steady p99 | 50.1, 43, 35 | 57, 38, 33 |

The figures follow the steal, and show neither a cost nor a gain on one machine. The 145 is the one doubt.

### The last build

1b4d7f46 has the final form of that change. Each whole scenario ran once, on another host.

| scenario | steal; wait | figures | verdict |
| --- | --- | --- | --- |
| `fleet-peak` | 229; 491 | 10.9 / **90** / **168**, stall **284**, **26.1** cores, no eviction. The floor's p99 was 22, on 25.1 cores | `works` holds. Misses `harder`, and `fast` in p99, stall and cores |
| `fleet-quarter` | 136; the same | 5.2 / **86** / 541, **15.4** cores, a stall of 815 and **one healthy member evicted** | misses `harder` |
| `hot-400k` | 58; the same | 3.7 / 13.7 / **21**, stall **33**, **15.0** cores, rejoin 651 | misses `harder` |
| `hot-churn` | 1.0; 2.4 | 2.5 / **4.5** / **10.0**, committed p99.9 7.0, stall **15.3**, **8.3** cores. The floor's p99 and p99.9 were 3.1 and 7.7 | `works` and `fast` hold. Misses `harder` |
| `hiccups` | 0.5; the same | p99.9 127, and 10.0 to committed | `stragglers` holds |
| `hot-impatient` | 0.8; the same | stall 50.4 | `harder` holds |

**A low steal does not prove a quiet host.** That `hot-churn` took twice as long as before, but so did the bare floor, and so did the older code in the next table's first row.

A durable `hot-churn`, with 95d51ee1's waves and all 40 logs on one virtual disk, took 17 / 60 / 90, and 65 at p99.9 to committed. It stalled for 101 and used 10.2 cores (steal 3.7).

### Sending outcomes sooner, which lost

[The patch](2027-01-08-the-releases-speed-late-outcomes.patch) applies to 036e1cdb, and has a switch for each row. It has had no stories or seeds.
These are 10 s of `hot-churn` with no faults, in turn, on the last section's host. Steal was at most 0.3, and the waits were 2.6, 9.8 and 2.7.

| | stable p50 | stable p99 | stable p99.9 | committed p50 | committed p99.9 | cores |
| --- | --- | --- | --- | --- | --- | --- |
| **as it is** | 2.5 | 3.6, 3.8, 3.7 | 7.4, 10.5, 9.6 | 2.5 | 4.9, 8.5, 7.6 | 8.2, 8.4, 8.1 |
| waves overlap, and a late answer's outcome is written at once | 2.5 | 4.4, 3.7, 3.9 | 18.9, 6.4, 9.0 | 2.5 | 12.8, 4.4, 4.4 | 8.2 each |
| waves overlap, and a late answer begins a wave | 2.4 | 4.7, 5.5, 6.1 | 9.3, 10.9, 10.6 | 1.9 to 2.2 | 5.2, 7.6, 7.4 | 9.5, 9.6, 10.2 |
| every outcome is written as soon as all have answered | 2.9 | 4.9, 4.6, 4.8 | 10.4, 9.1, 10.1 | 2.8 to 2.9 | 6.1, 5.4, 6.7 | 8.4, 7.8, 8.1 |

The second row is inside the noise, which on this host would hide a gain of the 0.5 ms that is needed. It deserves a quiet host. The other two are worse at p99.
In the last, the root's 39 extra writes probably delay the next wave by more than they save.

### Why `patient` misses

Three more runs with a history, as the judge makes them, took 18.4, 12.7 and 11.8 at p99.9 to committed, against a limit of 10 (wait 0.1). [An earlier entry](2027-01-05-waves.md) guessed the cause, and the histories confirm it.
Over 99% of the commits that took more than 4 ms were the resumed member's own, in its first 51 ms. It then reads three seconds of traffic, and makes the 6,000 to 15,000 sends that fell due during the pause.
Those are not counted, but the few hundred that fall due meanwhile queue behind them, and 250 sends are 0.1% of the run.

Much of that time seems to go on writing the history: one run without it took 4.8. The judge asks for the history, so this stays a miss. A catch-up that is a fifth or a quarter faster should meet the limit. The code was frozen by then.

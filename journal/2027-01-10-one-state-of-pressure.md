# One state of pressure

This is the first piece of [the plan for lateness](2027-01-10-a-plan-for-lateness.md). Five tests decided whether somebody was slow, and they disagreed. None of them saw a full uplink, or a machine that loses half of its time in bursts of 10 ms.
And [Quiet](2027-01-10-pacing-by-the-members.md), the only change that had brought the cache's tail within twice the bare servers', had no rule for when it should apply.

## What there is now

| question | answer | where |
| --- | --- | --- |
| How late is everything? | The greater of the lateness that has repeated, and the queue that a quarter of the peers share (`Q`) | `Links::lateness` |
| Is there pressure? | Above 5 ms. It is the server's own if one of its timers has lately been late too (`G`) | `Links::pressure` |
| Does this peer stand out? | From 5 ms beyond twice the median, until it is back at half of that (`T`) | `Health::is_slow` |
| May a repair add load? | In calm, always. Otherwise 64 KiB a second, and a tenth of the bulk that was sent | `Links::may_repair` |
| Does it keep coming back? | See [below](#the-chronic-state) | `Links::is_chronic` |

A pair also pads at most one ping a second (`p`).

## What each part gains by itself

These are simulated, with the zones' ways already kept and before the rules for roots. Each row undoes one rule, by [a patch](patches/pressure-knobs.patch), and has three seeds. [All the figures](results/2027-01-10-pressure.txt) are kept. Times are in ms.

| 18 members on thin uplinks | p99 after a crash | p99 after a pause of 1 s | recovered from a crash, with uplinks half full |
| --- | --- | --- | --- |
| all | 12 to 13 | 216 to 239 | 1 of 3 |
| without `p` | 37 to 40 | 346 to 1,015 | 0 |
| without `Q` | 12 to 13 | 216 to 239 | 1, and the others raise 280 to 900 alarms in 4 s, not 36 to 48 |
| without both | 37 to 40 | **never** | 0 |
| without the chronic state | the same as all | the same | 1, and a second had nearly drained |
| with no relayed links under pressure (`l`) | the same | the same | 2 |

**`p` is most of the gain, and either of `p` and `Q` prevents the collapse.** With five frozen machines of 40, `T` cuts the copies that cross from 8.3 to 5.7 and the gaps from 77 to 34, in one seed. `G` changes nothing there, since those machines also stall for over 50 ms now and then.

## The chronic state

A server counts the seconds in which lateness shows: repeated lateness or a queue of over 5 ms, or one timer that is 20 late. Four of them, each within 20 s of the last, make it chronic. That outlasts the latest by twice the longest gap, and 20 s at most.
Meanwhile lateness halves in 10 s, its falls are not told, and a probe brings a ping only after 16 times the lateness.

**TCP's timers need both ends.** Quiet gave every server the kernel's timers. If only the slow one had them, it would delay its acknowledgements for 40 ms while its peers retransmit after 8, and so receive more packets than before. That is reckoned, and was not tried.
So a chronic server marks the number in its pings, and both ends of each of its connections go by that mark. A connection that really loses one segment in 10,000 keeps its short timers, or each loss would hold up a stable send for 200 ms.

These ran on real processes. Forty servers had every packet delayed by 5 ms on average ([the scenario](results/2027-01-10-pressure-jitter.toml)), with one run of each on a machine that was busy with builds.

| undone | p50, p99, p99.9 | packets a second | chronic servers |
| --- | --- | --- | --- |
| nothing | 29, 88, 109 | 37,100 | 40 |
| the kernel's timers | 30, 88, 108 | 37,800 | 40 |
| slow forgetting | 31, 227, 365. The emulator itself was late | 37,400 | 40 |
| all of the chronic state | 29, 88, 107 | 38,200 | 0 |
| every rule of this entry | 29, 86, 105 | 39,200 | 0 |

**So here it saves 3% of the packets, and no time.** Packets cost little on one machine and that delay is steady, so this shows only that the state engages and does no harm. What it gains where packets are dear is for the run on 100 machines to say.

The runs of churn and loss below needed only three seconds.

| where it must not engage | runs | chronic servers | most seconds counted | p50, p99, p99.9 |
| --- | --- | --- | --- | --- |
| `deployed-churn`, beside builds | 1 | 0 | 1 | 9.6, 22, 73 |
| `deployed-loss`, for 12 s | 2 | 0 | 0 | 5.0, 7.7, 9.0 and 5.0, 8.8, 27 |
| the same before all this work | 1 | | | 4.9, 7.6, 8.7 |
| `deployed-power`, beside builds, before single timers counted | 1 | 0 | | 11, 102, 266, and 15, 221, 385 with every rule undone |

**`deployed-power` was not run on a calm machine.** My one such run met the start of a full CI, which made the emulator over 20 ms late. Then 52 of 54 processes were chronic, and a machine without power took 1.2 s to leave. That is the cost: **a chronic fleet takes no machine for dead, and its timeouts stay long.**

**At first no single timer counted, and the state came late.** On 40 rented machines, half of the servers became chronic only about 8 s into a load of 20, and some after it. One that lost 46% of its time to its host took 22 s from its start, since a leaf has few timers. Three of 80 left the state and entered it again under load. The present rule has not run there.

## Where I left the plan, and why

- **The old test of answers stays** (`Slowness::record_answer`). The plan deletes it. But it is what finds a burst, since the queue needs two late pongs from each of several peers. It is also what Quiet was measured with, and a server whose own packets queue must tell its peers, or they evict it. So peers are told what they were told before, and the queue is not told.
- **The queue is not remembered, and does not put off relayed links.** In the plan's trial it did both, and failed `slow_paths_are_gone_around_just_after_the_whole_network_was_slow`. Three slow paths of eleven *are* a quarter, so only the relays can end that lateness.
- **The disk's wait is no input.** Lateness lengthens every timeout, so a slow disk would put off the eviction of a member that has stopped. The rule of lag already knows when the disk is the cause.
- **Pressure has no threshold of its own for ending.** Lateness fades, which does the same.
- **Padded pings do not draw on the budget.** One a second to each of 39 peers would take all that an idle root has.
- **Relayed links and dials (rows 14 and 15) have no rule of their own.** Dials wait for 16 times the lateness, which now includes the queue. To forbid relayed links under pressure saved one run of three, which may be chance, and dead paths need them.
- **`shares_stalls` stays.** It asks whether a laggard is stalled for a whole tick, as this server nearly is, and neither of the new tests says that. `is_swamped` now asks `pressure`.
- **20 ms remains for one question**: whether a peer's word explains its silence. That may hold of all peers at once, so it cannot be a comparison with the median. At 5 ms, noise would turn off the quick eviction of dead machines.

## Wrong guesses

- **That a path's fastest pong is its length for ever.** A route that grows by 40 ms would have been a queue until the connection closed, with timeouts of 1.5 s. A delay that no pong escapes for 30 s is now distance.
- **A fixed memory of 20 s.** `long_timeouts_end_with_the_congestion` and `nobody_goes_if_every_link_is_slow_but_one_that_is_far_afterwards_does` failed, rightly: one congestion is no habit. Hence twice the longest gap.
- **That three seconds would do.** One congestion of two seconds then counted, and `slow_paths_are_gone_around_just_after_the_whole_network_was_slow` failed.
- **That `p` broke the story of light loss.** That story was one throw of the dice. It failed with 42 of 200 seeds before `p`, and 53 after. If the first loss hits a ping or an answer, parity begins before any send has waited. It now plays 40 times.

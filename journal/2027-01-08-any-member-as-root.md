# Waves that any member may begin

**The problem.** On 32 cores `fleet-peak` had a p99 of 78 ms on 30 cores. A profile put the cost in wake-ups, and the tail in rescue traffic: a hub that waited for a core looked stalled, so the view took the rows and raised alarms.
Acknowledgements were n² a wave, and a light group took three beats to be stable.

## The options

| option | verdict |
| --- | --- |
| One elected root with terms | Not built. A sender can pick its root alone, since an acknowledgement is true whoever counts it. That also makes a lone sender, and each member of a view of three, its own root: 2(n − 1) frames and no beat |
| Acknowledge a wave's number | Not built. Numbers would have to be translated at each change of root. A set of members with one vector of counts takes as few frames |
| Store waves, and pass on the same bytes | Not built. Cuts and the log need chunks by sender, and a relay would need a queue for each slow child. Relays encode each frame from the streams |
| A root that leaves posts unread until its beat | Not built, and the naps of the rows are deleted. Posts are 8,000 of 51,000 frames a second in `sixth`, so it could save a seventh of the wake-ups at most |
| Relays with timers | Not needed. No branch is needed for a majority, so only the root times anything |

## Wrong guesses

- **That any wave's word on a late root could be trusted.** Under load all three shared roots were soon shunned, and every sender made its own waves. In `sixth` (100 servers, 8 shared cores, no LTO, single runs) p99 was 64 to 79 ms, with 4,790 members found late in one run.
  With only a deputy's word counted, patience of at least a beat, and ten times the lateness in place of four, it was 20 to 28 ms and 1,627. The three were not timed apart. A sender's own finding must count too, or senders settle on a distant root. With that, one run on a busy machine had 38 ms.
- **That one retry interval suits all members.** On a path of 80 ms the route changed before a gap could be filled, for ever. Each member's last answer now sets its own.
- **That going around late relays is always harmless.** On thin paths the root wrote 1 MiB to everyone, and was evicted as silent. Two rules based on first answers failed. It now waits by size while nothing is committed.
- **That idle paths do not matter.** Shared waves left most paths of a small view untested, and flushes met dead ones. Senders there now ping twice a second.

## On 32 cores

In turn with a998bdcd, three times, on **a starved host**: the vCPUs waited 276 / 185 / 130 s in the old runs of 34 to 45 s, and 276 / 241 / 267 s in the new ones of 53 to 66 s. So no limit can be judged by these.
Scenarios were cut to 2 to 18 s, builds had 16 codegen units, and the new build also has the new driver and failure detector. It lacks the last change to shunning. Times are in ms. No run broke a promise or evicted a healthy member.

| scenario | figure | old | new | limit |
| --- | --- | --- | --- | --- |
| `hot-churn` | p50 | 9.1 / 6.1 / 4.7 | 4.7 / 3.5 / 3.9 | |
| | p99.9 | 53 / 36 / 23 | 18 / 11 / 15 | 4 |
| | stall | 60 / 49 / 38 | 25 / 21 / 20 | 10 |
| | cores | 10.1 / 10.1 / 8.6 | 8.1 / 8.9 / 8.6 | about 8 |
| `hot-400k` | p50 | 18 / 13 / 13 | **21 / 18 / 23** | |
| | p99.9 | 145 / 85 / 80 | **188 / 90 / 166** | 12 |
| | cores | 15.3 / 16.8 / 16.5 | 14.9 / 15.4 / 14.8 | 14 |
| `fleet-peak` | p99; cores | not run | 229 / 410; 24.3 / 23.3 | 15; 20 |
| `fleet-quarter` | p99; cores | not run | 33; 20.1 | 15; 13 |
| `hiccups` | committed p99.9; cores | not run | 31; 8.7 | five times the floor |
| `max-40`, `max-3` | million msg/s | 1.05, 3.79 | 0.99, 3.48 | |

## How far the roofline is

`sixth` writes 51,000 frames a second, which is the bare program's count, with 56,000 context switches on 6.9 cores. That is 120 µs for a wake-up without LTO, where bare code takes 50, and no function has 2% of the user time.
So the fleet's limit of 20 cores needs cheaper wake-ups, or fewer through a longer beat when CPU is short. The beat is fixed, so a full machine sheds no load.
In `hot-400k` the root and its relays each copy all the traffic five or six times, which the rows shared out. That is the likely cause of its loss, and is not proved. Two or three shared roots at once, with different relays, would be the next trial.

## The whole scenarios, beside the first release

9cd1684 and ebc78296 ran in turn, as release builds on 32 cores. The latter also has the new failure detector and the quicker flush, so no gain here is the waves' alone.
It lacks [the repair after a silent root](2027-01-08-what-a-silent-root-left.md). Times are in ms. No run broke a promise or evicted a healthy member.

| build | host wait, s | `hot-churn` p50, p99, p99.9 | stall | cores | `fleet-peak` p50, p99, p99.9 | stall | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9cd1684 | 166 | 3.6, 11.1, 18.9 | 35 | 8.9 | 12.9, 80, 162 | 352 | 30.1 |
| ebc78296 | 29 | 2.5, 3.9, 6.9 | 19 | 9.0 | 8.6, 40, 91 | 183 | 27.8 |
| 9cd1684 | 11 | 2.4, 5.1, 8.8 | 20 | 11.7 | 10.4, 68, 114 | 293 | 30.1 |
| ebc78296 | 7 | 2.5, 3.7, 6.7 | 17 | 9.0 | 7.4, 26, 61 | 129 | 28.1 |
| 9cd1684 | 1 | 2.3, 4.2, 5.4 | 18 | 9.1 | 8.4, 45, 94 | 156 | 30.5 |
| ebc78296 | 4 | 2.4, 3.4, 5.6 | 13 | 8.7 | 7.4, 26, 68 | 167 | 28.9 |
| the harder limits | | p99.9 of 4 | 10 | about 8 | p99 of 15, p99.9 of 30 | 60 | 20 |

**The main job's p99.9 has not moved beyond the noise.** Only the fleet's p99 and its cores gain more than the old build's range. Every limit in the last row is missed.

# One timeout, one clock, and paths that prove themselves

## The problem

About twenty known issues lay in failure detection, with two causes. A small ping vouched for a path that could carry no data, so servers kept returning to it, and shunning,
blockage reports and graces tried to make up for that. And slowness was measured in seven places, while every wait excused the server's own stalls by itself.
With `evict_after_ms = 40` a silent member cost 80 to 550 ms, an idle server woke 34 times a second, and a group of 128 never started.

## What was chosen

| change | what it replaces | what it gains by itself |
| --- | --- | --- |
| Hellos, pings and pongs fill a packet, by the socket's segment size | shunning, doubtful and clogged relays, `Blocked`, `Trickling` | All eight known issues about large packets. One rule is left for thin paths: no acknowledgement for ten seconds |
| One lateness (`slowness.rs`), a decaying peak of delays that repeat | `Congestion`, `GuestAnswers`, `STARVED_*`, slow-pong tests, the channel's three measures | It multiplies `evict_after`, so 3 ms of noise no longer adds 300 ms to a setting of 40 |
| The timeout covers the farthest member | four kinds of distance | Three known issues about distance |
| One clock (`clock.rs`), with a type of its own | `Excused`, `Stutters`, and every `restart_clock` | Dials and handshakes now discount stalls too |
| An alarm names its suspects, and only three members ask everyone | everyone asking everyone | By count, about 10n questions and answers for a short silence in place of 2n² |
| A first seek asks three relays, and later ones share 256 | every peer, each time | Bounds a start's n³ seeks |
| The beat stays at 100 ms for a short `evict_after` | a beat of half the setting | A story holds the idle cost at 10 ms within a tenth of the default's |

Idle cost, with a fifth of `fleet-idle` on three cores of a busy machine, one run each. The new builds had no LTO.

| build | wake-ups a server and second | cores |
| --- | --- | --- |
| 9cd1684 | 43 | 0.51 |
| no poll each beat for a calm member, and the driver's one precise timer | 22 | 0.38 |
| and one-way heartbeats, with keepalives every 16 s (lost) | 17 | 0.28 |
| or a ring of 900 ms in a quiet view, with those keepalives (kept; two runs, with the machine far busier) | 16, 17 | 0.30, 0.29 |

## The range of promise 5

`cargo run -p viewsync-sim --example range` gives the longest of 24 runs for each row, in seconds. Brackets give how many dropped a healthy member.

| condition | values | a998bdcd | now |
| --- | --- | --- | --- |
| every round trip, ms | 2 / 300 / 500 / 600 / 750 / 1000 | 0.5 / 3.1 / 4.8 / 6.0 / 7.3 (2) / none | 0.8 / 2.7 / 4.2 / 4.7 / 7.3 / none |
| one member's round trip, ms | 400 / 500 / 600 / 750 / 1000 | 2.7 / 3.6 (12) / 4.2 (12) / none (24) / none | 2.8 / 3.4 / 3.9 / 4.8 / none |
| every path, KB a second | 100 / 50 / 30 / 20 / 10 | 0.9 / 1.2 / 1.7 / 3.2 / none (6) | 1.1 / 1.6 / 2.4 / 5.0 / none (15) |
| 3 ms of CPU in every, ms | 100 / 300 / 400 / 500 / 1000 | 3.5 / 4.8 / 6.8 / 10.5 / 18.0 | 2.5 / 3.6 / 4.4 / 5.5 / 11.0 (5) |
| a quota, percent | 20 / 5 / 1 | 1.5 / 1.6 / 3.9 | 2.1 / 2.0 / 3.0 |

## What failed, and wrong guesses

- **Padding both hellos is not enough.** The simulator's stories passed, and the first run on real sockets failed. If only the callee's packets are lost, it reads a good hello and gives up its relay, once a second.
  It now keeps the relay until the caller speaks again. No story had a path that was narrow in one direction only. One has now.
- **Padded seeks.** A server that missed 500 peers queued 800 KB for one, and lost the connection. A seek now follows a ping, of which only one is outstanding.
- **Padding every ping** took the row for 20 KB a second from 3.2 s to 10.9. Padding only some under lateness gave 7.3, and none while a long frame moves (measured with the next change) 3.4. That row is at the path's capacity, so chance has a part in it.
- **A timeout of two round trips** gave 5.1 s at 500 ms, since an accept that fetches takes two itself. Delaying the second coordinator's turn broke two stories. A shorter timeout and a longer phase gave 4.0.
- **Timing a pause by the answer's round trip** earned nothing, since a member that wakes answers only the latest question.
- **Two late pongs in a row** are no proof of load, as one cut delays many. The second must be another peer's, to a later ping. An idle member pings only its successor, so a late pong prompts that ping.
- **Counting only timely answers as pauses** evicted a member when every round trip jumped to 202 ms at once. Answers up to half as late again now count.
- **A longer life for opinions under load** evicted a laggard 600 ms after it had recovered, since only the first in line had been told. A recovery now goes to all.
- **[One-way heartbeats](2027-01-08-one-timeout-heartbeats.patch)** broke seven stories, among them those of idle distant and congested members, which then measured no round trips. A slower ring keeps question and answer.
  Its price is that a group which has long been idle drops a silent member in 1.1 s, not 0.5. A send still finds it in 225 ms.
- **The group of 128 was not only redialling.** Each server that had promised a founder also asked all 127 others for a standing that names all 128, five times a second. It now asks the founder alone.
  With 90 servers on three cores, which is as many pairs for each core, `init` then succeeded and the view still collapsed, with 3,162 detours. Questions that slow down with the view's size, and no early seeks while starved, made it whole, with 17.
  With 128 on three cores, leaving connections alone while over 40 peers are late took 3,756 detours to 353 and let `init` succeed. That view still drops healthy members. Each figure is one run.
- **Servers that are starved alike do not measure it alike.** The root has the most timers, said first that it hardly ran, and was evicted. A laggard whose lateness is like the judge's own now counts as overload.

## Stories that changed

Three asserted deleted behaviour: that a flush drops a distant member, that two servers keep returning to a narrow path, and that a failed relay is shunned for two seconds. Each now asserts the opposite, in the same scene.
A pause is remembered for ten seconds, not ten minutes, and two stories hold the shorter limit. Two stories of joiners and one known issue rested on which donor or which lost bytes the dice chose, and now arrange that.

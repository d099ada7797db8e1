# Silent owners, slow frames, and stories that passed by luck

This finishes [one timeout](2027-01-08-one-timeout.md).

## A silent owner took up to 1.1 s to be dropped

The slow ring of a quiet view was justified by "a send finds a silent member by itself". But in a cache only the owner sends. So a frozen owner was found only by the ring, however busy the group was.

| option | verdict |
| --- | --- |
| A quick ring while there is traffic | Not built. It leaves 0.5 s, and nothing for an idle group |
| Ask a sender whose data stops | Not built. It costs a timer for each wave, and questions in every light group |
| **Ask a member that keeps a direct message and a ping waiting** | Chosen. It costs nothing while all is well. A member that an outsider asks about an overdue owner pings that owner |

Three real cache servers and an outsider sat idle for 13 s. Then the owner was frozen, and one `SET` was timed, five times each way.
Through a member it took 319 to 776 ms before, and 257 to 263 after. Through the outsider it took 454 to 906, and then 375 to 384. With no request at all the eviction still takes up to 1.1 s, which then delays nobody.

## A silent root cost more than any other member

A sender that turned from its root stopped waiting for it, and the next root began again. The member that takes the root's place now goes on waiting. In the simulator the ballot then begins 42 ms after the pause, with `evict_after_ms = 40`.
I had read a later alarm on real processes as proof of this. Some 11 ms of that was the time that the lab takes to start dropping packets.

## Stories that passed by luck

Any change to the number of frames shifts the simulator's dice, and five stories then failed. `STORY_SEED` now throws other dice. No story's scene or limit was changed.

| story | failed | cause and cure | then failed |
| --- | --- | --- | --- |
| two of a largest message on thin paths | 26 of 30 delays, for one of them | The links went around each hop and back several times, and each new connection began the frame again. Now each connection finishes one slow frame. That replaces the counting of failed connections | 0 of 30. It takes 6 s where it took 18, which is what the bytes need |
| a network that is thin all over | 1 of 16 | The same, between frames. A connection is now four seconds old before another path is tried | 0 of 32 |
| every round trip jumps to 282 ms | 4 of 16 | Accusations made under the old timeout arrived just as the coordinator had learnt better. One whose timeout has doubled now waits, as a majority does that has come back | 0 of 32 |
| a joiner whose path carries next to nothing | 2 of 8 | A third hopeless attempt fell within the eight seconds. A joiner that has been outrun twice now rests for 3.2 s | 1 of 12, which was not traced |

Two weaker cures for the first row lost: forgetting failures by age (3 of 12 failed), and a respite after one failure (0 of 12, but it failed again once the messages had changed size).

A member is also not suspected while its answer and a pong are both behind a slow frame. That cures the known issue of a sender in a small view. At first any moving frame excused it,
and a seed then kept a server in the view for ten seconds after it had dropped the group.

The sweep of promise 5 gives 4.0 s at round trips of 500 ms, 4.5 s at 20 KB a second (where one run of 24 dropped a healthy member), and 4.8 s with 3 ms of CPU in every 400. So the stated range stands.

## The two known issues about joiners

Neither is a bug in the rule. Both are its price.

- A joiner on a path of 4 MB a second can finish beside 23 only if the senders slow down.
- A distant joiner's application cannot be seen to be too slow until it has loaded its snapshot. Meanwhile a budget of 4 MiB allows 512 KiB on its way, which is less than the traffic of a round trip. Each attempt costs about 0.4 s of sending, and the story allows 0.4 s in all.

## The cases and the judges

- The four cases of joins, links and large groups pass at 200f0c4c, on four cores. The group of 128 is whole, and takes 1.3 cores. Buyers keep 250 writes a second of 250 after a joiner's hiccup, and 895 MiB rejoin in 14.3 s at the first attempt.
- Every limit of `stragglers` holds. `hot-silent` and `hiccups` ran on 32 vCPUs (2.1 s of waiting), with a stall of 255 ms and committed p99.9s of 5.4 and 11.5 ms. The other three ran on four cores.
- **`hot-impatient` misses its limit of 60 ms**, with 71.9 and 76.1 in two runs. In the second, the long pause cost 58.0 ms and the root that vanished 76.1. The timeout was 40 at both ballots.
  The alarm came 19 ms after the pause, and about 34 ms into the root's stall. So something still restarts the wait for a silent root among 40 members, which was not found. Cut to 13 s, and before the new shapes of waves, the two cost 56.8 and 55.0.
- `fast` holds on 32 vCPUs for `hot-churn`, and on a starved host for `slow-member`, `burst`, `max-3` and `max-40`. `fleet-idle` holds on four cores, where `max-3` fell short (3.1 million against 5.3) without LTO. `fleet-peak` was not run.

## One stall of an application kept it out for ten seconds

The independent tester paused a sidecar's client once, for about a second. In 8 pauses of 19 its member then stayed out for 10 s. The rest of the stall was counted against the few messages that followed, so the application seemed as slow as ever.
It now counts only from the first message. With that, the tester's scene was whole within 78 ms after each of 17 pauses, and the stories pass.

# Seeds of the new design

At d558604, 11 of the first 100,000 seeds failed. Any change to the protocol reshuffles the seeds, so that they pass later proves nothing. Each was traced at that commit.

| seeds | check | cause | cure |
| --- | --- | --- | --- |
| 12967, 23821, 33695, 37026, 39071, 59526 | wait-has-a-reason | A view of two, on a path that is 300 ms slow. Its members had earned the patience to count each other's answers, but to leave a minority took an answer within the plain 200 ms. So they stayed in it, and nobody was overdue. | 7f1ea06 had cured it: the answer may take as long as patience allows, up to 500 ms, and a minority names whoever is later still. The story `two_members_on_a_slow_path_…` fails at d558604. |
| 75814, 76262, 78969 | prompt | After the surge a relay still ticked every 10 ms, as it forgot a long round trip too slowly. | 9b0d6e9, with a test of its own. |
| 91190 | prompt | One member had not been given the probe after 97 ms. It had only just received the end of the surge, so its connection was probably still full of chunks that had come another way. | None that is proved. 9b0d6e9 made the check wait for connections to drain, and 2b9fa76 took that back. With the strict check, 6,000 seeds of twelve members pass at 346e6f0. |
| 57860 | recovery | The simulator's driver lost a note. A joiner asked for it to be written and dropped the group in the same instant. The node then said that it expected to join, but its server, going by the disk, would not. | The library takes pending notes before it drops a group, and now the simulator does too. No check changed. The story is `a_joiner_that_drops_the_group_as_it_is_admitted_…`. |

## A coordinator that is too far away

Fresh seeds then found nothing, so we read the slowest recoveries. Seed 209680 (d4961cd) took 3.9 s. Its first member was 586 ms of round trip from the rest, and had earned the patience to stay.
A phase lasts 500 ms, so each of its ballots timed out, and the others waited 600 ms and their turn after each. Only its growing back-off let them in.
With four such members of eleven, the story `members_too_far_away_to_finish_a_ballot_…` had no view after five seconds, which breaks promise 5.

| option | outcome |
| --- | --- |
| Wait only for a coordinator's first ballot | Not tried. Once everyone has failed once, nobody waits for anybody, and a large view duels. |
| Rest for longer after a ballot has timed out | Not tried. Several far members would still take turns at failing. |
| **Start no ballot while a majority's latest answers took longer than a phase** | The story's view comes after 2.1 s. It needs no timer and no message, and delays no ballot that could have finished. |

## A view that was first told after a new epoch

Seed 581903 (cdc0be9) broke *one-epoch*. A member installed view 7, and was paused with the answers to its gate on their way. View 8 dropped it and took it off the roster, before any application had heard of either view.
The two that were left formed anew, as the whole roster. The paused member woke, and was the first to tell of view 7. Nothing was lost that the epoch did not admit, but an old epoch gained a view.

| option | outcome |
| --- | --- |
| Excuse a view that had been decided before the new epoch | It narrows a promise, and nobody outside can see a decision. |
| Begin the gate's barrier again after a stall | A slow path, or a pause that stops the clock, does the same harm. |
| **Take nobody off the roster until some application has taken the view** | Chosen. A promise says whether its author's has. Whoever is then taken off can tell only of views up to one that is known. A move waits one barrier longer for each step. |

The story `a_server_stays_on_the_roster_while_…` broke the same check before the change.

## What was run

| commit | seeds | failed |
| --- | --- | --- |
| 0165cd0 to 5c2288e | 220,000 mixed, 40,000 of three members, 6,000 of twelve | none |
| cdc0be9 and 99a0082, with the coordinator's cure | 188,000 | 581903 |
| up to ca44c23, with the roster's cure | 190,000 | none |
| 346e6f0, with the strict *prompt* check again | 45,000 mixed, 6,000 of twelve | none |

## Slow, and left alone

- A server that leaves while it is a learner without a donor, or while nobody can let it go, takes its full 3 s. If it joins again at once, forming anew waits for that.
- A founder waits out its 1 s round for a participant that left the group between the two rounds. Seed 128266 (0165cd0) had both, and took 4.08 s. The longest that we saw was 4.28 s (513520 at cdc0be9), which also began with such a leave.
- A machine that reboots in the middle of a handshake holds its caller for the hello's 4 s, unless it calls back. In seed 18632 it came back blank, with a file that named only itself, and recovery took 4.04 s.

## A million seeds

At ecafa40, `SEEDS=2000 mistakes/run` caught all 89 planted mistakes, 57 by seeds and 32 by stories.
At the same commit, 1,016 of seeds 0 to 999,999 are excused and eight fail, all of them `prompt`. Two were traced a little way, and none is mended.

- In 224368 (21 servers), one column got the message 50 to 85 ms after everyone else.
- In 473650 (3 servers), one member was still changing sources and raising alarms until just before the send, and had not had the message when the check ended.

Both look like seed 91190: after a surge, a connection is still full of chunks that a second source has already brought. That is a guess. If it is right, the cure is to stop sending a stream to a neighbour that takes it from elsewhere, and not to make the check wait.

With [waves](2027-01-05-waves.md) and without the repeats for each greeting (2af17bc), those eight pass. The million was then run four times. Each failure was traced and the protocol was changed, and the check never was.

| commit | failed | cause, and cure |
| --- | --- | --- |
| 62c0c97 | 129596 | After a change of route the root still took a stream from a hub that now took it from the root, and an acknowledgement went round between them. A change of route now takes every stream back to its usual source. That exposed a root that learnt from the same late answer in every pass, so each sample now counts once |
| 0dd415e | 364591 | At each change of route a new source sent 300 KB that its neighbour had already, over a window of 5 KB. It now asks first, unless there is little |
| ee75f74 | 263875 | One frame of 280 KB held a thin connection long after its chunks were stable by another way. A frame of chunks is now full at 64 KiB. Three runs each of `max-3` gave 6.3 to 7.6 M msg/s before, and 6.4 to 7.6 after |
| 6807531 | none | 1,083 were excused |

All three failures were of `prompt`. The last two cures make a backlog smaller and rarer, and do not rule one out, so other seeds may still find one.

At 6807531, `mistakes/run --first` caught all 105 planted mistakes. In the runs before it one patch no longer compiled, and two stories had stopped catching theirs because the timing had moved. Both now assert the rule itself.

# Why the short check failed

**The problem.** `check/run short` broke `paths-are-named` in CI, with seed 1974591262. A seed fixes the order of the bouts and not their timing, and that record was not kept.
Three commits followed (b17fba9, e197863, cdd3a33), and nobody knew whether they were enough. They were not. Runs on fresh seeds, and the check's bouts played in the simulator, found two more faults.

## A server that hardly runs kept its place

The replay of that seed broke `cache-keeps-going`, and so did two of the thirteen other runs of that build. It probably explains that judge's failures in the last two full runs too. Each time here the bout was `stall`,
in which a server runs for 2 ms in every 200 or 400. Its stalls made the others patient, so it answered in time. Its application was never behind, since the work was waiting in its sockets.
So it stayed in the view, or was readmitted, and requests waited until the bout ended, for over 6 s.

| option | outcome |
| --- | --- |
| Learn no patience from repeated stalls | Not built. Saturated machines stall repeatedly too, and patience is there for them |
| Count every stall as lag | Not built. One pause that the others had borne would evict the member as it woke |
| Leave it to the cache | Not built. Any application that takes several steps at that server has the same trouble |
| **The server reports itself as lagging once stalls have followed each other for 1.5 s** | Chosen. That is the longest that one silence may last. A laggard goes only while a majority keeps up, so stalls that most share still evict nobody |

With only that bout played for 150 s (seed 2089288654), 3,960 requests of 108,437 waited over 5 s before, and none of 110,241 after.
A stall counts only if it is longer than a beat, so a server that is throttled for part of each 100 ms stays.

## A search for a relay outlived its cut

A seek is repeated only when a ping has waited four times as long as at the last, and only a prompt pong ended that. After a cut of 4 s the one pong was late. In a patient group the next ping
may be seconds away, so if the path died first, no relay was sought for up to 8 s. The streams went around it, and `status` named nothing. That is what `paths-are-named` forbids, and the `patient` fleet plays those two bouts in a row.

A late pong now cuts the wait to a second at most. In 2,000 simulated runs of twelve such bouts, 20 dead paths were unnamed after 5 s before, and none after. The real check never showed this one.

## A judge that was wrong

`members-wait-for-an-order` broke twice (seeds 3688690559 and 3255661530). The bout `wipe_all` kills three servers one by one, and the last two rightly installed a view without the first, in the old epoch.
A client read that view 1 to 2 ms after the driver had begun the restart, and over 40 ms before any server started on an empty disk. The judge took it for a view of the blank servers.

It now lets pass only a view that the old client of a server in that restart reads before the restart is over. The driver ends that client before it starts the server, so it can never speak for a blank one.
The bouts and their timing are unchanged, both records now hold, and a doctored record shows each case that must still fail.

## Every run

Each had two cores to itself, or shared six with other runs. All seeds but the replay were new.

| build | short runs | failed | how |
| --- | --- | --- | --- |
| 156e906 | 14 | 4 | `cache-keeps-going` three times, `slow-links` once |
| with the first fix | 9 | 1 | `paths-evict-nobody` |
| with both | 15 | 2 | the judge above |
| with that judge replaced (1e1ac80) | 55 | 2 | `slow-links`; `refusals` and the audit's `refused-for-cause` |

The fleets `tight`, `small`, `quiet` and `patient` of the full form held for ten minutes at 156e906 and again at 1e1ac80. `heavy` and `heavy-safe` held for five minutes of slow links, partial cuts and kills. No whole full run was made.

**Four failures stand, and their judges are unchanged.** Each came while the cores were saturated, which is the likely cause and is not proved.

- `slow-links` (seeds 537652679 and 3181672942). The paths were relayed within 0.8 s. Later every member was slow for about a second, while servers waited over 200 ms for a CPU.
- `paths-evict-nobody` (1674618829). A flush kept everyone. A client was still behind with the flood of the bout before, so it was probably found lagging and then pardoned. Servers waited 95 ms for a CPU, and 100 would have excused it.
- `refusals` (1948673093). The driver took 50 ms over three kills. A server truly lost its majority and refused two sends. Its client then read a view that was already on its way, and the server was killed before it could deliver `minority`.

A cut of 140 to 175 ms can still, rarely, [cost a member its place](2027-01-05-relays.md). No promise or judge forbids that.

## Mutants

Of 122 mutants of these changes, 23 survived the stories of paths, eviction and minorities, and new tests catch seven of those, among them both in the test for a minority. Sixteen are left. They change when a relay is sought,
the alarm is raised or a learner is admitted, and no promise of safety rests on that. One shows that no story needs a learner that hardly runs to say so: in the simulator it stays out regardless.

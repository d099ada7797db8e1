# A stop saves what the server holds, and the member resumes as itself

**The problem.** Six of the sixteen ways to lose data, and five hangs and delays, came from a stopping server that guessed how long to wait for others to fetch its messages.
Each fix had added a wait, and the next tester had found the case just beyond it. No deadline is both short and safe.

## The options

| option | verdict |
| --- | --- |
| More waits | It is what took `departure.rs` from 63 lines to 258, with eleven known issues left. |
| Save a survivor whose stay has ended, with its testimony, and always form anew | Not built. It is less code now, but every planned stop would cost a new epoch and a snapshot for each member, and durable groups would need a second way to restart. |
| Save the member's place, and resume it wedged | Built. A durable group will use the same records, loader and quorum. |

The waits are deleted. In the simulator that broke 19 stories, which asserted the waits, and made four known issues about delays pass before any file was written.

## Choices inside the design

- **To the application, a resumed member is a joiner.** It has a new name, and gets the rest of the cut as replays. Keeping the old name would have meant delivering messages before any view, which no program that follows the documents expects.
  The inbox turns messages into replays as they are taken, so the installer and the founder's bookkeeping did not change.
- **All that was queued for the application is saved as replays.** The first sketch reused `Salvage`, which reaches only one view back, so an application that was two views behind would have cost its member's place.
- **The file is loaded only if there is no primary.** To load always is simpler, but would make every rolling restart read the whole state, and then hold a second copy back on disk.
- **The file is spent late**, just before the first vote or confirmation. To spend it at the start is simpler, but then a second restart while waiting for the others, which is ordinary, would lose the place. A server with no application spends it too, so requests name a group and not a join.
- **The node asks the fleet itself**, 32 servers at a time, with the survey's own `Inquire`. The roll call of `auto_init` lives in the library, so the simulator would have needed a copy, and it takes 30 to 45 s in a large fleet.
  The survey could not do it either: it repeats five times a second to everyone, and trusts whomever it traces as a donor. A whole stop shrinks a view to two, so two servers of each group ask. That is about 300 brief connections for each server of a fleet of 600, and has not been measured there.
- **`Gone` is no longer final.** A library or sidecar can leave and join again in one process, so a process number cannot tell a resumed member. Its opinion says so, and that takes `Gone` back. Promises and acceptances say so too, since either can overtake the opinion.
- **A saved state gives way to a later primary.** Otherwise the released procedure (stop a server, `force --gone`, start it again) would stop a healthy group as a split. The file is set aside.

## Wrong guesses

- I first had a group wait for `force` whenever that would say "nothing lost" and forming anew by itself would not. The released documents promise that a group forms anew unaided if any server of its roster has a state in memory, and the outside check holds us to that.
  So after a stop and a crash in a view of two, beside an evicted third that kept running, the group keeps every send and still says "may have lost". A cache then halts needlessly. Durable groups remove the case.
- `Plan::rests_on_files` first meant "no state in memory". The model showed that an evicted server's memory proves nothing once it has confirmed another founder. It now means "nothing is lost only because `force` trusts the files".
- A witness went by its listed name. An old copy of a founder's file would then have inherited that founder's backers, and lost its lone sends in silence. It goes by its new name.

## What review and real processes found

| find | cure |
| --- | --- |
| Stop all, copy one file, start, sell, crash all, put the copy back and `force`: "nothing lost", and seats were sold twice. The design allows that, on the operator's word. | A view that follows a restart is written to the note. Any other member's note then shows the copy to be old. It costs one write for each restart. |
| A file that could not be set aside stopped counting as a vote, so its server confirmed a founder with the place unspent. | It is a vote until the disk says otherwise. |
| A read-only disk keeps its server from voting or confirming, and nothing said so. | `status` names it as `broken_disk`. To confirm anyway would turn a failing disk into an old copy that nobody knows of. |
| Any caller's `Confirm` spent the file of a server that had not loaded it. | A saved state screens founders as one in memory does. |
| A resumed member kept its rank under its new name, which broke "the oldest first". | It ranks after those that never stopped. |
| I had argued that a learner need not spend its file, since its votes stay true. But the assumption about old disks ends once a server is in a new view, and the file outlived that: two successors in 3 seeds of 55,000. | It spends the file before it learns. |
| A stopped cache group resumed beside a group that had since been given its keys. | [The fleet is asked for rivals too](2027-01-08-review-of-resuming.md). |

## Left out

- "A server that is turned away does not resume" needs no rule of its own yet: whoever turns it away does not answer, so the wait for the fleet covers it. Durable groups skip that wait, and will need the rule.
- A founder is not checked for chunks that others have freed. Without a log, a file lacks such chunks only in a view that it entered as resumed, and its state then ranks below any member's or learner's. Durable groups will need the check.
- A write whose last sync fails may still leave the file in place. The node does not know of that file, so it counts as the group's one old disk.

## The planted mistakes

A run of all 142 at 4ed12d35 caught 137. Two did not compile, and are caught now that they do. Three were missed:

- Two rules about old files were hidden by the new note at a view after a restart. Their stories now also play a crash before that note is written, and catch them.
- Letting every survivor learn from a lone founder at once no longer loses anything, since no learner gives up its state early. Its patch now names the story that asserts the turns themselves.
  So `join/turns.rs`, the seeker's head start and `Relearn` protect nothing, and should go when joins are reworked.

## A story that failed by chance

`a_path_that_loses_large_packets_costs_nobody_a_place_at_a_flush` failed at its round trip of 100 ms with this change, and passed again once the simulator drew dice for disks.
The story was not changed. Over 24 latencies from 47.7 to 50 ms, of 200 view changes each, a member was dropped in one run at 9cd1684 and in two with this change.
So the known issue about that path reaches down to 100 ms, and the story passes by luck. Padded pings are its cure.

## What it costs the main job

Nothing that shows. `scenarios/judge fast hot-churn` on a quiet machine of 32 cores, in turn. Times are in ms.

| | p99.9 | longest stall | slowest rejoin | cores | seconds waited for the host's CPUs | limits held |
| --- | --- | --- | --- | --- | --- | --- |
| 9cd1684 | 15.2, 6.7, 11.1 | 33, 23, 42 | 136, 137, 192 | 9.7, 9.4, 10.1 | 19.0, 3.9, 5.4 | 1 run of 3 |
| af02dde1 | 6.6, 7.4, 6.7 | 21, 21, 19 | 168, 170, 169 | 9.6, 9.4, 9.3 | 3.1, 1.8, 1.2 | 3 of 3 |

The old build's two bad runs had the busier host, so this shows no gain either.

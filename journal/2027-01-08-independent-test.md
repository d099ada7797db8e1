# An independent test of saving and resuming

A tester (a model) that wrote none of the code judged a release build of e7102106 by its documents, on six cores.
Later commits change the rules of resuming, and **none of them was tested here**.

## The standing checks

Each was run once. All six cases of table A passed. The promise check said:

    seed 992656892, 6.4 minutes, 2997711 operations, 169 faults, 79 edits, 126 of 126 doctored histories caught;
    112 promises held, 1 not seen, 1 broken: C20 (cache busy-only-in-overload x86)

C20 matches a known fault of the product: a connection with little outstanding gets `BUSY`. O13, on `remove`, was not seen.

## What broke

| story | result |
| --- | --- |
| A roster of one starts an hour slow, takes a key with a deadline, and has its clock corrected. Ten-minute holds are then made, and the roster grows to three. | 100 of 100 holds went to a second buyer at once, though every clock was right for their whole life. The server had kept the wrong time, and `status` advised correcting a clock that was right. |
| A roster of one restarts an hour fast, beside two right clocks in its fleet. | 100 of 100 holds were resold. The assumptions allow it, but the cache's ninth promise has no such exception. |
| Three servers share a data directory, as in the cache manual's example. | All exit with 0, having overwritten each other's saved state. The next start sets the last copy aside, and `force` starts the group empty and halted. |
| Two servers are started once on each other's disks, which are then put back. | Both good files have been set aside. `status` does not mention them, and its `force` keeps an older state, halted. |
| Two disks are empty, and the third is restored from a backup. | `status` says "Nothing is lost", the group does not halt, and 100 of 100 later seats sell twice. That breaks a stated assumption, but no order keeps an old state and also halts. |
| A cache group of three is stopped whole, under load. | The first leaver saves within 15 ms, and exits 3 s later. The manual gives 19 to 25 ms for a whole stop. The cause was not traced. |

Some words mislead. A stopping server that waits for room is `not_joined`, with advice to start its application. One with a read-only disk is `silent` everywhere but in its own row.
Ctrl-C of `viewsync dev` warns of a crash at every server.

## What held

Clients at every server recorded what they sent and got back, while servers were stopped and started in random orders, in up to four waves under a second apart.
After each round an operator followed `status`, and confirmed writes were read back. Each run took two minutes, and all six ran side by side.

| groups | beside the stops | stops | confirmed writes | orders needed |
| --- | --- | --- | --- | --- |
| cache, 3 | | 115 | 105,467 | 0 |
| cache, 1, 2, 3 and 5 | | 153 | 211,546 | 0 |
| sidecar, 1, 2, 3 and 5 | | 208 | 19,944 | 0 |
| cache, 12 and 3 | | 262 | 119,763 | 0 |
| cache, 3 and 2 | moves | 159 | 373,509 | 0 |
| cache, 3 and 5 | crashes and pauses | 84 | 179,275 | 6 |

Nothing was lost or sold twice, no refused write took effect, no group halted or stayed down, and no stop hung. These judges were not tried on planted mistakes.

Single stories, on idle groups, also held:

- **Disks:** full, read-only, truncated, copied from another server, one old copy, and those of the released build, with a downgrade and back.
- **Edits while stopped:** a move, a replacement, a larger or smaller roster, new addresses, a renamed group, and a file that was put back.
- **Orders:** `remove` beside a stopped server, a gone server's return, and stops during a halt, a refill and a split.
- **Holds:** each of three clocks an hour out either way across restarts, and jumps in a view of two.
- **Sidecars:** a slow snapshot, clients that are late or die after loading, and `LEAVE` before a stop.
- A second signal, a full or closed log pipe, inline commands, and Ctrl-C of `dev`.

## Not tried

The library's examples, network cuts, power loss and `GROUP.moving`, a blank server's look, a learner with no room, and stops aimed at a long load or join.
Sidecars met crashes and moves only in the promise check.

## What was done about the finds

| find | outcome |
| --- | --- |
| Shared and swapped data directories | One cure for both: a directory names its owner, and no other server starts on it. A lock would not have covered the swap. |
| A restored file beside empty disks | No server can tell. Renaming it to `GROUP.spent` keeps the state and reports a possible loss, which `force` and the manual now say. |
| A lone server that boots with a wrong clock | Not cured. Treating its old time and its corrected clock as two clocks would make every later hold late by the jump, for as long as any key has a deadline. The promise and the README now state the limit. |
| The first leaver exits 3 s late | It waited for a next view whose members had all exited. Ending that wait broke a story in which such a leaver has the best state, and the delay loses nothing, so it is a known issue. |
| Three misleading words in `status` and `dev` | Not changed. |

## The checks after those fixes

A second tester ran the first three on d613e063. Only tests and documents have changed since.

| check | result |
| --- | --- |
| The promise check, seed 496273806 | **Failed:** 107 held, 1 not seen, and 6 broken, all by three findings of `one-primary`. C20 held. |
| Table A of the cases | 6 of 6 |
| Shared and swapped directories, and a restored file renamed as spent | Each behaves as the table above says. |
| The scenarios of `works` | All limits hold. |
| 200,000 seeds from 20,000,000 | One failed, and three were excused for a forgotten roster. |

**`one-primary` no longer fits the format.** It counts a view's majority by member name, and a member that resumes takes a new one. All three findings are views of two that both servers installed, with the cause `Resumed`.
So the check fails whenever its faults make a view of two resume. The project's own judge of that name allows a renamed member only if it was stopped, read `left` and kept its disk.
Two readers found that **not yet as strict**: it also counts a server whose save failed, or whose file was old, deleted or damaged. It should demand evidence that the member resumed.
The other way out is to let a member keep its name, and carry its process beside that in the view. That would also keep the released wording of promise 4 literally true. It was too late to try.

**Seed 20106385** stopped a group's only server, which had no data directory, and forced the group before its slow application had read `Left`. The oracle did not yet count that stop as the crash that it is.
It now does so as soon as the node gives up, and checks the reason then. That seed passes, and the other 199,999 were not run again.

**The comparison with Redis failed one run in three**, which CI showed by chance. After a whole command, the cache answers an unfinished last line with an error, as documented, and Redis says nothing.
The test now allows that one error, and still demands the same replies before it and the same contents.

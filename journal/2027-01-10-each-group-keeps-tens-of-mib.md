# Each group keeps tens of MiB

Found by a model tester of 0.4.0 at its limits (P608). All figures are for a server with 90 groups, for which the manual allows about 640 MiB.

| After | Cause | 0.4.0 | Now |
| --- | --- | --- | --- |
| Writes beside one idle subscriber | An owner kept each followed group's last 32 MiB of changes | 1,338 MiB | 119 |
| One script in each group | Its garbage was collected before that group's next script | 819 | 156 |
| One large `MGET` in each | Its buffer was cut back before the next request | 1,442 | 151 |

**Fix.** Beyond the 512 KiB that every member keeps, a change stays only until each follower has asked from a later position. All groups share 128 MiB for that, and the oldest change makes room. Garbage is collected after a script, and a reply's buffer is freed after its batch. What may stay of each of a group's buffers is 256 KiB, where it was 2 MiB.

An idle follower's question is held for a second, so the owner cannot tell that it needs nothing. Once a server keeps 16 MiB, it answers such questions early.

| Other option | Why not |
| --- | --- |
| Answer early after each 256 KiB | With 600 followers, 10 MB/s of writes would be 24,000 questions a second. |
| Drop what the owner has found to be of no interest | A follower may ask again from its old position with a wider interest, and would miss messages without a gap. |
| 32 MiB for the whole server | Clients may have 64 MiB of writes under way, so prompt followers could get gaps. |

**A wrong turn.** Collecting sooner made `a_transaction_or_a_script_can_write_8_mib` fail. A collected heap is 45 KB and a new one 62 KB. From the lower base, Lua's ordinary cycles changed the hook's pace, which is charged for, and that script already takes 9.1 of its 10 million steps. So the base is never taken as less than 64 KiB.

**Tests.** `one-idle-subscriber-costs-each-owner-32-mib-a-group`, `each-group-keeps-its-last-scripts-garbage-and-reply` with both cases, and the router's `tests/feed/owner.rs`.

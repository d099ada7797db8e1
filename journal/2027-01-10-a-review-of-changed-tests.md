# A review of changed tests

A test may be replaced only by one as strict. These are the existing tests, rigs and simulator checks that changed between 029d0193 and d9f1d3ce. The verdicts are model-labelled, and come from reading the changes. Nothing was run, so no mend has been tried. A star marks a change that its author had not listed.

No limit on time or loss was raised. Most of what is weaker is lost coverage.

## Weaker without reason

| Test | What it lost | Smallest mend |
| --- | --- | --- |
| `paths::a_dead_path_between_two_hubs…` | It runs with the rule for dead machines off. Only its prelude, a cut of 140 ms, needs that. Its subject is a path that acknowledges nothing, which is just what the rule could mistake. | Use `Stage::of`, and pause `last` in place of cutting it off. |
| The router's `a_scan_names_each_piece…`, and the test in `directory.rs` | Both demanded that `SCAN` fail until every group's pieces are known. An unclaimed piece now stays with its first group, but neither test covers a router that lacks both that group and the record. | Test that such a router refuses a listing, and never gives a short one. |
| \* The simulator's `--moves` check | Half the seeds keep seats apart. Both groups can then hold buyers' keys, and a loss at either starts a new era for all of them. That excuses a loss at the healthy group. | Count eras for each piece. |
| \* The `--moves` workload | The chance in each turn of a cancel fell from 2.5% to 1.5%. That of a move fell from 20% to 10%, unless seats are apart. | Restore both, from the turns that do nothing. |
| `moves-gives-with-a-backlog.patch` | It named a story with crashes, and now names unit tests. Nothing shows that the simulator still catches it. | Name a story or `--moves` seeds that do. |
| \* The lab's planted mistakes 1 and 2 | They made only `stable` early, and only once all held the message. They now drop that bound and make `released` early too, which is easier to catch. | Restore `.min(reached_by(size, …held))`, and leave `released` alone. |
| \* `a_wave_reaches_everyone_once…` | It called `Routes::begin_wave` for sizes from 3. It now calls `Relays::among` from 10, with its own copy of the width. | Call `begin_wave` again, from 3. |
| The engine's seeded runs | Streams take two of the grammar's nine choices, and the runs are no longer. Older commands get at least 22% fewer draws. | Lengthen the runs by a third. |

## Weaker by a decided change of behaviour

| Test | The decision | What holds the new rule |
| --- | --- | --- |
| `detours::no_slow_member_delays…`, `flush::members_too_far_away…` | [The kernel's word](2027-01-10-dead-lossy-and-starved.md) evicts a member that is suddenly far away, once. | `only_the_first_short_cut_costs_an_eviction`, but for cuts only. Add a sudden distance to it, and run the two cases of 10 ms with `Stage::of`. |
| `layout::a_new_group_starts_and_serves…` | [`init` is refused](2027-01-10-the-wholly-absent-fleet.md) while every old server is down, since a flush could omit the group. | It demands the refusal first. |
| The two tests of `Haste` | [Fronts](2027-01-10-fronts.md) replaced it. | The script for buyers who hang up must now pass. |
| The refusals of an `Assign` with other bounds, and of any instruction to an unmovable group | [Pieces are cut](2027-01-10-keys-move.md), and every group reports. | One test cuts again, and one sees no change in the group. |
| \* `ViewsyncCacheNearlyFull` | A group that [evicts](2027-01-10-evicting-sessions.md) is meant to be full. | The alert's test has both kinds. |

## As strict, or stricter

| Test | Verdict |
| --- | --- |
| `every-server-of-an-old-file-was-absent` | As strict: the old scene is played if `init` accepts. After a refusal `CONTROL=1` does nothing. |
| Seven other scripts that lost their known-issue marks, four of them starred | Stricter. `an-edit-of-http…` also has more steps. |
| `one-command-recovers` | Stricter. It had demanded an unsafe resume. |
| The directory's seeds | Stricter on refusals. Its groups wait for a newcomer that can join. \* `REPLACE_AFTER` is the same 300 s as `PARK_AFTER`. |
| The replica's other `handover` and `pieces` tests | As strict. A request that is turned back must have run nothing. |
| `moves-flush-takes-hidden-keys.patch` | As strict. It names the test that reaches the changed line. |
| `moves-any-answer.patch`, and \* the other refreshed mistakes | As strict. |
| `PFADD`, RDB type 24 and backup format 4, as unsupported examples | As strict. |
| `beside_redis` | As strict. Its new masks concern only new commands. |
| `power-cuts-under-load-lose-a-sale`, `tests/guide/run` | As strict. The device is unchanged, and the masked column is new. |
| `follow.py`, \* the on-sale's checkout, \* near caches during simulated moves | Stricter. |
| \* The tests of a flush's branches and of the engine's tree | As strict. The dropped sizes had no branches, and single removals are still checked. |
| \* The rig's FUSE disk, which refuses to exchange names | As strict, but its faults reach only the fallback. `every_disk_call` fails the exchange itself. |
| \* The simulated kernel's counts, and the on-sale's quantiles | As strict. |

Afterwards, the test of a wave's routes was restored. The lab's two mistakes must move `released` too, since stable is taken from it where no member outruns its disk. The other mends are still owed.

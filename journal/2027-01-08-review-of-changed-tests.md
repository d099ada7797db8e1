# A review of the tests that changed with saving at a stop

A fault test may be replaced only by one as strict. This is a reading of every change since 9cd1684 to a test, judge, oracle rule,
planted mistake or test script that existed then. The reviewer wrote none of those changes. Every verdict is model-labelled.

A converted test was allowed two things: to bring a stopped server back, and to give the order that `status` prints. Where one did
more, its old form was run with only those two.

## One test no longer holds

`a_leaver_that_waits_founds_the_group_anew_if_the_other_member_crashes_and_is_restarted` asserted "nothing lost", with no operator,
after a stop and a crash in a view of two. Its conversion keeps the crashed server down until a `force` has called it gone. With the
old timing, all four cases keep every send, but say that data may have been lost, so a cache halts.

The old timing is back as two tests. One asserts the sends, and passes. The other asserts the origin, and is the known issue
`a_view_of_two_reports_no_loss_after_a_stop_and_a_crash`. A cure may be for a group to wait for `force` whenever that order would
prove that nothing was lost. That was not tried.

## The sixteen rows

They are numbered as in the first table of known issues at 9cd1684.

| row | the test that holds it now | does it assert the promise? |
| --- | --- | --- |
| 1, power | `a_sleeper_beside_servers_that_lost_power_before_they_noted_a_move_founds_nothing` | Yes. It is new, on real processes, and has a control |
| 1, images | `known_issue_a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing` | Unchanged, and still fails: an assumption |
| 2 | `a_force_founds_nothing_though_most_files_are_from_before_a_move` | Yes, unchanged |
| 3 | `force_overlooks_no_silent_successor_that_most_files_lack` | Yes, unchanged |
| 4 | `known_issue_a_side_halts_although_the_other_ended_before_they_met` | Unchanged, and still fails: an assumption |
| 5 | `a_survivor_with_no_room_on_disk_is_not_reset_before_it_has_the_whole_snapshot` | Yes. The old one struck in a second transfer, which no longer happens. The only transfer takes 1.1 s, so five of the 14 crashes fall inside it |
| 6 | `a_rebuilt_server_waits_for_a_silent_member_of_a_group_that_misses_it` | Yes, and the reason too |
| 7 | `a_leaver_keeps_the_cut_for_a_member_that_is_paused_throughout_the_leave` | The sends, unchanged |
| 8 | `a_leaver_outlasts_a_crash_before_the_evicted_member_is_back` | The sends, unchanged |
| 9 | `a_leaver_waits_for_an_evicted_member_that_is_slow_to_rejoin` | The sends, unchanged |
| 10 | `a_stop_and_a_crash_lose_no_stable_send_while_the_third_is_out` | The sends, unchanged |
| 11 | `a_founder_that_is_stopped_waits_for_learners_that_pause` | Yes, after a restart and a `force`. It now asserts "nothing lost" too |
| 12 | `a_lone_founder_that_is_stopped_waits_for_the_servers_of_a_new_roster` | The same, once its order was corrected |
| 13 | `a_learner_with_a_tiny_budget_keeps_two_views_of_the_largest_messages` | Yes, unchanged, but under a larger bound on memory |
| 14 | `a_late_file_overwrites_no_sale_though_no_file_names_its_halt` | Yes. The late file still names no halt |
| 15 | `a_reconnected_tool_opens_no_later_halt_though_its_resume_has_no_epoch` | Yes, unchanged |
| 16 | `known_issue_a_late_pipeline_of_a_library_that_hides_its_name_is_not_resent` | Unchanged, and still fails: an assumption |

Rows 7 to 10 also said that the group reports a possible loss. Their tests never looked at that. With an assertion added, all four
still report one. So they are cured of the loss, and not of the halt.

## What had been weakened, and is restored

| where | what was lost |
| --- | --- |
| `a_refill_that_is_accepted_only_*`, two tests | The late file gained a `REFILL` line, so the reply that they awaited was no longer that of its write. They could read the seat too early. They also no longer sent a file that names no halt |
| Three stories of a leaver in a minority | They restarted the *crashed* server, which used to stay dead. Each now runs both ways, within its old time limit |
| Row 12, and `a_forced_founder_that_is_stopped_*` | They called servers gone that `status` would call absent |
| `nothing_is_lost_if_a_leave_runs_out_of_time_*` | Its replacement has one small send in place of 200 large ones, and no stuck application. The old story is back beside it. It has one step in place of 20, since the deadline that they straddled is gone |
| `seeds.rs` | The first 2,000 seeds, and those of large groups, now draw stops, and so other faults. They also run as they were drawn before |
| `power_loss_after_reload` in `check/` | It was unchanged, but full disks now kept its move from beginning, so a `reload` that ignored the notes would have passed. Now only the last newcomer's disk is full, and `reload` must fail after the move has ended. Filling all three newcomers' disks was tried first: two came in, and rightly held the third up |
| The lab's `majority` | A server that was sent SIGTERM counted under its new name, even if it was killed or crashed before it had saved |
| `one-primary` in `check/`, and its allowance for the audit | A stopped server counted although its disk was emptied. And if a member was killed before it read any view, the stop of an earlier process stood in for it |

The product passes all of these. The seven planted mistakes whose patches changed were run, and each is still caught.

## What is weaker because the design is

- **Promise 6.** The simulator allows a server that is not a member half a budget more, and a second largest message for each server.
  `a_founders_fetch_outgrows_a_small_budget` passes because its limit was raised to the corrected promise.
- **Promise 5.** Once members have resumed, the simulator heals a larger quorum, or the whole fleet. With none resumed, `heal_majority`,
  `majority` and `epoch-justified` reduce to the old rules.
- **Serving while stopping.** Three tests of the cache's wait went with that wait. `stops.rs` plays such faults, and demands every sale
  after a restart, but no service before it.
- **Orders beside a silent server** now name it. Tests of "most files have the group" became tests that every silent server is named.
  The old refusals only propped up the guess of rows 2 and 3, and the new tests assert what they were for: a later `force` cannot take the keys.
  The two assertions that `overlaps.rs` dropped said that a `force` is *allowed* beside a silent server.
  Their error no longer says which group might hold the keys.
- **Readiness.** Two tests in `rolling_restart.rs` had a blank server ready beside a silent group, which is row 6. Their setup changed, and their assertions did not.
- **`full_disks` in `check/`.** A move that adds servers must now wait for room. Its test of late notes uses a move that removes one.
- **The simulator's operator** erases an old copy before it forces, and an absent server's files afterwards. Both are stated assumptions.

Two stories restart with `LostSave`, which keeps their old situation. `assert_a_narrow_path_costs_nobody_a_place` has its two assertions
swapped. That matters only to its known issue, whose evictions leave 296 views of 300.

## What is still loose

- The simulator takes a node's word that it has resumed. A node that resumed from a spent file would pass `majority`, so that rule
  rests on its stories and planted mistakes.
- The lab's timeline has no disks, so it would count a stopped server whose disk was emptied. `check/` would count one whose file was damaged.

## The audit and the runner

The outside audit counts a majority by members' names. `check/` overrules it for resumed members alone. `tests/lab.sh` and the six audited
scenarios call it too, but stop no server, so it cannot fail them falsely. It would fail an audited scenario that stopped a majority.

The lane runner runs all that the old script did. On a mock tree it exited with 1 for a failing build, test binary, doc test, lint and
last part of a script, and for a script that was killed or could not be run. The five parts of `tests/check.sh` cover each fleet once.
Their seeds were already random, and each fleet already mixed in its own name.

## A second reading

Another model read this review's own changes, the oracle's handling of a failed save, and the reworded promises. It ran nothing.

- The oracle's change is as strict.
- Two stories of a stopped founder had come to allow 5 s for their `force`, where they had allowed 1. They allow 1 again.
- `power_loss_after_reload` no longer replaces the whole roster in one edit. That stays open.
- Promise 6 gives a rejoining server half a budget more, where the design gave a quarter. [A quarter is too little for its tail](2027-01-08-a-learner-keeps-its-state.md).
- The cache's promise about expiry is stronger than it was, and short of the design: a lone server and a frozen machine can still end a hold early.

# A second review of the changed tests

The data path, the detector, the joins' pacing, `owners` and the cache's request path were rewritten, and groups were made durable.
This compares the tests, judges, limits and promises of a998bdcd with those of edd00e66.
A test may go only if it asserted a deleted mechanism, and what it protected has a test as strict.

**These verdicts are model-labelled.** The model wrote none of the changes. It read them, and built and ran nothing, so no edit below has been tried.
Rust tests were matched by name across the two commits. These were judged by name alone: the deleted unit tests of `spread/`, `link/guests.rs`, the donor, naps,
and the cache's queue, contact and load. The planted mistakes' patches and the on-sale's new buyers were not read.

## Weaker or lost, worst first

| | change | verdict | what would restore it |
| --- | --- | --- | --- |
| 1 | `Fleet::configure` in the cache's tests adds `durable = false` unless the text has the word "durable" | Weaker. Each test is as strict as it was, but only about 11 of 200 run the default that users get | Make durable the harness's default, and opt out only where a crash must lose a state. At least have `at_each_stage` run both |
| 2 | `a_storm_gets_timely_answers_and_what_is_refused_never_starts` | Half lost. That a refusal has no effect is still tested. That a storm gets timely answers is not: `tests/cache-fleet.sh` prints the share and does not judge it. Shedding is also now off by default | Port it to the router's tests with a deadline: 5,000 commands a second, and over 600 of a possible 1,280 answered within a second |
| 3 | `an_overloaded_fleet_refuses_no_modest_connection` | Weaker. It ran for 60 s, and runs for 20 now that it must pass. Its deadline of 1 ms is fair. Its old comment said that making such connections wait kept 600 servers from recovering, and the known issues now record a collapse in one run of three | `GENEROUS` for `GENEROUS / 3` |
| 4 | `a_donor_does_not_slow_down_for_a_learner_that_carries_little_of_the_traffic` | Weaker. It allowed no slowing for a path of about 4 MB/s under 23. `senders_keep_their_rate_beside_a_joiner_whose_path_carries_next_to_nothing` has 0.3 under 20, and allows a tenth. A path of a few MB/s now holds the group to that | Keep the old story as a `known_issue_`. Call `a_server_rejoins_over_a_path_that_carries_little...` a trade |
| 5 | The known issue of a stuck or slow learner on a long path is gone | Cured for a stuck one, in the same scene. One that only just keeps up has moved to "not promised". The new story of slow applications has no distance | Put the slow half back, and run `...whose_application_could_never_keep_up` at 40 ms too. Rename `a_stuck_learner_slows_the_senders...`, which asserts the opposite |
| 6 | `resumed` in `check/judge/views.py` | Weaker for groups in memory. It wanted a SIGTERM and a `left`. It now believes any `*.saved`, so a file that the product failed to spend lets a killed member count. The doctored cases of a kill and of no `left` went. It is stricter on slack and on damage | Unless `history.group.durable`, also require the old `has_saved`. Restore `drop("b.1", 6.1)` and `change("faults", 5.1, do="kill")` |
| 7 | `known_issue_a_command_of_many_keys_waits_for_no_stuck_group` and its entry | Lost. By reading, it is cured, but it did not become an ordinary test | Have the bystander of `large_writes_for_a_stuck_group...` send an `MGET` of 800 keys |
| 8 | `a_modest_client_does_not_wait_for_all_of_anothers_backlog`, and the two tests of batches' sizes | Lost. `lane.rs` still takes turns and resizes batches | Port the three to the router's tests |
| 9 | `a_stalled_group_takes_only_so_many_questions_and_holds_up_no_other` | Lost, and its limit went from 32 to 64 MiB | Port it, against `IN_HAND_BYTES` |
| 10 | `a_slow_bulk_load_is_refused_unless_it_is_the_operators` and `a_client_that_is_slow_to_read_is_not_refused` | Lost. The operator's exemption is still promised. `a_server_that_hardly_runs_refuses_nothing...` sets no deadline, so it can no longer see `BUSY` | Add an operator and a slow reader to `a_backlog_is_refused_only_beyond...`, and a deadline to the third |
| 11 | `a_group_that_a_reload_has_just_taken_away...`, `a_lookup_follows_no_more_referrals...`, `the_acknowledgements_of_the_largest_view_go_in_frames_that_can_be_read`, `no_decision_of_a_correct_owner_takes_its_partition_beyond_the_limit` | Lost, though `Stay::join`, `MOST_REFERRALS`, `MAX_HEAD_BYTES` and the halt for overfilling remain | Port each |
| 12 | `a_loaded_state_halts_for_a_new_loss...` | Weaker. Of five cases it keeps two, and none with `NothingLost` or a state that was halted | Restore the table, and the check of the era |
| 13 | Stories of hubs and rows | Weaker in five places. The 12 ms bound under heavy traffic is gone. A commit past a stuck root has 8 ms for 5, and need not become stable. A cut relay has 30 ms with one sender, for 20 with all. The view that is slow all over lost its five pauses, and its first 5 s are not judged. A lone sender rests 100 ms for 40, though with a tighter bound | Restore each figure, or record what the new path costs |
| 14 | `recovery.rs`, for durable groups | Weaker than for others. With a lone founder in any open view it heals the whole roster and lets the operator act. An old log never counts. So promise 5 is not checked there for a bare majority | Heal only a majority of the roster for a lone founder. Leave an old log out only if it is stale |
| 15 | `known_issue_a_flush_waits_for_a_member_on_another_continent...` | It gained 300 ms beside 250, and its entry claims a better range. No passing test holds that | Make 250 ms an ordinary test |
| 16 | The two storms of strangers gained `clients: 4` | The limit of 256 strangers rose to as many as 2,048, and the tests were changed to match. It is documented | Remove `.max(self.places.available_permits())`, or add a storm with the default number of places |
| 17 | `a_throttled_majority_finds_a_member_silent...` and `a_member_that_passes_no_data_is_dropped_within...` in `timing.rs` | Their terms were deleted, and no new sums replace them. Stories still hold the five seconds | Write the sums for the new detector |

## Promises that narrowed

- Promise 5 now holds within a stated range, up to round trips of 500 ms, and restarted members need more than a bare majority. The known issues beyond that range are still listed, and are not called fixed.
- Beside an old disk, a durable group may have no empty or damaged one. Any number could be empty. `world/backups.rs` and `world/stops.rs` leave out just that.
- A durable group asks eight servers, for 750 ms, whether its keys were given away. One in memory waits for the whole fleet. The cache is durable by default, so both of these narrow its default.
- The cache's promise 4 excepts scripts and transactions, which are new. A join may slow or stop the senders.

## As strict

- **Survivors.** The four stories of turns keep their scenes, and one demands both survivors for either. Three others only arrange what the dice used to give.
- **`a_learner_is_admitted_only_if_every_reporter...`.** Who is admitted is asserted as before. The base changed by design, and `a_joiner_keeps_what_another_joiner_lacks` holds the case that still needs the old one.
- **Cured known issues** of black holes, distant members, large packets, a starved majority's seed and the smallest budget: same scenes, limits and seeds.
- **Detection.** Patience must now end after 10 s, not 600. Three stories of deleted behaviour assert its opposite in the same scene.
- **The other stories of hubs, rows and sources** are in `detours.rs` and `waves.rs` with their bounds, or asserted only calls, withdrawals and alarms.
- **`surge.rs`** adds four disk delays, for durable groups alone. **`oracle/epochs.rs`** excuses a lone durable founder only if no barrier passed, and still checks what was committed or stable.
  The draw of a layout keeps its throws, but a third of the seeds now allow a quick return.
- **`large_writes_for_a_stuck_group...`** still fills the shared memory. The other changes to the cache's tests follow the single owner and Redis's wording.
- The tests of several owners racing for room went with those owners. The tests of `owners` moved with their assertions.
- **`heavy-traffic`** keeps the thresholds of `over-rows`, but has no full run yet. The security scripts follow the new formats. No existing scenario in `bench/scenarios` changed.

## What was restored

These were run, and the product was not changed. Where it misses an original figure, the looser test stays, and the original is an expected failure.

| | passes | expected failure |
| --- | --- | --- |
| 3 | The modest connection, for 60 s | |
| 4 | | The donor's story, with its figures. The donor slows down |
| 5 | Slow learners, at 1 to 40 ms an event, in the old scene and with its limit on the eighth second. The stuck learner's story is renamed | `...could_never_keep_up` at 40 ms. Over all 8 s, senders get 0.73, 0.72 and 0.92 of their rate at its three paces, against 0.95 |
| 11 | `no_decision_of_a_correct_owner...`, for the single owner | |
| 12 | All five cases, and the era, as `a_loaded_state_keeps_its_halt_and_its_era...` | |
| 13 | A send past a stuck root becomes stable. A cut relay has 20 ms with all sending. A lone sender rests for 40 ms. The view that is slow all over has its five pauses | Under 12 ms after heavy traffic: it takes exactly 12. A commit in 5 ms past a stuck root. No more repairs once a cut relay has been passed: there are five waits in 20 ms. No root blamed in the slow view's first 5 s: there are seven turns |

The last two are the nearest equivalents, since the originals counted alarms and calls, which are gone.
The slow view's story passes with its original lone sender, but that is its own root and cannot turn, so the test has three.

## The rest

| | outcome |
| --- | --- |
| 1 | Restored. The cache's tests are [durable unless they say otherwise](2027-01-08-flaky-tests.md#the-caches-tests-on-durable-groups) |
| 2 | Ported to the router's `tests/limits`, with its rates, its 600 timely answers and its 20 s. It sets a deadline of 500 ms, since there is none by default. The one command in a thousand that could not be refused is gone with that kind of command |
| 6 | Restored with [the planted mistakes](2027-01-08-five-mistakes-uncaught.md) |
| 7 | Restored. The bystander sends an `MGET` of 800 keys |
| 8 | All three ported. One is looser by one place: the modest client's second reply is the ninth, and was the eighth, because the first turn of all is a share of a whole batch |
| 9 | Ported, at 64 MiB |
| 10 | The operator's test is ported to the router, and the server that hardly runs has a deadline of 1 ms. The slow reader runs against a real server, with 40 MB of replies left unread beyond its deadline. It has 10,000 commands, where the old one had 600,000 small ones |
| 11 | The other three are ported. Acknowledgements are no longer split over frames, so that test shows that the largest fit for 32 members, where a relay answers for twelve |
| 14 | Half restored. Beside a lone founder only a majority of the roster is healed, unless files have been edited. An old log is still left out: the simulator rolls a log back only to a copy that differs, so each may be stale |
| 15 | Not possible as it stands. At 250 ms one way the distant member is still dropped, so the expected failure is unchanged |
| 16 | A storm of 3,000 strangers against the default limits, from one address and from one IPv6 host |
| 17 | Both sums are written for the new detector |

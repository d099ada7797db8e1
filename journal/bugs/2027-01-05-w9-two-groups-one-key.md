# W9: `init` and `force` could give two cache groups the same keys

**How it showed.** In each of the review's three reproductions, 40 of 40 seats were sold in both groups, and `status` could say that all was well.

**Causes and fixes.**

1. `force` had the file's share judged, but started the group with the share in a retired server's note. The census now carries each plan's configuration, and that is what is judged.
2. Two `init`s with different files looked only at groups that had started. A server now also refuses a new share that overlaps an unstarted group of its own file. Each command asks the other's servers, so at least one is refused.
   A server that stops answering between the survey and that question counts as silent, and the rest judge again.
3. `init` went on although servers were silent, and they were running a group that the files had dropped. The cache now refuses `init` unless every server in any answering file answers, or is named by `--absent`.

`status` and the page now ask one server whether running groups overlap (`POST /conflicts`, `Application::conflicts`). Such groups are `contested`, and `status` exits with 3.

**Tests.** `crates/viewsync-cache/tests/cache/overlaps.rs` has one for each cause, and one for `status`.

**Cost.** A cache's `init` needs `--absent` for every server that is down, and a stale file that gives the keys to another unstarted group blocks it until it is corrected. A survey makes one more request.
`status --json` has a new state, the census has three new fields, and `start_vetoes` takes the order.

**What was left.** The third rule was at first not applied to `force`. The reviewer below closed that for groups that nobody remembers, and the next section narrows it for the rest.

## The `force` of a remembered group

**How it showed.** g's server was down while g was given up, and h was started with its keys. Later h's server was silent, g's was back with its old file, and `force g` went ahead. Both could sell.

**Fix.** The fleet's files are its memory of which group has which keys, so two orders must consult at least one file in common.

- An order gives a cache group keys only if more than half of the fleet's servers answer with a file that has the group, or else every server that answers does (`too_few_files`).
- Unless nothing is lost, `force` goes without `--absent` only while more than half of the servers answer (`Plan::unheard`). The fleet is all that the operator's file, or that of any server that answers, lists. Each server then refuses by its own file, as before.
- `force` also needs an answer from every server that *any* answering file puts on the group's roster, or its name. This and the last rule are the commands' own, since they also narrow [a second primary of W7](2027-01-05-w7-second-primary-without-an-order.md).

`status` prints the whole command.

**Tests.** `force_of_a_remembered_group_is_refused_while_a_successor_in_no_answering_file_is_silent`, which was the expected failure, with the same steps, and `a_group_is_given_keys_only_once_most_files_have_it`.
`force_waits_for_a_silent_server_that_only_an_outsiders_file_puts_in_the_group` runs the commands.

**Cost.** While half of the fleet or more is silent, `force` must name all of it. A new cache group waits until most files have been reloaded, which the manual already asked for.
`/status` has `layout_digest`, `GET /layout` is new, and a dry run has one more field. A survey asks for a layout only where the digest differs, and only while a group is not running.

**What that left**, which has [since been narrowed](#files-that-are-put-back-and-most-of-the-fleet-absent). The successor is in no answering file although most servers answer. That takes most of the fleet's files to be put back, or the successor to have been started with half of the fleet named absent or deleted, which then returns with the old file.
`known_issue_force_overlooks_a_silent_successor_that_most_files_lack` is the expected failure. The answers are exactly those of an ordinary reboot while one unrelated server is silent.

**The attempt that was not kept.** So the only rule that closes the rest has every `force` name every silent server of the fleet, unless nothing is lost. That was built, and passed both of the expected failures of the time.
But it refuses the ordinary reboot too. The promise check demands that a bare `force` works beside a paused outsider (`outsider-sleeps`), and the earlier findings `stranger_blocks` and `wrong_roster` could no longer be played.
It was not complete either, since a successor on servers that no answering file lists leaves nobody to name.
To take a refused connection for a stopped server would not help with a paused one, and a firewall that resets connections looks the same.

**Tests that changed.** Each gave a bare `force` while half of its small fleet or more was silent. Each now names those servers, and demands what it did before.

- The end of `force_of_a_group_that_nobody_remembers_needs_every_server_to_answer_or_be_named`, which now also demands that the bare order is refused, and `a_stale_file_that_names_a_dead_server_is_named_and_correcting_it_ends_the_wait`.
- `a_retired_server_with_the_state_of_an_earlier_life_is_no_second_primary` names its paused server for the other reason: two outsiders' files still put that on the roster.
- The simulator's `force` names crashed servers as absent, and applies the rule to paused ones. Four stories in `leftovers.rs`, and `the_simulator_excuses_a_sleeper_beside_restored_servers_and_not_beside_wiped_ones`, force past a paused server on purpose, and now name it.
  The seeded runs' operator names the paused servers that it already had to find idle, so it gives the same orders as before.
- The outside check passes on the `--absent` that `status` prints, and its mistaken `force` names the rest of the fleet, from which it is cut off.

## Files that are put back, and most of the fleet absent

Those were the two ways for a successor to be in no answering file. Both are now closed.

- **A file that is put back.** Each server keeps, in `known-groups.json`, the last description of every group that was in any of its files, if the group is its own rival (`past_files.rs`). Its status gives those that its present file lacks.
  A `force` is refused if one of them had some of its keys, until that group's roster has answered or is named by `--absent`, even if no file lists those servers any more. `status` prints the names.
- **Most of the fleet absent.** No order gives a cache group keys while more servers are absent than answer, not counting those that `--gone` names. A later bare `force` hears more than half of the same fleet, and so at least one server that had the file.
- `force` now lists every silent server before it asks, and says that the order is the operator's word that they run neither the group nor another with its data.

**Tests.** `force_waits_for_a_silent_successor_although_every_file_has_been_put_back`, `no_group_is_given_keys_while_most_of_the_fleet_is_absent` and `force_says_that_it_vouches_for_a_silent_server_that_it_does_not_wait_for`.
`force_does_not_wait_for_a_silent_group_of_an_earlier_file_that_had_other_keys` holds the limit of the first rule.

**Cost.** A cache server writes one more file, whenever a group in its file is new or has changed. It does not wait for that, so a crash within the write can lose the last change. Files have no order, so the rule cuts both ways: the `force` of a
successor must also name its predecessor's silent servers, for as long as any server has that list. While most of a fleet is down, a new cache group, or one that nobody remembers, waits until some are back or have been deleted from the file.
`/status` has `former_groups` and `apps_digest`, and the census and the dry run have a field more.

**Tests that changed.** Two ended by allowing an `init` with two servers of three absent, which is the second way above. `a_group_is_given_keys_only_once_most_files_have_it` now demands that refusal.
`init_needs_every_server_of_any_file_to_answer_or_be_named` starts one of the two, and still demands that the order is refused until the other is named, and allowed once it is.

### Why the rest cannot be closed

Two expected failures remain: this bug's, and [W7's](2027-01-05-w7-second-primary-without-an-order.md) `force` of a roster that missed a move. Let A be g's roster, which is most of the fleet, and x the rest of it.

| | run 1 | run 2 |
| --- | --- | --- |
| at t | all of A lose power | the disks and files of A are copied |
| then | nothing | g moves to x, or is removed and h is started on x with its keys |
| at T | x is paused, and A start | x is paused, and A start from the copies |
| then | `force g`, with the file of time t | the same |

From T on, the servers of A have the same disks, files and clocks in both runs, and x says nothing in either. The command has the same file and arguments. So it does the same in both, whatever the servers had written down before t, since that is in the copies too.
Run 2 must be refused, so run 1 would be. But run 1 is an ordinary recovery beside a paused outsider. The promise check plays that as `outsider-sleeps`, where twelve servers of fourteen can be rebooted while the other two are paused. It takes only the verb and `--gone` from what `status` prints, and counts a refusal as a broken O2.
O2 itself says only that the printed command works, so a rule that named every silent server would keep its words and fail its check. In run 2 the operator has used a file that is not the newest, and the newest is refused.

This bug's expected failure has no restore. It gives h's plan straight to its founder while two servers of three are down, which the commands now refuse, and so arrives at the state of run 2.

The same holds, with no restore, if the successor starts on servers that were added while every server of the old file was down and named absent. Those come back knowing of nobody to miss, and only the newest file tells of the successor.

**Why no list of earlier rosters.** The same list could hold every roster that a file has given g, which would close W7's case where an onlooker's file alone was put back. It was not built.
An edit that names x and is taken back before it takes effect leaves the same list, and so does a move there and back. Every later `force` would then have to name any silent server that had ever been proposed, and the promise check, which edits rosters at random before that scene, would fail.
Files alone cannot cause that case: the old roster must also have lost its notes of the move, or have come back after being called gone.

## `status` foresees a refusal

`status` printed a `force` that the application would refuse: for too few files, but also for keys that a running group holds, or that another file gives to a rival. It now makes the dry run that `force` would, and prints the reason in place of the command.
Servers with the same layout and `app` tables give the same verdict, so it asks one of each kind, and not the whole fleet. Groups that are remembered are judged in one request, and the rest in another.

**Tests.** `status_offers_no_force_that_too_few_files_allow` was the expected failure, and has the same steps. `status_gives_the_reason_in_place_of_a_force_that_any_file_would_refuse` has files that differ only in a prefix, and `status_offers_no_force_onto_the_keys_of_a_running_group` has the other kind of refusal.

Real fleets of 3, 4 and 6 caches were then given mixed files, crashes and empty disks at random. `status` withheld 44 commands, and each was refused when it was given all the same. It printed 201, of which 199 worked.
One was refused for a caller that had been turned away. In the other the founder's file lacked a participant, so the order timed out. `status` now says that too, and `status_offers_no_force_whose_founder_has_no_address_for_a_participant` plays it.

**Cost.** While a group could be forced, a survey makes one or two more requests for each different file.

## Tests that changed

- The cache tests' `start_veto` names the servers that the test has stopped as absent. No expectation changed.
- The outside check starts a cache with one server late. Its last `init` must now be refused without `--absent`, and succeed with it.
- The review's reproduction of the first cause runs `init` while a retired server is switched off, which the third rule now refuses. With `--absent` added to that one step it shows the bug before this fix, and not after.
  `force_is_judged_by_the_share_that_its_plan_takes_from_a_retired_servers_note` plays the same case.

## Attempts to break it

An independent reviewer read the fix, and reran the review's three reproductions. Two no longer show the bug, and the third is discussed last.

**A `force` of a group that nobody remembers overlapped a silent group that no file described.** This was the expected failure, and real processes showed it too. The third rule now holds for any order that gives a group keys which its servers do not remember it having.
`force` takes `--absent` for those servers, since they need not be gone for good. `status` asks one server whether their silence is what stands in the way, and if so prints the command with them.
The test is `force_of_a_group_that_nobody_remembers_needs_every_server_to_answer_or_be_named`.

**A `force` of a remembered group overlapped a silent group that the file did describe.** A server that was down while g was given up still remembers it, and remembered keys were never doubted. The fix for O2 had removed the check of the file that covered this.
Such a `force` is now refused if the operator's file gives some of its keys to a silent group. `force_of_a_remembered_group_is_refused_if_the_file_gives_its_keys_to_a_silent_one` failed before that.
What that left is discussed under the second review.

**Cost.** `force` has a new flag, the census a new field, and a survey makes two more requests while a server is silent and a group is not remembered.
Three cases of the earlier findings on recovery give a bare order while servers are silent, and so no longer hold as written: `routine/9` (`init`), and `rack_lost` and `false_split` (`force`).
In each, the servers that answer see just what they see when a silent server runs a group that the files have dropped. That a silent server is on the roster of an unrelated group does not show that it runs no other. So no rule can allow these and refuse that.
With `--absent` added, as `status` prints it, `rack_lost` and `false_split` were run and hold. The project's own tests of the three are `a_new_group_starts_and_serves_while_an_unrelated_one_is_down`,
`a_group_whose_whole_roster_is_lost_is_forced_onto_others_as_status_says_and_sells` and, for the sidecar, `a_retired_server_with_the_state_of_an_earlier_life_is_no_second_primary`.

**The reproduction that can no longer be played.** Its `init h` is refused while d is off. That is right: no server that answers can tell d from one that runs a dropped group, and `init_needs_every_server_of_any_file_to_answer_or_be_named` holds the refusal.
With `--absent d` added, the reviewer saw 40 seats sold twice at 20d61ca, and the `force` refused now. The project's replacement demands that refusal and its reason, which is stricter than the script's check that nothing was sold twice.
It fails when the plan's share is left out of the judgement. It calls the function that `force` calls, and not the command itself.

### A second review

**Broken and fixed: only the operator's file protected a silent group from the `force` of a remembered one.** The documents said that the file of any server that answers does. An operator at the stale server has its stale file, so this was the likelier case.
Each server now also goes by its own file. `force_of_a_remembered_group_is_refused_if_a_servers_file_gives_its_keys_to_a_silent_one` failed before that, and also shows that a silent group with other keys is not waited for.
Where every file is the same, nothing more is refused.

**Open at that time, and since [narrowed](#the-force-of-a-remembered-group).** If neither the operator's file nor that of any server that answers has the newer group, and all of its servers are silent, the `force` goes ahead. Both groups can then sell once the older is resumed, until `status` calls them `contested`.
The answers are then exactly those of an ordinary recovery while an unrelated server is down, so no rule can refuse the one and allow the other. Refusing both would make every `force` of a cache group name every silent server of the fleet,
which an operator in a hurry would copy from `status` without being able to check it.

**The earlier findings that give a bare order.** There is a fourth, `retired_holds`. The refusal is right: in each the order gives a group keys that no answering server knows it to have, while servers are silent, and that is the third cause above. It costs one flag, and the refusal names the servers.
Copies of all four with `--absent` added to the one command were run against real servers, and hold. The project's tests were compared with them:

| Finding | Test | Verdict |
|---|---|---|
| `routine/9` | `a_new_group_starts_and_serves_while_an_unrelated_one_is_down` | As strict: with the dead servers absent, the group must start and sell. |
| `rack_lost` | `a_group_whose_rack_is_lost_is_forced_onto_servers_that_ran_all_along_and_sells` | Added. The earlier test restarted its one new server, where the finding reloads three that were running. |
| `false_split` | `a_retired_server_that_sleeps_through_a_force_is_no_second_primary` | Added. The earlier test was of the sidecar, which never needs `--absent`. |
| `retired_holds` | `a_retired_server_that_was_off_through_a_force_forwards_to_the_new_group` | Added. It allows the finding's 8 s from the restart, and demands the right answer too. |

The new tests demand the command that `status` prints, that the bare order is refused, and that all forty seats then sell. They call the functions that `force` calls, and not the command itself.

### A third review

Another independent reviewer attacked the rules on the fleet's files.

**Broken and fixed: new servers counted as the memory of the old ones.** In a fleet that had grown from three servers to seven, the four new files were a majority, and `init` went ahead although no old file had the group.
A later `force` with the old file would ask only the three, and find that most had answered. Now more than half of the servers of each file that lacks the group must have it too.
`servers_that_the_old_files_lack_do_not_count_as_their_memory_of_a_new_group` failed before that. A dry run has one more field, and a fleet that grows may have to reload a few more old servers first.

**Broken and fixed: `status` printed a `force` that was refused.** Real fleets of 1, 2, 3 and 6 servers were given mixed files, crashes and empty disks at random, with caches or with sidecars that had no data directory. Of 60 commands that `status` printed, 58 worked.
The other two lacked an `--absent`, which the refusal named. In one the operator's file lacked a server, and in the other the group. `status` now allows for both, and `status_names_the_absent_although_the_operators_file_lacks_them_or_the_group` plays them, and failed before.
Where `status` printed no command, either no server of the roster answered, or it named a file to correct or a server to stop.

**Left open at that time.** After those fixes, and with data directories, 62 of 64 commands worked. Two were refused because too few files had the group, which `status` does not foresee. The refusal says where to copy the file.
That has [since been fixed](#status-foresees-a-refusal).

**The promise check** drops `--absent` from what `status` prints. Five minutes of nothing but edits, mixed files and forces against sidecars gave it 19 remedies, and all worked.
By reading, it would fail if a scrapped server were named only by an outsider's stale file. That is just what a roster that has been moved to looks like, so the rule was not narrowed.

**The changed tests** in the cache, the commands and the outside check were read, as was the simulator's operator. Each adds `--absent` and keeps its assertions, so they are as strict. The simulator's `force` now counts every crashed server as named, so only paused ones try the rule there.

### A fourth review

Another independent reviewer attacked the list of earlier files, and the dry run that `status` makes.

**Broken and fixed: three more ways for a `force` to overlook a silent successor.** In each, a server that answered had had a file with the successor, and the `force` was allowed. Each test failed before.

| How | Fix | Test |
|---|---|---|
| Files were put back one edit at a time, and the last to have the successor put it on other servers. | The list keeps every server that was ever on a group's roster. | `force_waits_for_a_silent_successor_that_an_earlier_file_put_on_other_servers` |
| The old file used the successor's name for other keys. | The list keeps every `app` table of a name, and gives those that have none of its present keys. | `force_waits_for_a_silent_successor_whose_name_an_earlier_file_gave_to_other_keys` |
| A server's present file had the successor, on a roster that it had left. | If a file gives some of the keys to another group, every silent server must be named. | `force_waits_for_any_silent_server_if_a_file_gives_its_keys_to_another_group` |

**Fixed: `status` did not foresee a refusal that rested on another stopped group's silent servers.** A `force` is for one group, so those of one dry run no longer vouch for each other. `status_offers_no_force_that_the_silent_servers_of_another_stopped_group_rule_out` failed before.

**Cost.** `known-groups.json` and `former_groups` have a list for each name. While a server is silent and a group is stopped, a survey makes one or two more requests for each different file.

**A test that changed.** The second half of `force_of_a_remembered_group_is_refused_if_a_servers_file_gives_its_keys_to_a_silent_one` gave h other keys in a server's file, and demanded that g could be forced. But h was running with g's keys, and that server had had the file that said so: it demanded the second fault above.
The server's list is now deleted first. The assertions are the same.

**The `force` that met a turned-away caller** was replayed with real processes. The command before it had started another group, whose member then began to call a server whose file lacked it. `status` printed the `force` at once after that command, and no longer did 260 ms later.
So the fleet changed between the advice and the order, and the refusal was right. The second look is there for just that, and nothing was changed.

**The changed tests** of the last fix. `a_group_is_given_keys_only_once_most_files_have_it` demands a refusal where it allowed an order, and still has an order that is allowed. `init_needs_every_server_of_any_file_to_answer_or_be_named` keeps its refusals, and still has an order allowed by naming a server that the operator's file lacks. Both are as strict.

**The proof** under "Why the rest cannot be closed" holds in that no rule can tell its two runs apart. It does not show that no fix is possible: refusing both is safe, and costs one more flag. What rules that out is the promise check, which demands that a bare `force` works there. So what is left is a choice of availability.

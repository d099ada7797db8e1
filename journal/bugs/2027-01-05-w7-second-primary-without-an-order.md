# W7: servers that a group had left formed a second primary by themselves

**How it showed.** In five reproductions of the review, sends were stable on two sides at once, with no link down: servers that a true `force` had called gone came back with their disks;
servers confirmed a `force` onto others without their applications; two disks were full during a move; a server that missed a move met two rebuilt ones; a whole old roster was restored from images.

**The cause.** `roster_is_remembered_well` let an epoch begin with no order on one view in memory, or on a majority of notes. Neither shows that the last known view was the last.

**The fix.** Without an order it takes the half proof, or else both of these (`roster_has_not_been_left` in `rules.rs`):

- a legible note at *every* server of the roster, since an acceptor can crash before it hears a decision, and so a move may be in one note only;
- a founder with its state in memory, since a `force` elsewhere needs these servers stopped.

A fleet in which every participant that has joined sets `auto_init` needs neither. Otherwise the cause is `FewNotes` or the new `NoSurvivor`, and `status` prints `viewsync force GROUP`.

**Tests.** The stories in `crates/viewsync-sim/tests/stories/evidence.rs`, and `without_an_order_it_takes_a_survivor_and_a_legible_note_at_every_server`. Planted mistakes 50 and 79 each take one half of the rule away.
`spec/reconfiguration.pml` has both halves. With them it holds with no assumption when disks are emptied (`DISKS=emptied`), and after a true `force` (`LAST_UNORDERED=1`), and it fails without either.
The simulator now excuses only a survivor beside a roster of legible notes, one of which was restored from before the move. That was 1 of 30,000 fresh seeds, where it had been about 1 in 1,000. None failed.

**The cost.** These recoveries now wait for `viewsync force GROUP`, with no `--gone`. The format and the wire protocol are unchanged.

| recovery | before | now |
| --- | --- | --- |
| Every server of a group restarts, gracefully or not, with its disk | by itself | `force` |
| A group of one restarts | by itself | `force` |
| Every application of a group restarts, while its sidecars stay up | by itself | `force` |
| A majority is lost, and a server of the roster has an empty disk, an illegible note or no data directory, or was never a member | by itself, beside a survivor | `force`, which keeps the survivor's state |
| One side of a split is discarded by deleting its notes | by itself | `force`, if that side is on the roster |
| A majority restarts with its disks, beside a survivor | by itself | by itself |
| Half of the last view survives | by itself | by itself |
| Any of these, if every file sets `auto_init` | by itself | by itself, once every server of the fleet answers |

**Two more ways, one since closed and one narrowed.** No rule on what the old servers hold can tell them from a rebooted group. But in both of these somebody can ask the rest of the fleet.

- *A restored roster under `auto_init`.* A legible note used to skip the roll call. Now the setting stands in for `force` only after a roll call, as it does for `init`. A server off the roster objects unless it has noted the roster in the asker's own note or file.
  A roll from before the group last ran does not count. The same roll keeps a remembered cache group from starting by itself on keys that another has been given.
  The tests are the story `a_restored_roster_founds_nothing_under_auto_init`, which was the expected failure, and the last two in `crates/viewsync/tests/sockets/auto_init.rs`. The simulator now plays the roll call, in one step.
  The cost: under `auto_init` a rebooted group waits for `force` while any server of the file is down, or has the note of another roster. Each such server also looks at its groups twice a second.
- *A `force` that is given to servers which missed a move.* It must now account for every server that any answering file puts in the group, and for all the silent unless most of the fleet answers: see [W9](2027-01-05-w9-two-groups-one-key.md#the-force-of-a-remembered-group).
  The story is `a_force_founds_nothing_while_a_roster_that_every_answer_has_forgotten_is_paused`, which was the expected failure. `a_force_founds_nothing_while_any_answering_file_puts_the_group_on_a_paused_server` has the outsider's file.
  It is still possible if most servers answer, and all of them have files from before the move: `known_issue_a_force_founds_nothing_though_most_files_are_from_before_a_move`.
  In a second run the group never moved, its servers were rebooted from those same disks, and the paused servers are idle. Every answer is the same in both, and the promise check demands that a bare `force` works in the second. [W9](2027-01-05-w9-two-groups-one-key.md#why-the-rest-cannot-be-closed) has the proof.

**What is left.** A survivor that missed a move, beside peers that were all restored from before it. `known_issue_a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing` is the expected failure.
No rule closes it that also lets a restarted majority recover by itself while unrelated servers are silent. Take a view of s, b and c, and servers x, y and z that none of their files puts on the roster. At time t, s is cut off.

| | run 1 | run 2 |
| --- | --- | --- |
| at t | b and c lose power | the disks and files of b and c are copied |
| then | nothing | b and c drop s, and the group moves to x, y and z |
| at T | b and c start, and s is reconnected | b and c start from the copies, and s is reconnected |
| from t on | x, y and z are out of reach of s, and from T of b and c | the same |

At T, s has the same memory in both runs, and has heard the same since t, which is nothing. b and c have the same disks and files, new incarnations, and the same clocks. So the three do the same in both.
Run 1 must form anew, and run 2 must not. That covers every idea that was tried on paper:

- A counter or an incarnation in the note is in the copy too.
- In neither run does s hear the old incarnations end. To demand that it had would send every loss of power to the operator, and a reset from a firewall would still pass for it.
- To wait for the whole fleet, as `auto_init` now does, is sound. But one dead server of 600 would then stop every such recovery, which is promised within five seconds.
- To ask the whole fleet, and go on after a timeout, leaves these two runs as they are. It would also let any server of the fleet hold up any recovery (S4).

## Tests that changed

- With the roll call, three of the cache's tests that reboot a group under `auto_init` while an outsider is silent give the `force` that `status` prints: `a_group_that_has_served_needs_no_other_group_to_serve_again`, `an_outsider_that_was_idle_through_the_loss_resumes_the_group_at_the_first_try` and `wake_two_epochs_later`. They then demand what they did.
- These now have an operator. Each first sees that the group asks for a `force` that names nobody, and then demands what it did before, within the same time of the order.
  - Stories: `with_a_forgotten_epoch` (three stories), `one_wrong_file_makes_no_primary_and_is_named_until_it_is_corrected`, `a_joiner_that_drops_the_group_as_it_is_admitted_can_still_join_when_it_is_waited_for`.
  - Commands: `two_primaries_stop_and_say_so_until_one_side_is_discarded`, `a_stale_file_that_names_a_dead_server_is_named_and_correcting_it_ends_the_wait`, `a_running_server_that_has_lost_the_group_is_not_waited_for`.
  - The cache: `restarting_each_server_with_such_a_file_moves_no_key_even_on_empty_disks`.
  - Sockets: `a_group_that_was_started_again_by_mistake_stops_when_it_meets_the_old_state`, where the rules must let that order through. Also `tests/cache-refill.sh`, which now runs `init` and `force`.
- The seeded runs' operator also gives `force` for `NoSurvivor`, and for `FewNotes` if any note is missing. It checks both against the simulator's own records. The five seconds still run from the healing, not from the order.
  Orders are no longer excused, so it gives none while a server of the last roster is paused with its state, as it already gave none while a member was. It would have had to call such a server gone, had any answer named it. Seed 7500680 showed that.
- `a_sleeper_and_two_wiped_servers_make_a_second_primary_only_if_no_file_names_the_new_roster` expected the bug. The stories in `evidence.rs` replace it.
- `a_founder_asks_for_a_force_although_retired_servers_that_it_does_not_ask_know_better` has another opening, since its old one now needs `force` by anybody's count. Its assertions are the same.
- `a_few_notes_take_a_force_unless_a_view_is_left_or_the_group_starts_by_itself` stated the old rule, and is replaced. Eight tests of other rules in `recovery/tests.rs`, and one in `overview/tests.rs`, planned from rebooted servers. Their servers now set `auto_init`.
- Nine Spin searches that must find a violation now set `AUTO_INIT=1`. At their sizes the new rule alone prevents the violation, or another comes first.
- Planted mistake 29, which ignores the servers that files name, now does harm only beside restored disks. A story catches it, where seeds did. Mistake 50 is rewritten for the new rule.
  Mistake 40 has a story of its own, `a_sleeper_founds_nothing_if_only_the_notes_of_a_later_life_name_the_new_roster`, in which no file names the absent servers.

## Attempts to break it

An independent reviewer read the rules and the changed tests, and ran 5,000 fresh seeds from 81230000. None failed.

**The simulator's operator.** The two seeds were not replayed. By the code, the order that is now withheld is a `force` whose participants name nothing of the last roster, while a survivor of that roster is paused.
That breaks the assumption in the promises, and was excused before this fix, so the seeded runs demand no less than they did. But the order is true, and the two primaries are real, and nothing recorded that as a fault.
An expected failure then did, until it was narrowed as above. The servers that answer see just what they would if there had been no move.

**The Spin searches** were read and not run. `AUTO_INIT=1` waives only the new rule, so each of the nine still shows that its own rule is needed, in a fleet that can really be configured. The searches that must hold without it are all still there.

**Planted mistake 29** makes the same mistake as before. Its story has a file as the only thing that names the new roster, which is what the mistake ignores. It was checked to apply, and not run.

### A second review

Another independent reviewer attacked the roll call for groups that have run.

- **Broken twice, and fixed.** A sleeper [went by the roll that had first started its group](2027-01-05-n-roll-call-outlives-a-run.md), and formed a second primary.
- **The exemption for a note of the same roster** was only read. Whoever it exempts is either on that roster, and so takes part under the rules, or has noted that it is off the roster, and so runs nothing. No hole was found.
- **Repeated questions** were only read, and not measured. While a rebooted group meets an objection, each of its servers wishes for a roll every 40 ms for each server of the file, which is 24 s at 600.
  Many such servers keep the first one calling with hardly a rest, as unstarted groups always could. Only that one asks, with at most sixteen questions open, and only under `auto_init`.
- `viewsync dev` formed its group again after a restart, with 1, 3 and 6 servers, for the sidecar and the cache. The examples have no server off their rosters, so they call no roll.
- **The changed tests.** The cache's tests that now give a `force` first demand that `status` prints it, and keep their assertions. The diffs of two were read, and are as strict. The two stories that were expected failures lost only that mark.

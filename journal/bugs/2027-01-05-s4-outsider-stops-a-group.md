# S4: a server on no roster stopped a group for good, or was sent its state

**How it showed.** A server that was under `[servers]` and on no roster sent `Prepare` with the ballot 2^64-1, and `Confirm`, to each member. They gave up their places, and no later ballot could outbid that one.
With an ordinary ballot and a first view that had the outsider on its roster, it was sent a whole snapshot.

**Cause.** Recovery obeyed anyone. The earlier check took the group's identity as a password, and went when recovery was rewritten. It cannot come back in that form, since retired servers must now tell their notes, and so the identity, to founders that they have never heard of.

**Fix.** A server is *known* if the own view, note or file names it, or the answers of known servers do. To have called no longer counts.

- `Group::screen` drops `Prepare` and `Confirm` from an unknown server while there is a primary in sight, and always drops its `Split`.
- An unknown server's `Claim` is answered but proves nothing. A real rival sends claims only to servers that it names, so the answer stops that side.
- An unknown server's view is neither followed nor entered until the roster in the own file has answered or has had 300 ms to, nor while one of them is in a primary. Otherwise an outsider could capture any
  member that restarts, and stop the rest through it. A server that holds state never enters an unknown server's first view.
- A voter refuses a round more than 2^50 ms ahead of its clock, and a founder ignores such a round in an answer. The limit grows with time, so every promise can be outbid.

The promise in docs/promises.md is again that a peer "can disrupt the groups that it is in".

That left a server which can reach no primary open to any caller. [Most of that is now closed](#a-server-that-remembers-the-group-follows-no-caller).

**Tests.** The other six in `viewsync-proto/src/outsider_tests.rs`. Each failed before the fix.

**Cost.** If only one of two primaries names a server of the other, only that one stops by itself. The other goes on as the only primary, while `status` fails and asks for a choice. Before, both stopped.
A server that has just started, and whose file names none of a group's members, may begin to learn 300 ms later if another server of its roster is down.

**Attempts that failed.** At first a server heeded callers only once the whole roster of its file had answered. Five seeds of 6,000 then never recovered (771001587 is one), since a forced first view listed a blank
server whose file named nobody alive. Keeping that rule for holders of state broke `a_member_that_slept_through_a_move_is_found_by_servers_that_it_never_knew`.
The wait alone, which grows with `evict_after_ms`, broke `replacing_every_server_in_one_edit_under_load_keeps_the_data`.

Later, a server whose own note lists it was made to follow no caller that it cannot trace. That turned the expected failure green, but it left honest groups stuck with every server up.
Three stories failed, among them both in which `force` puts a retired holder back on the roster, where the others' files are right and name nobody who can vouch for it. So did 3 of the first 470 seeds, two of them for good. It was undone.
Nor would it have been complete, since a rebuilt server and a newcomer have no such note, and must follow callers.
No rule can do better without signatures, or an operator. In one run b and c move the group to x while a is cut off, and then die. In the other they only die, and x lies. a has the same memory, hears nothing from b and c, and gets the same bytes from x.
It must follow x in the first run, or never rejoin, and must not in the second.

## A server that remembers the group follows no caller

**Fix.** The third attempt takes the cost that the second shied from, and gives it a remedy. A server that has a state never follows, or enters the view of, a server that it does not name. Nor does one whose note has it on the roster,
unless all that it names have answered and none has a state. That exception keeps the usual `force` with a retired holder working, and gives a liar no data. Such a server reports `needs: file`, and `status` prints the agreed roster to put in its file.
Two more ways in were found on the way. A caller's made-up note put it on the roster of the epoch that a survivor then founded, so a founder now needs that roster from a server that it names, or an order.
And two callers could name so many made-up servers that the real ones were no longer asked, so those are now always asked.
As at 20cf238, a caller is thus believed only where the group is unknown or has nothing left.

**Tests.** `a_server_that_finds_no_primary_follows_no_outsider_that_poses_as_one` is the old expected failure, with the same steps. `a_restarted_server_follows_no_caller_while_a_server_that_it_names_is_silent_or_has_a_state` fails without the fix too,
and so do `a_survivor_founds_no_epoch_on_a_roster_that_only_a_caller_has_noted` and `callers_do_not_crowd_out_the_roster_with_made_up_names`.
`a_server_that_needs_the_new_file_follows_as_soon_as_it_has_it`, `a_sleeper_that_force_lists_beside_a_founder_that_it_never_knew_asks_for_the_new_file` and `a_server_that_names_no_member_is_said_to_need_the_new_file` hold the remedy.
`tests/security/outsider-as-primary.py` shows it with real processes: before the fix, a member whose peers were paused began to learn from the outsider. 6,000 fresh seeds passed, and so did the review's reproductions of moves and orders.

**Cost.** A server that slept through a move, whose file is old and whose old peers are gone, stays out until it has the new file, and so does its group if it is to found the next epoch. So do the others after a `force` whose founder no file of theirs names, if one of them has an older state or is gone.
It serves nothing meanwhile, and is not overwritten. `needs` has a new value, `file`.

**What is left.**

- A server with no note follows a caller: `known_issue_a_server_with_no_note_follows_an_outsider_that_poses_as_a_primary`. A newcomer in a move that replaces every server has the same file, the same empty disk and the same bytes from the caller, and nobody that it names knows better.
  A rule that refuses one refuses the other, and so forbids that move. The same holds for a group that is all up with no state, and a retired holder that `force` has made its founder.
- A server whose application has no state still votes for a founder that it does not name, as a newcomer must. If it has the last view's messages, because its application has taken nothing of its first view, that founder can fetch them.

## A server with a state votes for no caller

**How it showed.** With no primary in sight, a server voted for any founder, gave up its place, and let it fetch the last view's messages. That is just what it sees when [a newcomer has the best state](2027-01-05-n-founder-that-a-survivor-does-not-name.md).

**Fix.** A server that has a state ignores both rounds of a founder that it does not name. To refuse a vote cannot make a second primary, since the founder needs every participant's.
`Answers::strangers_to` tells which participants would refuse. If there are any, `status` prints no `force` and `force` is refused, and both say which server to add to the roster in the files. `status` says so too if no order is needed.

**Tests.** `a_server_that_finds_no_primary_votes_for_no_outsider` is the old expected failure, with the same steps. `a_founder_that_a_holder_of_state_does_not_name_is_said_to_belong_in_the_files` holds the advice.

**Cost.** If the founder is a newcomer or a retired server, and no note or file leads some holder of a state to it, the group has no primary until an operator has changed a file.

**Tests that changed.** `a_founder_fetches_from_a_survivor_whose_rosters_do_not_name_it` demanded that the survivor vote for a founder that nothing vouched for, which is this bug. It now demands that the survivor is reported, puts the founder in another server's file,
and then demands the same sale as before. The simulator's operator follows the new advice. No deadline changed. Nobody else has checked these two changes.

## Tests that changed

`a_member_that_slept_through_a_move_is_found_by_servers_that_it_never_knew` demanded that the sleeper follow callers unaided, which is this bug. It now demands that it keep its state and ask for the file, gives it the file, and then demands the same view as before.
`a_server_with_no_place_looks_for_a_primary_that_it_names_before_it_follows_a_caller` now uses a server with no note, since one with a state would pass it whatever it looked for.
The simulator's operator gives the agreed roster to a server that has the planned file and asks for another, as `status` advises. No deadline changed.

`a_split_on_disjoint_rosters_waits_for_an_operator` demanded that a healthy group stop at the word of a server that none of its rosters or files named, which is this bug. It now demands that the side
which names the other stops within five seconds, then names that server in one file of the other side, and from there demands all that it did before.

## The simulator's operator was too ready with a file

Before 79b9267 the operator gave no file for these reasons, so a server that wrongly stayed out, or wrongly withheld its vote, failed its seed. 34b0fb8 had it check that the file is needed.
An independent tester of that change judged it still less strict than before, in four ways. Each is now tightened.

- A note is no stake while every server that it leads to is running and has no state. `a_note_is_no_stake_while_all_that_it_leads_to_are_up_and_empty` holds the operator to that.
- The operator follows a server's file and the note on its disk, and also its view, its splits and its leavers.
- While there is no view, a server gets a file only if it has a stake or is the founder.
- The founder is added to the files only if one and the same server is a stranger to it both by the protocol's word and by the operator's check.

No random draw, limit or deadline changed. The 10,000 seeds from 9800000000 pass, with the same count of steps and of every branch as before, so the looser checks had hidden nothing in them.
The last three points have no test of their own, no mistake was planted to try any of the four, and nobody but the author has checked this change.

**What stays looser.**

- A server that the rules really do keep out still gets a file, where before 79b9267 it had to find its own way. That is the cost of the fix.
- Files, disks and who is running come from the simulator's own records. A server's view, splits and leavers, and whether it has a state or is a member, are its own word, and the founder is the one that `Answers::judge` picks. A server that forgot a leaver, say, would still get its file.
- The note that makes a stake is the one on the disk, which may for a moment be older than the one in memory.
- A file is judged when it is lent. It stays until the server has noted it, and an introduced founder stays in the files until there is a member, even if the need has ended sooner.

## Attempts to break it

An independent reviewer reran the review's reproduction, which no longer shows, and reviewed the decision on `Claim` together with W10's fix.

**It broke there.** After a false `force --gone a,b`, with a and b replaced on the roster and still under `[servers]`, only a and b stopped when the sides met. The forced side went on, and could sell what they had sold.
Before this fix both stopped. A claim or word of a split now also counts from a server that the view has as called gone: `servers_that_were_called_gone_and_replaced_stop_the_forced_side_too` failed without that.
The cost is that such a server can stop the group until it is deleted from the file. 6,000 fresh seeds passed with it.

What stays narrower than before is a side that has never named any server of the other, as after a mistaken `init` on other servers. It cannot tell that side from an outsider that lies. One side always stops, so
the reviewer accepts that, and the change to `a_split_on_disjoint_rosters_waits_for_an_operator`, which keeps every later demand.

By reading only: a large `evict_after_ms` lengthens the wait before a caller is heeded, which delays only a newcomer that names no member and has a silent server on its roster. An outsider that
kept claiming four high epochs could displace a real rival's claim. That was real, and [is fixed](2027-01-05-n-outsider-hides-a-split.md).

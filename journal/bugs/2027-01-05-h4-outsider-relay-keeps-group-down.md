# H4: one dead path and one restart stopped a group of three for good

**How it showed.** Servers a and b shared two groups, and the path between them was dead. When the third member of one group restarted, they took a server of the other group as their relay.
The first group does not count on an outsider for its majority, so it stayed in a minority, and the restarted member had no primary to join.

**The cause.** A relay was sought only for an overdue ping, and the outsider answered promptly.

**The fix.** A member that has needed an outsider for its majority for 250 ms asks the servers of its roster to relay, four times a second, and moves the connection to the first that offers (`Links::replace_relay`).
That is half of the time after which it would be in a minority, so usually no send is refused. A group that has its majority without the pair moves nothing.
If two groups need different relays for one pair, they take the connection in turns. Frames pass either way, so each admits its third member, and then stops asking.

**Tests.** `a_majority_that_is_joined_by_an_outsider_turns_to_a_relay_on_its_roster` and `two_groups_that_need_different_relays_for_one_pair_both_become_whole`, in the stories' `lasting_faults.rs`, fail without the fix.

**The cost.** While two groups take turns, the pair makes about four handshakes a second.

## Tests that changed

`a_lasting_alarm_has_a_dead_path_tried_only_ten_times_a_second_from_each_end` got its lasting alarm from this very bug: the third member left, and stayed on the roster. It is now taken off the roster instead. The limits are the same.

## Attempts to break it

An independent reviewer made the roster's only relay 10 to 600 ms distant, or had it lose large packets, in the simulator. The other group of the pair lost no member, and its sends did not stall.
From 150 ms each way the first group kept dropping and admitting members, where it used to be stopped, and at 600 ms the third stayed out. Both stories fail without the fix. The review's reproduction no longer shows the bug.
The changed test is as strict: it has the same limits, and its lower limit shows that the alarm still lasts.

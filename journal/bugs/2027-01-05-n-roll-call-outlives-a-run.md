# Under `auto_init`, a server that slept through a move went by an old roll call

**How it showed.** An independent reviewer found it by reading, and then in two tests over sockets. A group started by itself. One member was cut off, the group moved away, and the other old servers were rebuilt.
When the sleeper was reconnected it formed the group anew, beside the primary that was running on a server of its own file. The promises say that the roll call prevents that.

**Causes.** The roll that gave the group its first start was good for a later one too, in two ways.

1. The protocol kept its leave to start for thirty seconds, although the group had run meanwhile.
2. The library kept the roll for fifteen. It did demand one that had arrived since the server last had nothing to wait for. But a server that was waiting for any other group never counted as such, and a roll that arrived late enough could have begun much earlier.

**Fix.** The leave ends when the server joins an epoch. And a server draws a new stamp when a group that has run comes to wait for the roll, so it is sent only a roll that began after that. This replaces the rule about arrival.

**Tests.** In `crates/viewsync/tests/sockets/auto_init.rs`, `a_server_that_slept_through_a_move_does_not_go_by_the_roll_that_first_started_its_group` failed without the first fix.
`nor_does_one_that_has_been_waiting_for_another_group_all_along` failed with the first and without the second.

**Cost.** A recovery under `auto_init` that needs the roll takes two of them, as one after a restart already did. No format changes. 5,000 fresh seeds from 731900000 held.

## Attempts to break it

**Broken and fixed: a server that never heard of the run kept its leave and its roll.** Both fixes above need the server to see the group run. An independent reviewer suspected that the stamp, which was drawn once for each epoch in the server's note, missed a run that left the note as it was.
It did. A rebooted group's servers had their leave, and one confirmed the new epoch and was cut off before it heard of the first view. The others moved the group and were rebuilt. Within half a minute the sleeper returned, and founded a second primary. No operator gave any order.

A leave now holds only while every participant is a process that it was given for (`StartQuestion`), and a change among them draws a new stamp, and so takes a new roll. That does not rest on what the server has seen:
a run that began after the roll had one of these processes in it, or else an order or a roll call that saw this server's trace, and that process still has the note in memory and names the new roster.
It also covers a roll that is judged late, after a wait for servers that the first one's file lacks.

A group with no note draws no stamp when it first becomes ready, so that the first start of a fleet takes no more rolls than before. It starts only if its whole roster has joined, and then a rebuilt server calls a roll of its own.

The story `a_server_that_slept_through_a_whole_epoch_does_not_start_by_the_leave_that_it_had_before` and, over sockets, `nor_does_one_that_was_already_waiting_when_the_group_went_on_without_it` both failed without the fix.
The second also fails with the new leave and the old stamp. **Cost:** under `auto_init`, a participant that restarts while its group waits costs two more rolls. `Node::neighbours_to_ask` became `Node::start_question`. No format changes.

### A second review

**Broken and fixed: a roll missed a group that moved while it was being called.** A roll waits up to 30 s for its last answer. A rebuilt server had an old file that gave it the group, which ran on y, and the path to y was cut.
x answered that it knew nothing. The group then moved to x, and y was rebuilt, and answered the same roll that it knew nothing either. The stale server founded a second primary, with no order given.

An answer now carries a number that is drawn for each process. The first server sends out a roll only if every answer in it is from a process that answered the roll before. So all of them were running at one moment, and whichever had the group then still has its note.
The servers that an asker calls itself are held to the same: a new process among them draws a new stamp. `a_group_that_moves_during_a_roll_is_not_missed` and `nor_is_one_that_moves_from_a_server_which_the_first_ones_file_lacks` both showed two primaries before.

**Cost.** The answer to a roll has one more field. A restart of any server costs those who wait one more roll, so a server that restarts faster than a roll is called keeps every group from starting by itself. An asker whose file lists more servers than the first one's takes two more rolls.

**What was not closed or tried.** A process also forgets a group by `remove`. That is an order to give the group up, so it was not played during a roll.
The simulator and `reconfiguration.pml` do not have the roll's messages. The model lets a fleet with `auto_init` start with no roll at all, so neither this fix nor the last one changes it, and it proves nothing of either. Only the tests over sockets cover the roll.

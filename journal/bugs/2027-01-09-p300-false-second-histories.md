# P300. True orders were taken for two primaries

**Found by** testers and seeds, in four forms, of which [P109](2027-01-09-p109-an-old-copy-passes-for-a-second-primary.md) has its own entry.

A state is a second history only if it may have run after the order that passed it over. No one rule cured all four, since each lacked a different piece of the evidence.

| form | what was missing | fix | test |
| --- | --- | --- | --- |
| [A sleeper](2027-01-06-n-true-forces-look-like-two-primaries.md), which could [stop a healthy group](2027-01-06-o-sleeper-stops-a-healthy-group.md) | A reboot forgot the orders behind the group, so it looked like the side that one of them had left behind | A note keeps those orders, and an epoch that starts with no state inherits those of the note that it is founded on | The three `a_sleeper_…` stories |
| [A dead founder's last answer](2027-01-06-o-last-answer-of-a-dead-founder.md) | Whether the answer was given after the order | If the order called a majority of that primary gone, the server announces its own epoch to it. Only a reply that names the epoch proves a split. Release 0.2.0 gives that reply too, so no new format was needed after all | `a_dead_founders_last_answer_is_no_second_history` |
| `status` said `TWO PRIMARIES` beside gone servers that had only loaded their files | When the file was last written | `status` takes a file for a side only if it is later than the order | `a_server_that_was_gone_and_has_only_loaded_its_file_is_no_side` |

An epoch that keeps a state inherits nothing from notes. The note may be of the other side, and its survivors would then be overwritten in silence.

At first `status` passed over every such file. A model tester gave a false order and restarted the gone, and it said `ok` although 100 seats had been sold twice: `recovery/status-says-ok-beside-a-side-that-sold-and-restarted`. A clock that is slow by more than that side has run still hid it, so [P333](2027-01-09-p333-status-compares-two-clocks.md) took the clock out.

**Cost.** A note has one more field, which 0.2.0 ignores. A survivor of a false order takes one more round trip to stop the other side.

**What is left.** Views and notes carry eight orders, which is the most that 0.2.0 accepts in a view, and 0.2.0 writes none into a note. A sleeper that has missed eight, or a reboot under 0.2.0, is still taken for a second history: `known_issue_a_sleeper_that_has_missed_eight_orders_stops_nothing`.

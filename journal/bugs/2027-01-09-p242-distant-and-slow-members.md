# P242: a distant member was dropped when its relay failed

It was a known issue.

**Cause.** A member that had lost its relay had a fixed 1.5 s to answer. A new connection and the answer take up to five round trips.

**Fix.** It now has five times as long as the direct dial took to connect, between 1.5 and 2.5 s. A near member that is paused goes as soon as before.

**Test.** `a_flush_waits_for_a_member_on_another_continent_whose_relay_has_just_failed` was the expected failure, and passes unchanged. It was not tried with TLS.

**Cost.** A distant, relayed member that does fail holds up a view for up to a second longer.

## The other delays, and why they stay

| test | |
| --- | --- |
| `sends_are_stable_in_time_through_view_changes_that_a_distant_member_leads` | [P240's cure](2027-01-09-p240-nothing-stable-under-quick-views.md) makes its 45 cases pass with four seeds of seven, so it now has five times as many, which include those. The distant member's application needs a round trip at the gate of each view. An attempt to keep that member from outbidding a ballot that it had not yet heard of worked, but another case still took over 5 s, so it was not kept |
| `sends_are_stable_in_time_beside_a_distant_member_with_one_cut_link` | It had only seeds, such as 61329714. At 850 ms a send took up to 6.9 s. No cure was tried |
| `a_majority_that_is_a_second_apart_has_a_view_in_time`, `servers_that_run_only_every_two_seconds_drop_a_crashed_member_in_time` | To suspect, to promise, to accept and to pass the gate take a round trip each, and a new connection takes two more. No timeout can fit those into 5 s |
| `a_view_comes_in_time_however_thin_the_path_to_a_survivor` | By promise 2 the survivor must first get every committed byte, and its link can slow down after they were sent |
| `a_new_durable_epoch_takes_sends_in_time_however_long_its_state_takes_to_copy` | A commit needs a second disk that has the state. `--durable --cache` seed 95101197 was this: 70 KB went to two learners through a budget of 8 KiB, at one small part for each round trip of 30 ms |
| `senders_go_on_while_a_joiner_with_no_disk_slowly_loads_its_snapshot` | Memory is bounded, so either the senders wait or the joiner never joins |
| `a_donor_does_not_slow_down_for_a_learner_that_carries_little_of_the_traffic` | The same choice, where the link is the bound |
| `senders_keep_their_rate_beside_a_distant_joiner_that_could_never_keep_up` | In the trace the senders are slowed while the snapshot crosses. The application's pace shows only after that. No cure was tried |
| `a_member_that_is_cut_off_from_its_relay_is_waited_for_only_once` | A root cannot tell a cut from one late answer. To keep writing directly to everyone who was once late would cost a loaded root its tree. That was not tried |
| `no_root_is_blamed_as_a_view_becomes_slow_all_over` | For the first 80 ms a sender sees just what it would if its root had paused, and must then turn to another sooner than that |

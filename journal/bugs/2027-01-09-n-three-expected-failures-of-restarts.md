# Three expected failures of restarts

| test | verdict |
| --- | --- |
| `only_an_epoch_that_lost_nothing_begins_with_replays` | Wrong, and deleted. The promises of 0.2.0 say that a founder replays. `a_lone_survivor_is_replayed_what_its_application_had_not_taken` takes the same steps and demands the opposite, since a sale would otherwise be lost |
| `a_group_resumes_in_time_however_long_its_logs_take_to_read` | No cure. A view needs the state, and reading that can take any time |
| `a_member_with_an_old_file_makes_up_a_quorum` | Open, with no attempt. Nobody has the chunks that lead from its state to the view. It would need a snapshot from a minority, or to vote for a cut that it cannot hold |

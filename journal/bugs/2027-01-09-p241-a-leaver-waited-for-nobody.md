# P241: when a whole group was stopped, a leaver waited 3 s for nobody

It was a known issue.

**Cause.** A leaver serves the end of its view until a majority has installed the next. It went on waiting when all of that view had ended.

**Fix.** It goes once it has saved, if each of those processes has ended and no new one has connected. [An earlier attempt](2027-01-09-two-deleted-rules.md) lacked the last condition, and so deserted servers that had restarted. A leaver that could not save still waits, since it may have the last copy.

**Test.** `a_leaver_does_not_wait_for_a_next_view_whose_members_have_all_ended` was the expected failure, and passes unchanged.

## What that fix left

A model tester found real stops as slow as before, in 7 of 20. Its script stops the group again just after a restart.

- A leaver that has restarted never met the processes of the view that it serves, so it never found them ended. It now goes by the latest process that it has met at each server.
- A ready learner waited to hear how its view ends. It now goes too. `a_ready_learner_does_not_wait_for_the_end_of_a_view_whose_members_have_all_ended` fails without that, but by itself it did nothing for the script.

With both, `cache/a-whole-groups-stop-still-takes-3-s` had no slow stop in 120, in groups of three to five.

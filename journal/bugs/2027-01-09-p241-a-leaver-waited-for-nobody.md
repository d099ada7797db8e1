# P241: when a whole group was stopped, a leaver waited 3 s for nobody

It was a known issue.

**Cause.** A leaver serves the end of its view until a majority has installed the next. It went on waiting when all of that view had ended.

**Fix.** It goes once it has saved, if each of those processes has ended and no new one has connected. [An earlier attempt](2027-01-09-two-deleted-rules.md) lacked the last condition, and so deserted servers that had restarted. A leaver that could not save still waits, since it may have the last copy.

**Test.** `a_leaver_does_not_wait_for_a_next_view_whose_members_have_all_ended` was the expected failure, and passes unchanged.

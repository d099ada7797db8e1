# `resume` said `Unavailable`, and had opened the group

**How it showed.** A model tester found it. Beside a paused replica, a lost seat was sold after that error.

**Cause.** Only commands counted as in doubt.

**Fix.** Any message with an effect does.

**Test.** `test_a_resume_whose_answer_is_lost_is_in_doubt` and `test_a_resume_that_says_unavailable_has_not_ended_the_halt` failed with the old client. The bug's script covers Go.

**Cost.** None.

# P303. A stop and a crash in a view of two halt a group that is not durable (open)

**Found by** [a review](../2027-01-08-review-of-changed-tests.md). Every sale is kept. The test is `known_issue_a_view_of_two_reports_no_loss_after_a_stop_and_a_crash`.

**Cause.** All that is left of the view is one saved file, and the other member's note. Another run leaves the same bytes: the stopped member returns, the two sell, both crash before the other has written its note again, and the first one's disk is rolled back. One old disk is within the promises, so that run must report its loss.

**An attempt that failed.** A leaver that is waiting for the third server stayed through the other's crash, and founded the next epoch from memory, as in 0.1.0. The test still failed in all four cases, since its leaver has saved and gone before the crash: it does not wait for a member that was evicted as silent. It also broke `a_second_stop_at_any_step_of_a_start_needs_no_operator`. A longer wait would only move the moment, so it was undone.

**What a cure would take.** The other member would have to sync its note before it votes with one that has resumed, and before it serves in a new epoch. A group that is not durable would then stop for a bad disk, which it is chosen not to do. A durable group does not have this bug.

# Replicas that failed at different steps differed

**How it showed.** A model tester found it. Two changed the state and raised `ValueError`, and the third had a `MemoryError` first.

**Cause.** A reply did not say how the member had failed.

**Fix.** By [the rule for doubts](../2027-01-09-replicas-in-doubt.md), it has a digest of the error. A `MemoryError` can strike anywhere, so its digest covers the state too. At first no two counted as the same, and each cost two rejoins.

**Test.** `tests/bugs/clients/a-local-failure-beside-a-rejection-leaves-replicas-different`, and `test_members_that_fail_at_different_steps_end_with_one_state`.

**Cost.** Replicas join again when their errors differ, as a Go panic does from Python's `IndexError`.

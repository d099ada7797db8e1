# Tuple keys, NaN or infinity lost the state at a restart

**How it showed.** A model tester found it. Donors failed to encode and dropped their states, or saved a `null` that could not be read.

**Cause.** Only the initial value was ever tried, and an encoder's error ended the membership.

**Fix.** Such types are refused at the start. NaN and infinity travel in a table beside the JSON, in format 2. A member that cannot make a snapshot aborts it, reports `FAILING` and keeps its state. The first attempt only refused NaN and infinity, which still lost an in-memory group at `close`, although with an error.

**Test.** `test_nan_and_infinity_come_back`, `test_types_that_a_snapshot_would_change_are_refused_at_the_start` and `test_a_state_that_no_snapshot_can_carry_is_kept_until_it_is_mended` failed with the old client. Go's `values_test.go` does not compile against it, so the bug's scripts show the failure there.

**Cost.** Only the same language loads such a snapshot.

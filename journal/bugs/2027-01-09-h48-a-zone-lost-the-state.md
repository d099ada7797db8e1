# A state with a ZoneInfo time was lost at a graceful stop

**How it showed.** A model tester found it. The group was not durable, and 0.2.0 had saved the same state.

**Cause.** The check refused the snapshot, even the last copy's.

**Fix.** Zones are [patches](../2027-01-09-snapshot-patches.md). And a replica outside any view saves a state that JSON would change, marked so that any other copy replaces it, and a group that has no other is halted.

**Test.** `tests/bugs/clients/graceful-stop-loses-a-state-that-the-released-client-saved`, and `test_a_state_that_json_would_change_outlives_a_stop_but_is_halted`.

**Cost.** A state that cannot be encoded or decoded at all is still not saved, and `close` says so.

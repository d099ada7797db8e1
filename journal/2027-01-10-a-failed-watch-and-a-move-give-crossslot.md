# A failed `WATCH` and a move gave `CROSSSLOT` (P614)

**Found by** a model tester's record of requests under faults.

**How it showed.** A `WATCH` of one key got `CLUSTERDOWN`, and the key moved. `EXEC` on that key got `CROSSSLOT`, and not nil.

**Cause.** The connection kept the group of a `WATCH` that had failed, but no key by which to follow a move.

**Fix.** After a failed `WATCH` the outcome is nil whatever the keys, so no group is kept or compared.

**Cost.** None.

**Test.** The script of this name in `tests/bugs`.

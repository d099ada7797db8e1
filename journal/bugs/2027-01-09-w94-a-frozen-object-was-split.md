# A frozen Python object was split

**How it showed.** A model tester found it. After a restart, `is` found only part of a basket.

**Cause.** Only objects that can change were linked.

**Fix.** Frozen records are linked too, by [patches](../2027-01-09-snapshot-patches.md).

**Test.** `tests/bugs/clients/python-shared-frozen-object-is-split-by-a-snapshot`.

**Cost.** A patch for each place.

# `remove` destroyed keys that arrived, under a controller of 0.4.0

Found by a model tester of [the cure of W605](2027-01-10-a-merge-removes-a-group-that-has-just-got-keys.md).

**How it showed.** In a rolling upgrade, 100 sales were moved into a group while `remove` waited for its answer, and were deleted.

**Cause.** The old controller ignores what a removal names, and only `merge` looked again at the last moment.

**Fix.** Every removal does. One round trip stays open until the directory is upgraded.

**Test.** `remove-destroys-keys-that-arrive-under-an-old-controller`.

# W483. Adjacent Go slices shared memory only until a restore

**How it showed.** It was a model tester's lead, and a unit test confirmed it. With `all[:2]` and `all[2:]` in a state, an `append` to the first changed the second at the donor, but not at the joiner.

**Cause.** A snapshot looked for shared memory only up to each slice's length.

**Fix.** Slices whose capacities overlap are put back into one array. Refusing them would have stopped the snapshots of a program that cuts a grid into rows and never appends.

**Left.** A pointer into a slice's spare capacity still becomes a pointer to a copy, and values there that no slice holds are not kept.

**Test.** `TestAnAppendWritesOverTheNextSliceAfterASnapshotAsBefore`, which fails without the fix.

**Cost.** A sort of the state's slices for each snapshot, and about 60 bytes for each that shares an array.

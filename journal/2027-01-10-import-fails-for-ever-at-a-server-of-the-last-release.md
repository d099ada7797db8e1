# An import at a server of 0.4.0 said to run it again

Found by a model tester of the fixes. It was never released.

**How it showed.** In a rolling fleet the dry run passed, and the import then failed with advice that could never help.

**Cause.** [Guarded writes](2027-01-10-an-abandoned-import-overwrites-sales.md) need `KEYSTAMP`, which was first sent at the copy.

**Fix.** The first pass asks whether the server has it, and says to give an upgraded one.

**Test.** `import-fails-for-ever-at-a-server-of-the-last-release`.

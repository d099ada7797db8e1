# `EXEC` ran after a `WATCH` of too many keys

**Found by** a model tester of the core, by reading the parser.

**How it showed.** A `WATCH` of 270,000 keys was refused as too large. The `EXEC` behind it ran unguarded, and sold a seat again.

**Cause.** The parser refuses such a command at its count of words, before its name has come. So the connection did not know that a `WATCH` had failed.

**Fix.** The parser reads a command's name before it refuses it.

**What failed first.** Every nameless refusal was taken for a `WATCH`. Another model tester showed that a refused `DEL` then voided the next transaction, which 0.4.0 had run.

**Cost.** None.

**Tests.** `tests/bugs/answers/exec-runs-after-a-watch-of-too-many-keys` and `a-refused-delete-voids-the-next-transaction`.

# `restore` could not start a group in a managed fleet

Found by a model tester of [the refusal of stale orders](2027-01-10-one-way-to-learn-the-record.md), which caused it. No release had it.

**How it showed.** A group lost every disk, and `restore` was refused: "the order names no record".

**Cause.** `restore` forces such a group by itself, and named no version. The wrong guess was that it gives an `init`, which a managed fleet refuses anyway.

**Fix.** It names the version. If the record may have lost edits, it asks for `recover` first, since only that makes the group wait for its keys.

**Test.** `restore-cannot-start-a-group-in-a-managed-fleet`.

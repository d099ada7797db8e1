# Adopt forgets a group whose servers left the file

Found by a model tester, as the second cause of [a wrong answer from `remove`](2027-01-10-remove-says-that-no-server-has-a-group-that-is-selling.md). A running group and all its servers are deleted from the file. `adopt` and a `create` for the same keys succeed, and both groups sell.

**Cause.** `holders` in `managed/adopting.rs` looks only at groups that answering servers have. It ignores `known-groups.json`, which `init` and `force` heed.

**Fix.** [The roll's rule](2027-01-10-who-is-on-the-roll.md): every adoption has a roll call, and servers now answer it with those that they have seen on the roster of a group which the record lacks. `adopt` and `status` name them, and nothing is created until they return or are called gone.

**Test.** `adopt-forgets-a-group-whose-servers-left-the-file`, which now plays both ways out.

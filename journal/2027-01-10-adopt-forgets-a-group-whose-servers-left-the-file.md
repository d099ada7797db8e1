# Adopt forgets a group whose servers left the file

Open. Found by a model tester, as the second cause of [a wrong answer from `remove`](2027-01-10-remove-says-that-no-server-has-a-group-that-is-selling.md). A running group and all its servers are deleted from the file. `adopt` and a `create` for the same keys succeed, and both groups sell.

**Cause.** `holders` in `managed/adopting.rs` looks only at groups that answering servers have. It ignores `known-groups.json`, which `init` and `force` heed.

**Cure to try.** No cure has been tried. Have a first adoption ask for the past rosters of every group, and refuse while a server of a group that the file lacks is neither answering nor named with `--gone`. A finished `remove` must then be told apart from none, or every fleet that ever shrank needs `--gone`.

**Test.** `tests/bugs/managed/adopt-forgets-a-group-whose-servers-left-the-file`, which is expected to fail.

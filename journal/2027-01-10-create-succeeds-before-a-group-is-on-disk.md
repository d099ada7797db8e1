# P603: `create` and `init` succeeded before a group was on disk

A model tester cut the power as either exited with 0, on disks with syncs of 300 ms. The group needed `force`.

**Cause.** An epoch's first view is handed out before its checkpoint is written, since that needs the application. Both commands ended there.

**Fix.** Both end with [the one test of done](2027-01-10-one-test-of-done.md), and so do the library's `create_group` and the sidecar's `CREATE`.
`init` also waits for groups that ran already, as after an interrupted run. If a group does not get there, `init` exits with 3, and `create` fails and says that it has started.

**Cost.** The first checkpoints. A sidecar's client must answer a durable group's snapshot request while the command waits.

**Test.** `tests/bugs/durability/create-succeeds-before-a-group-is-on-disk`, with `CASE=init`.

# The audit overlooked a group that crashed after the `force` (W616)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** A target that the record had lost was running at the `force` of its source, and crashed before the audit. The source got its keys, and 100 seats were sold twice.

**Cause.** Only `force` looked for stopped groups, and the audit went by those that were running.

**Fix.** The roll call waits for every server, and the record takes in every group that one has files of. Each must run before any is told its keys. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/an-audit-overlooks-a-group-that-force-does-not-guard`, and `a-roll-call-waits-for-a-server-that-the-record-has-lost`.

# P604: a crash in a move to one server halted the group

A model tester found two ways, each with every disk whole. The last step to a roster of one is a new epoch, and only the founder's own log can show that it never committed alone there.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A power cut after b had synced its backing of a's epoch, and before a had | Everyone was asked to confirm at once | A durable founder that is to be alone confirms first, and only then asks the others |
| A second kill during the epoch's first checkpoint | The first attempt had broken the log off, so the second named no keeper | A log that records an earlier attempt with this server as sole keeper still has all that it had then |

**Not taken.** Treating a log with no record of the epoch as proof that the epoch never ran. An old copy of the founder's disk looks just the same.

**Cost.** One more sync, in series, in the recovery of a roster of one that has other participants.

**Tests.** `tests/bugs/restarts/a-cut-in-a-move-to-one-server-halts-the-group` and `a-second-crash-after-a-move-to-one-server-halts-the-group`.

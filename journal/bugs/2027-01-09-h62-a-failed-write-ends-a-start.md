# H62: after a crash, a server whose disk failed writes did not start

**Found by** a model tester, in the cure for [W27](2027-01-09-w27-a-second-sync-proves-nothing.md).

**How it showed.** A server that had crashed just after a sale exited with 1 at its next start, although its log was whole.

**Cause.** Opening a log wrote its last batch again, and a failure of that was a failure of the start.

**Fix.** What a log inherits from the last process is written before its first use: a load, an append, a checkpoint or an end mark. The start tries it too, and goes on if it fails. So the failure is now that of a load or an append, which `status` shows, and which is tried again.

**Tests.** `tests/bugs/recovery/a-failed-write-at-a-start-ends-the-server`, which now also demands that the server rejoins once its disk works, and `a_log_opens_while_writes_fail_and_is_of_no_use_until_its_last_batch_is_synced` in the store.

**Cost.** An uncontended lock for each write. As in 0.2.0, a start still fails if the directory cannot be synced.

# W70: a backup from after a loss replaced the only copy

A model tester found it. A `carry_on` group lost every disk and was forced. It does not halt, so the nightly backup replaced 100 keys with none, and exited with 0.

**Cause.** `backup` took "halted" for "may have lost data".

**Fix.** A backup records each group's identity and last lossy epoch. If either differs from the earlier file's, that file is replaced only if the new copy has every string and member of it, apart from keys with deadlines. Release 0.2.0 records neither, so then the check is made if the group is empty or has ever had a loss. Comparing epochs was rejected on paper: a recovery that loses nothing would stop the nightly job.

**Cost.** After a loss, the job fails until the old file is moved away, if any lasting key has changed. The check reads both files once more for each such group.

**Tests.** `tests/bugs/operator/backup-of-a-lost-carry-on-group-replaces-the-only-copy` shows it before the fix and not after. `a_backup_follows_deletions_but_replaces_none_from_before_a_loss_unless_it_has_every_key` covers members and deadlines.

## A loss while the backup runs

Found by a model, by reading. The identity and the epoch came from the survey at the start, and the keys from minutes later. Under an owner of 0.2.0 that hid any loss in between. On this build it still hid a fresh `init`, which changes only the identity.

**Fix.** After each snapshot, `backup` asks its server for the epoch. If that has changed, it takes the snapshot again. Recording the later epoch alone would not do: beside keys from before the loss, it would hide the loss from the next backup.

**Cost.** One request for a status, for each group.

**Tests.** `tests/bugs/operator/backup-misses-a-loss-that-comes-while-it-runs` and `backup-misses-a-fresh-start-that-comes-while-it-runs` both showed it before the fix.

## A file of 0.2.0, and a group that began afresh

A model tester found it. Such a file names no identity, and a first start reports no loss, so one new key replaced 100. The keys are now compared if the group's epoch began after the file was written, or up to an hour before, for clocks that differ. So the first backup after an upgrade can fail if a recovery has come between. `tests/bugs/operator/backup-replaces-a-0.2.0-file-after-a-total-loss` shows it.

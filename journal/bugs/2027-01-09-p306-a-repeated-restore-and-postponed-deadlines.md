# P306. A lone server's crash kept a repeated restore from opening its group

**Found by** a model tester.

**Cause.** The restart postponed every deadline. The second restore compared deadlines exactly, so it took the first one's keys for the group's own, and left it halted.

**Fix.** A key with the backup's value and a later deadline counts as the backup's. The check of what the restore has written is as exact as before.

**Tests.** `tests/bugs/operator/a-lone-servers-crash-spoils-a-repeated-restore`, and `a_key_whose_deadline_has_only_been_postponed_is_the_backups`.

**Cost.** An older key with the same value, whose life was shortened before the backup, lasts until its older deadline.

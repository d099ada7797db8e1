# P501. `backup` said nothing of a contested group

**Found by** a model tester of P333's cure, of which it is a regression.

**How it showed.** After a false `--gone`, both sides sold, and the gone side restarted. `backup` copied the other side and exited with 0, where it used to refuse.

**Cause.** `status` now calls that case `contested`, and `backup` looked only for `two_primaries`.

**Fix.** It names each contested group, and says that the copy may lack sales. It does not refuse, since a true order looks the same, and that group would go without backups. `reload` no longer refuses in this case either, which is needed, since the remedy is a reload.

**Test.** `recovery/backup-copies-one-side-beside-another-that-sold`.

**Cost.** A script that reads only the exit status does not notice.

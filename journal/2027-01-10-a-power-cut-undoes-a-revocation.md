# S603. `revoke` succeeded before the list was on any disk

**Found by** a model tester. With syncs of 50 ms and a crash of all just after `revoke`, the revoked server was let in, and flushed a group.

**Cause.** The operator port answered once the list was in memory, and another task saved it later.

**Fix.** The port, and a peer that is told, answer only once the file is synced. A disk that fails makes `revoke` fail, although the list is in force and is passed on. The command also syncs `ca.crl`, which it had not.

**Cost.** `revoke` waits for one small file at each server.

**Test.** `a-power-cut-undoes-a-revocation`.

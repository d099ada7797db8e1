# W78: an abandoned refill at a paused server outlived a restore

**Found by** a model tester, after the cure of W24.

**How it showed.** A refill, or a `RESUME`, was sent to a paused member, and the connection was closed. After a restore the member woke and ran it. It overwrote a later refill, or opened the group early: 10 or 50 of 100 seats were sold again.

**Cause.** A `HALT` shuts out the operator's older connections, but a connection's age was counted from `accept`. The kernel opens connections, and takes their commands, while the process is paused.

**Fix.** The age is the kernel's. Until anything is sent on a socket, `tcpi_last_data_sent` is the time since its handshake. The listener reads it as it accepts, so a pause after that is counted too.

The other design was to count from the last moment at which the backlog was seen empty. An idle server would have had to wake many times a second, or refuse a fresh connection after a halt. It was not built.

**Test.** `a_restore_shuts_out_a_refill_that_a_paused_server_had_yet_to_accept`, and `tests/bugs/operator/an-abandoned-refill-at-a-paused-server-outlives-a-restore`, also with `HOW=resume` and `OPEN=1`.

**Cost.** One system call for each connection. The age can be short by two ticks of the kernel's clock, or 20 ms. A connection that is held up before this kernel completes its handshake, as by a paused proxy, still counts from then.

## Through a proxy

**How it showed.** A proxy that connected only after the restore sold 10 seats again, or 50 with a `RESUME`.

**Cause.** Such a connection has the same bytes and the same age as a fresh refill, so no server can tell them apart unless the operator sends something that the restore has changed.

**Fix.** Each `HALT` adds one to the nonce of the epoch that `REFILL`, `RESUME` and `HALT` must name. `status` shows that epoch while the group is halted, in its steps and in `view.epoch`, so a program that takes it from there keeps working.
The connection that sent the `HALT` goes on with the epoch that it named. Only the owner reports the changed epoch, so `status` is right whichever release owns the group.

**A failed attempt.** The first form began with format 7. A model tester showed that a fleet which has lost every disk is forced in format 6.

**Tests.** `operator/a-refill-held-by-a-proxy-outlives-a-restore` failed before, also with `HOW=resume`. So would `a_restore_shuts_out_a_refill_that_a_proxy_had_yet_to_connect`.
The script above and the tests in `backups.rs` reused an epoch from before a restore, and now take it from `status` again.

**Cost.** A refill file that was exported before a restore must be exported again. The `restore` of 0.2.0 cannot fill a group whose servers run this release. Logs and `/status` show the view's own epoch.

## Beside 0.2.0

**How it showed.** A late refill through a server of 0.2.0 overwrote a sale, and its `RESUME` opened the group. So did a `RESUME` to an owner of 0.2.0.

**Cause.** A router of 0.2.0 does not say which connection sent the `HALT`, so all of its connections were allowed the earlier epoch. An owner of 0.2.0 knows no other.

**Fix.** The exception for such routers is deleted. Nothing can change an old owner, so `restore` refuses a running group that has a server of 0.2.0, before it changes anything. A group that it starts itself has an epoch that no earlier refill can name.

**Tests.** `operator/a-refill-through-0.2.0-outlives-a-restore` and `operator/a-restore-beside-an-owner-of-0.2.0-lets-a-late-resume-in` both failed before. The first had its old server in the group, where `restore` now refuses it. It is now outside, and a late write is checked too.

**Cost.** During an upgrade, a group's own servers must be upgraded before it is restored. The format stays, so they can roll back once it is open. One that rolls back sooner behaves as 0.2.0 does.

**A regression.** A model tester found that a restore of new groups then failed half way, if it had connected through a member of 0.2.0 and the owner was upgraded. It now connects through an upgraded member if there is one. To refuse those groups too was tried first, and would have left a fleet that has rolled back with no way to restore. The test is `operator/a-restore-of-new-groups-fails-half-way-beside-0.2.0`.

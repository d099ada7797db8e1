# No bug: a crash just after a SIGHUP that turns `durable` on

**Found by** a model tester, as a lead. A write that was answered 50 ms after the signal was not served after a kill of all.

**What happens.** The signal only begins the change. `tests/bugs/recovery/a-crash-as-a-group-becomes-durable-loses-sales` kills a selling group at twelve moments after it. Up to 50 ms the group was still in memory, and waited for `force`, as after any such crash. From 100 ms it resumed with every sale. It never served without one. `viewsync reload` [waits for the change](2027-01-09-w30-reload-before-the-disk.md).

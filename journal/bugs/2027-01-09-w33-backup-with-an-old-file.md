# W33: `backup` with an old fleet file left a group out

**Found by** a model tester, on 0.2.0.

**How it showed.** A group was added on new servers. `backup` with the old file omitted it, and exited with 0.

**Cause.** Other servers' files were looked at only if some group was down.

**Fix.** `backup` always looks, and a backup of all groups fails if they list a server that its own file lacks.

**Test.** `tests/bugs/operator/backup-with-an-old-fleet-file-omits-a-group`.

**Cost.** It also fails while a server's file still lists a server that the operator's has dropped. Naming the groups gets round that.

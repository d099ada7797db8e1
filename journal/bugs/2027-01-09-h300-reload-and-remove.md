# H300. `reload` and `remove` each asked for the other

**Found by** a model tester.

**How it showed.** A server was down while a cache group was removed, and its keys were given to a new group. It came back with its old file. `remove` refused until it had reloaded, and it refused the reload, since the new group would take the old one's keys.

**Cause.** The dry run judged the edit by the whole fleet's census, and the reload by the server's own, in which the new group had not started.

**Fix.** `viewsync reload` asks a server that refuses once more, with the census. That decides only whether the edit is allowed, and never overrides the server's own record of a group. A bare SIGHUP is still refused there.

**Test.** `tests/bugs/operator/reload-and-remove-each-ask-for-the-other`.

**Cost.** A refused reload is tried, and logged, twice.

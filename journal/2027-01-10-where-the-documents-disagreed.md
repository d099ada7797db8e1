# Where the documents disagreed

A model reader listed 21 places where the documents of 0.4.0 contradicted each other. Where the stronger sentence is the promise, the product has to change. Otherwise the text did.

| place | outcome |
| --- | --- |
| What can lose data, and whether recovery's bugs are known or only suspected | The roll call replaced the audit, and the README lists what is open |
| Three sizes for the pipeline that hides a hang-up | The product keeps the largest, 1 MiB |
| "Nothing is lost" above a row about a lost group | Reworded |
| Three replicas survive one failure, but a restart can need more | The first now points to the second |
| A torn write is dropped, but a cut can damage a disk | Both are in one row |
| Every vote is synced, but a first promise is not | The sentence is now about messages, which is what a user is promised |
| Restarts never wait for the directory, but a doubtful cache group does | Both are in one sentence |
| A move fails no request, but a crash in its handover can | Likewise |
| A key stays in its group, and a cursor needs unchanged groups, but keys move | Both name moves |
| The budget is a ceiling, with allowances | The first points to the second |
| A stop finishes its sends, or refuses them | Both are in one sentence |
| A slow disk holds up no send, until the window is full | Likewise |
| 15 or 16 MiB for a peer | Both are true, and it now says of what |
| Which dead servers are replaced | The short page points to the long one |
| Differences from Redis | The page also points to pub/sub and tracking |
| A link to a row that had gone | Removed |
| **No request fails in an upgrade or a change of settings** | The promise stays. Three known issues break it |
| **`INDOUBT` never lands after a later request** | The promise stays, so the cluster port has to keep it |
| Disk space in `deploy/`, against the table of the worst cases | Not changed. The first is advice for a usual load |
| Transactions at the cluster port after a `MOVED` | Not changed here |

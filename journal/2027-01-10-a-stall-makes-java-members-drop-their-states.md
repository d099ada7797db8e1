# A stall made Java members drop their states

Found by a model tester of the clients, on 73ef9f96. Lost data.

**How it showed.** `receive` waited 40 s at all three programs, which reached their sidecars from another network namespace. Members left unsaved in 8 runs of 8, and in 2 the group, which was not durable, lost every sale. Nothing crashed.

**Cause.** A sidecar closes a connection whose sends have waited 30 s behind a full socket, since it cannot see whether the client is there. The library ended the whole session when any of its connections failed, and a member whose joined connection closes saves nothing.

**Fix.** The library sends `CLIENT NO-EVICT ON` on its pipelines, and the sidecar does not close such a connection for waiting. It need not: the library closes with a reset, which no full socket holds back, and a member that has gone has its sends refused. A sidecar of 0.4.0 still closes it.

The first fix replaced a broken pipeline and kept the member. [That reordered its sends](2027-01-10-a-broken-pipeline-reorders-a-java-members-sends.md), and was undone. To leave gracefully is no cure where the sidecars have no data directory.

**Test.** `a-stall-makes-java-members-drop-their-states`.

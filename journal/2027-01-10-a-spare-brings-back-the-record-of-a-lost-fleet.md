# W612: a spare brought back the record of a lost fleet

Found by a model tester of the operator's tools, on 73ef9f96.

**How it showed.** After the loss of every other disk, a spare was named as absent. It returned with a record of a later generation than the new one, `adopt` took that, and an applied `durable = true` was undone.

**Cause.** An adoption from files began again at generation 1, and nobody could tell a spare from a server with a healthy group.

**Fix.** An adoption's generation is above the file's. And [no server can be merely absent](2027-01-10-recover-restarts-a-source-while-every-record-is-silent.md) while no record answers, so the spare is started or erased first.

**Cost.** A spare that is off holds up that recovery.

**Tests.** `a-spare-brings-back-the-record-of-a-lost-fleet`. It now starts the spare if `--absent` is refused, and both its cases still show on 73ef9f96.

# BullMQ confirmed jobs that were never added (W621)

**Found by** a model tester of stock clients.

**How it showed.** After the owner's graceful restart, or for a queue in a second group, `addBulk` confirmed 20 of 20 jobs that did not exist.
ioredis ran the plain half of each transaction, and resent a pipeline's script after the commands that followed it.

**Cause.** `EVAL` gave its script to one owner of one group. ioredis sends the text once for each connection, and inside `MULTI` never again.

**Fix.** The client's server keeps the text, and sends `EVALSHA` on as `EVAL`. It does so once for each script in a transaction. Only a group
that has confirmed that connection's `SCRIPT LOAD`, in its present epoch, gets the bare digest. It works with owners of 0.4.0.

Memory has three bounds. A connection keeps its latest 500 scripts or 4 MiB, so one that makes up scripts pushes out only its own.
A server keeps 64 MiB, each text once, and drops the least lately used. An `EVALSHA` of such a script ends the connection, which makes a
library send its texts again. And a pipeline waits while its texts come to 320 KiB.

| option | why not |
| --- | --- |
| Replicate every `EVAL`'s script | It would cover no other group, and scripts that are made up would fill the data. |
| Resend after `NOSCRIPT` | The rest of a transaction or a pipeline has run by then. |
| Send the text once for each owner | An owner forgets beyond 500, and a batch in doubt goes unchanged to the next. |
| Let the owner ask for the text | Cheaper for long scripts, but older owners would not ask, just while an upgrade changes owners. It is the next step if the cost matters. |

**Cost.** One connection at a member sent 20,000 calls in a pipeline, on four shared cores. Calls a second, in two runs:

| script | before | after |
| --- | --- | --- |
| 150 bytes, sent by `EVAL` | 39,000 and 79,000 | 52,000 and 80,000 |
| 20 KB, sent by `EVAL` | 40,000 and 76,000 | 5,900 and 5,800 |
| 20 KB, sent by `SCRIPT LOAD` | 41,000 and 75,000 | 77,000 and 93,000 |

A wrong guess was that the owner's SHA-1 set that rate. It now finds a known text by comparison, which spares its thread, but one
connection is no faster: a batch holds nine such calls, and a connection has one under way. Many connections were not measured.

Another connection's `SCRIPT FLUSH` no longer takes away a script that this one sent by `EVAL`. In Redis it does.

**Tests.** The script of this name, `ioredis-runs-half-of-every-transaction-with-a-script`, and the router's `tests/scripts`.

# The clients' and the cache's wrong answers

Six known wrong answers were open at acb43d2d. Each section gives the cause, the options and the price.

## A read showed a sale that the group then lost

A read sent a message, waited until it was stable, and then looked at the state. By then the replica could have applied later commands, which were not stable.
If `apply` failed at those on the other replicas, and this one crashed, they were gone. The read heeded the others' warnings, but those had yet to come.

With two of three replicas held inside `apply`, readers at the third saw 4 of 25 sales in Python and 3 of 25 in Go. They now see none (`clients/a-read-shows-a-sale-that-the-group-then-loses`).

| option | verdict |
| --- | --- |
| Look, then send | One message. But after any view change the look may be stale and must be repeated, and Go's `look` keeps what it finds by side effects, so it may run only once |
| Look when the read's own message is delivered | One message. But `look` would run on the member's thread, with its panics and thread-locals, and on copies that are in doubt |
| **Send again if the look saw later commands** | Chosen. It replaces the second wait for agreement in both clients. A read beside writes can take two rounds |

The recipe of the sidecar and of `Group::barrier` does not have the fault, since it reads first and then waits until *all that was read* is stable. The sidecar's page did not say how to know that of another sender's message, and now does.

## W468: reads of a `BCAST` client that were never named

A script's unnamed keys are known only from its reply, which can come after the walk that names keys. So they are invalidated with the reply, and never cached. Nothing is remembered, so nothing can race.
`GETEX` names its key, so it is noted like any read, and stays cached. So is `SET ... GET`, which the design had missed: `SET seat buyer NX GET` is the manual's own claim, and answers with a value that it leaves in place.
Noting every write was dropped, since a bulk load would push the real reads out of the table. The trial patch also named keys outside the client's prefixes.

## W332: Go replicas in two zones

`Join` now refuses types that can hold a `time.Time`, unless the process's zone is the one that the program declares. The asking for zones is gone from both clients.
Zones are compared by their transitions up to 2100, since one from `/etc/localtime` has no name.

The design also removed the zone that a Go command names. That stays. A Berlin fleet that met the refusal could answer it with `TZ=UTC`, and its old logs would then replay differently in silence.
Still not compared: two programs that declare different zones, over a time from the initial state or from Python. That is like two programs with different `apply`.

## S281: any server's word made a request the operator's

| option | verdict |
| --- | --- |
| An outsider refuses its own clients | It stops no liar, and the `NOTHALTED` replies of a refill for many groups would change |
| The owner checks the connection's name | Not enough: a member relays for outsiders, and the `Sender` in a batch is the liar's own word |
| **The first server that sees a batch from outside the roster marks it** | Chosen. Owner and relay run one function, and the replica gives a marked caller no rights |

The mark was first checked before all else, which hid the better errors for a late or unnamed refill, and left their tests through outsiders proving nothing. It is now checked last.
The replica also took an order with no operator at all, for routers of 0.2.0. That is refused now. During a roll, a relay or an owner of 0.3.0 still believes anybody.
The price is that a file for several groups must be sent to a member of each. The error points to `status` and gives no address, since a replica knows none.
The gain is small: a thief who has a server's whole disk has the operator token too.

## W59: a command for every group omitted one

The design was to refuse until a process has heard from every server of its file. Taken alone, that fails the first `SCAN` after any server dies, and every `SCAN` in a fleet large enough always to have a dead one.
So a process asks from its start, and may take the word of another that has heard from all. Only the file's first server asks everybody, and the rest ask eight, so a cold start takes a number of questions that is linear in the fleet.
What still fails is a restart of the whole fleet without one server, or an upgrade beside a dead one, and only where every group has a prefix. `INFO` names the server.

**The design was wrong to call that a whole cure.** If every server of the old file was absent at the `init`, all answer, and none knows (`operator/every-server-of-an-old-file-was-absent`). No census of that file can tell.
`init` could refuse while another group's whole roster is silent. That would close it, unless rosters have moved too, but it would also forbid adding a group during another's outage, which four scripts do. It was not built. A directory of groups cures it outright.

## "0 keys" after a crash

A restarted server loads its log only when the group can resume. Until then its replica is empty, and reported that as the group's size, with the default limit.
A copy now counts only if it has been in a view since its last reset. The count is not in the log's header, so `status` says that it is not known. Putting it there would need a new format, and it would be stale by up to a checkpoint.

## What moved

A forged sender and a forged memory limit are outside the fault model, and are in `security.md`. W46, H39 and H40 are faults of client libraries, and are in `cache-clients.md`. Their tests still run, marked `stated limit`.

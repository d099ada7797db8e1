# A held confirmation outlives a refill

A model reviewer listed late confirmations among the wrong answers that had a cure left to try. Cured for a server that is paused, and open for one that is not.

**How it shows.** A pipeline reads from a stalled group, and buys a seat in another. Its server has the confirmation, and must hold it behind the first reply. It is paused, the seat's group loses every disk, and after the refill it sells the seat. The server wakes, and says `OK` too. The refill steps rule this out only if the operator kills every silent server, as they say.

**Cause.** [W48's cure](bugs/2027-01-09-w48-confirmation-after-a-pause.md) asks again for a confirmation that arrives after a pause. This one arrived before it, and waits in the connection's outbox.

**Options.**

| Option | What is wrong with it |
| --- | --- |
| `RESUME` waits for silent servers | The reply can as well come between the export and the `RESUME`. A server that answers can hold it for 10 s too. |
| Close a connection that has held replies through a pause | Any pause of 300 ms would then fail pipelines that span groups. |
| Tell the client `INDOUBT` with no question | The same. |
| Ask the group only whether it has had a loss | The key may have moved to one that has, as in [W627](2027-01-10-a-paused-server-confirms-a-seat-that-moved-and-was-lost.md). |
| Ask again for whatever has been held for 300 ms, paused or not | Not built. It would cure the rest. But a move, a failover or overload holds many replies that long, so writes that are confirmed today would be in doubt if their keys had moved or their group were down, and an overloaded group would get more reads. That needs measuring. |

**Fix.** One rule now holds until a reply leaves its slot: after a pause, no confirmation is passed on until its group has vouched for it.
A connection keeps the keys, the epoch and the last gain of pieces of each write whose reply waits (`confirmations.rs`). After a pause those replies stay in their slots,
and the lane reads their keys, many to a batch (`lane/doubts.rs`). If that is answered in the same epoch, they go. After a loss, a move, an error or the group's timeout, that reply alone becomes `INDOUBT`, and the connection stays open.

| Where a judged reply waits | |
| --- | --- |
| Behind another group's, from the owner or from this server's own member | Covered |
| For the other groups' parts of one command | Covered |
| A blocking pop's, behind an earlier reply | Covered, and the job is offered back if it is in doubt |
| A blocking pop's, for one look at its socket | Not covered |
| A renewal of Redisson's locks, or an operator's write | Left out: the first grants nothing new, and a halted group would refuse the read |
| In the output of a client that does not read | Not covered, like its socket |

**Cost.** Each held write keeps a copy of its request, or only of its keys if that is over 256 bytes. Its effect on throughput has not been measured.
After a pause such replies take one more round, or up to 10 s more if their group is silent.

**What is left.** A server that is never paused holds a reply for up to 10 s, and a scripted refill takes less. The refill steps' wait rules that out.

**A wrong lead.** W627's script showed its bug once with this fix. The shell that had started it had ended, so the stopped server got `SIGHUP` and `SIGCONT`, and rightly said `OK` before the loss. Ending the shell then does the same without the fix.

Nothing can recall a reply that is in a socket.

The same list said that a refill can miss a piece, if it is exported before the directory has told the group its keys. That has not been staged. An assignment that halts a group changes the epoch that a refill must name, and one to a group that is halted already could do the same.

**Tests.** `a-paused-server-releases-a-held-confirmation-after-a-refill`, which showed it before, and the router's `tests/held`. The script of this entry's name now stages what is left, and is expected to fail.

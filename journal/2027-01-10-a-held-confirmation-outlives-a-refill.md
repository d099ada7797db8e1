# A held confirmation outlives a refill

A model reviewer listed late confirmations among the wrong answers that had a cure left to try. Open.

**How it shows.** A pipeline reads from a stalled group, and buys a seat in another. Its server has the confirmation, and must hold it behind the first reply. It is paused, the seat's group loses every disk, and after the refill it sells the seat. The server wakes, and says `OK` too. The refill steps rule this out only if the operator kills every silent server, as they say.

**Cause.** [W48's cure](bugs/2027-01-09-w48-confirmation-after-a-pause.md) asks again for a confirmation that arrives after a pause. This one arrived before it, and waits in the connection's outbox.

**Options.** None has been built.

| Option | What is wrong with it |
| --- | --- |
| `RESUME` waits for silent servers | The reply can as well come between the export and the `RESUME`. A server that answers can hold it for 10 s too. |
| Close a connection that has held replies through a pause | Any pause of 300 ms would then fail pipelines that span groups. |
| Before releasing a confirmation that has been held for 300 ms, ask its group whether it has had a loss since, and close the connection if so | This is the one to try. It costs a round trip, and fails the connection if that group is down by then. |

Nothing can recall a reply that is in a socket.

The same list said that a refill can miss a piece, if it is exported before the directory has told the group its keys. That has not been staged. An assignment that halts a group changes the epoch that a refill must name, and one to a group that is halted already could do the same.

**Test.** The script of this name, which is expected to fail.

# A refusal that overtook a view

## The problem

The outside check failed `refusals` once, on two busy cores (seed 795962255, bout `undo_edit`, at dcec508). A member was in view 36 for 3 ms and was then retired.
Its client was answered `NOGROUP` on one connection, and 3 ms later read view 36 on the other. So a member that went on to another view had an untied send refused.

The node drops the views that the application has not *taken* when a stay ends, so by its own account no refusal precedes a view. But taken is not read.
The sidecar takes an event to put it in a reply, and the library takes a view and then holds it for up to a second while its note is written.
The second road needs no sidecar. Both reach new sends, and sends that were still queued.

## The options

- **Hold the refusal in the sidecar.** That leaves the library's held view, and every other user of `read_ahead`.
- **Hold it in the node.** The simulator would cover it, but a group can be forgotten (a leave that times out, `remove`, a shutdown) while its view is still unread.
- **Hold it in the library's handles, which outlast all that.** We chose this: `unread_view.rs`. Until a view other than the first of a stay is acknowledged, `NotMember` waits.

`Excluded` waits as well. Otherwise the view and `excluded` could come in one reply, and a client that waits for its sends on reading `excluded` would never acknowledge the view.

The price: an application that hangs on a view and is evicted for it has its queued sends refused only when it goes on, or drops its events.
Barriers are not held. A barrier is tied to its view, and that view has ended whichever comes next.

## What we guessed wrong

[The first such finding](2027-01-04-checking-the-operator.md) was mended by having a leaver's sends wait until its stay is over. That took the end of the stay at the node for its end at the client.

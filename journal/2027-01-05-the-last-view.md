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
- **Hold it in the library's handles, which outlast all that** (732ef51). Until a view other than the first of a stay was acknowledged, `NotMember` waited.
  That narrowed "Every send gets an answer". An application that hung on a view and was evicted had no answer until it went on, and one that awaited a send while handling the view never went on.
- **Hold it for a limited time.** That needs a timer which outlasts the server, and still needs an answer for when the time is up.
- **Refuse with a new reason.** It would still be a refusal from a member that then reads another view, and clients would have a new word to learn.
- **Answer *in doubt* at once.** We chose this: `unread_view.rs`. Sends that were under way get the same answer at the same moment, so every client handles it already.

A view that `Events::next` has returned has been read, so from then on sends are refused as they always were. One from `read_ahead`, as in the sidecar, counts as read once it is acknowledged.
`Excluded` waits for that, so that every send after it is refused.

The price: a send that nobody delivered is reported as in doubt, if the stay ends while a view is on its way.
Barriers are refused at once. A barrier is tied to its view, and that view has ended whichever comes next.

## What we guessed wrong

[The first such finding](2027-01-04-checking-the-operator.md) was mended by having a leaver's sends wait until its stay is over. That took the end of the stay at the node for its end at the client.

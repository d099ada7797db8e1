# `init` said "not started" of a group that it had started

**How it showed.** Twelve real caches were made slow to take their events. The founder was evicted for that before it had taken the first view, and the others went on.
`init` said that the founder had reached another plan, and advised running it again. If the founder's application stays hung, it fails after ten seconds instead.

**Cause.** `Server::found` took an order for successful only if its server was in the primary, or had a note of a new epoch. A blank server gets its first note only once its application can be handed a view.

**Fix.** An order has also succeeded if its founder has been a member of a new epoch, and knows that to have had a second view. To hear of a primary that it was never in is not enough.

**Test.** `an_order_has_succeeded_although_its_founder_was_evicted_before_it_took_the_first_view` gets `NotFormed` without the fix.

**Cost.** None. `Node::lasting_epoch` is new, and only reads. No format or rule of the protocol changes.

## Attempts to break it

An independent reviewer only read this. Success needs an epoch that this server was a member of, that had a second view, and that it had neither noted nor known to have lasted when the order came. So the group has really started.
The epoch could be that of an order given a moment earlier, if its founder had not yet taken the first view. And it may have stopped again since, as after any success. Neither loses anything.

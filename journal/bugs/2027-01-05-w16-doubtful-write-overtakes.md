# W16: a write that got `INDOUBT` landed after the next write of its key

**How it showed.** `SET seat first` got `INDOUBT` while it was stuck in a connection. `SET seat second`, behind it in the same pipeline, went by another path and got `OK`. The first then arrived, and undid it.

**Cause.** A queue freed a batch's keys when it gave the batch up. An owner refuses an old batch only if it has seen a later one from the same origin, and a queue takes a spare origin while another batch is in doubt.
So the two writes could have different origins, either way round.

**Fix.** The queue remembers each batch that it gives up, with its term. Before it sends anything more in that term, including the reads that follow a write, it asks the owner for the batch's fate, which makes the owner refuse the batch from then on. Only a definite
answer counts. A batch is forgotten once it has that answer, or once the route is from a later view, since nothing more can then be applied in its own. A route that merely lacks the term does not count, as it may come from a member that lags.

**Tests.** `a_write_that_was_given_up_on_never_lands_after_the_next_write_of_its_key` plays both orders of origins, and fails without the fix. `a_batch_that_was_given_up_on_is_remembered_until_a_route_is_from_a_later_view` covers the pruning.

**Cost.** One more round trip to the owner for each batch that was given up, before that partition's next requests. No format changes.

## Attempts to break it

An independent reviewer **broke it** in a unit test. Batches that were given up on were forgotten once a route had a greater view id. A wrong clock can give an older epoch the greater id, and a member that slept through the loss still hands out that route,
after which the old write landed behind the new one. A batch is now forgotten for a later view of its own epoch, and otherwise only when 256 have piled up.
`a_route_from_another_epoch_does_not_free_the_keys_of_a_batch_that_was_given_up_on` fails without that.

The review's script can no longer be played as it stands, since the outsider's first requests do not go through its proxy. Presumably they use the connection that a member made while the group was starting (W6).
A copy that first waits 7 s shows the bug at 20d61ca at both settings, and at neither with the fix.

A second reviewer ran that copy too, and it held at both settings. That the script no longer fits is no fault of the product: it needs the outsider to dial through its proxy, which nothing promises.
The project's test demands more than the script where they overlap, since it plays both orders of origins and requires the owner to refuse the late batch. It ran only at `committed`, and now runs at `stable` too.
It has the owner in the same process, so only the script has the fence travel through another member.

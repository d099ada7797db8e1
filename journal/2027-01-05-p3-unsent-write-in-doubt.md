# P3: a write that was never sent got `INDOUBT`

**How it showed.** A server outside a group, idle or paused since before a loss, answered `INDOUBT` to 9 to 11 of its first 30 writes, at once or after 10 s, although the group was healthy.
`writes_in_doubt_hold_up_no_other_key` failed for this, and was ignored.

**Cause.** When it heard of the new view, `Trip::carry` dropped the question that carried the batch and called the batch lost, even if that question was still dialling the old owner, or was about to be turned back by a new process at that address.
No member can speak for a view from before a loss. If a later epoch had lost nothing, they all said `Unknown` until the search timed out.

**Fix.** The question now goes with the batch when it is set aside, and runs beside the search. If no member can tell, its own outcome decides: a batch that was not delivered, or was turned back, is sent to the new owner.
A ledger says `Forgotten` for a view before its first, so a batch that really is in doubt is answered at once.

**A second fix,** by an independent reviewer. A server that had just woken from a pause wrote into a connection whose close it had yet to read, and after a loss that write got `INDOUBT`.
A server outside the group now asks the owner for the route before a write, for a second after it has itself been idle or paused, and whenever the owner has answered no question that was asked in the last second and the connection is already open. It sends the write only if that route has its term.
It does not ask an owner that has carried out a batch in that term within the last second, nor while its usual round trip is 250 ms or more, when the question would add to an overload.
That costs such a write one more round trip, and adds `Channel::is_connected` to the library. `an_outsider_that_wakes_after_a_loss_sends_no_write_into_a_closed_connection` fails without it.
A first attempt tested only connections that were already open, and the check from outside still saw one `INDOUBT`, 102 ms after a server woke. A second took any answer after the pause as proof, and it saw one more, after 14 ms.

A write that is sent to an owner within a second of its last answer can still be in doubt after a loss. It was then under way as the group lost its data, which is a cause that the manual gives.

**Tests.** `a_write_that_was_never_sent_is_not_in_doubt_when_its_route_turns_out_to_be_from_before_a_loss` is deterministic, and fails without the fix. `writes_in_doubt_hold_up_no_other_key` is no longer ignored.

**Cost.** After a loss, a write that is in doubt is answered only once its connection has failed, or its dial has. No format changes.

## Tests that changed

- `writes_in_doubt_hold_up_no_other_key` and its sibling have the same steps, and run at both settings of `answer_at`.
- Two tests in `ledger.rs` expect `Forgotten` in place of `Unknown` for a view before the ledger's first. Neither says that the batch was not applied, which is what they guard against.

## Attempts to break it

An independent reviewer reran the review's script, which passed, and the check from outside with outsiders that sleep through a loss. That showed two writes in doubt in one minute, which led to the second fix above.
With that fix, before its two exceptions were added, the seed that had broken the second attempt ran for two minutes with none. `Trip::resolve` was only read, and no order of its two answers was found that repeats a write. The changed tests are as strict as they were.

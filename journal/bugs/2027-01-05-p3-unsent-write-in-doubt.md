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

**A third fix** rests on no timer. The library now calls a request not delivered if its connection ended before taking it, and on Linux it asks the kernel whether the peer has closed a connection before it writes a request there.
So a write is never in doubt for having gone to a process whose end had already reached this machine. That costs one system call for each write of requests.
`a_request_is_not_written_behind_a_close_that_has_yet_to_be_read` fails without it.

Pongs that wait through a server's own pause do count as slow round trips, so five of them turned the question off, as was suspected. While servers seem slow, an open connection is now tested once its owner has answered nothing for four seconds.
`an_open_connection_is_tested_after_a_long_pause_even_if_servers_seem_slow` fails without that.

**What is left.** An owner's machine vanishes and closes nothing, and the group is formed anew with a loss, all within a second of that owner's last answer (four, while servers are slow). A write that comes then is in doubt.
The outsider sees exactly the same if the owner vanished just after applying the write, and no member of the new epoch can speak for the old. So its fate cannot be known once it is sent.
A question before every write would double what an outsider sends, and would still leave one round trip. `known_issue_a_write_within_a_second_of_a_silent_loss_is_not_in_doubt` is the expected failure.

**Tests.** `a_write_that_was_never_sent_is_not_in_doubt_when_its_route_turns_out_to_be_from_before_a_loss` is deterministic, and fails without the fix. `writes_in_doubt_hold_up_no_other_key` is no longer ignored.

**Cost.** After a loss, a write that is in doubt is answered only once its connection has failed, or its dial has. No format changes.

## Tests that changed

- `writes_in_doubt_hold_up_no_other_key` and its sibling have the same steps, and run at both settings of `answer_at`.
- Two tests in `ledger.rs` expect `Forgotten` in place of `Unknown` for a view before the ledger's first. Neither says that the batch was not applied, which is what they guard against.

## Attempts to break it

An independent reviewer reran the review's script, which passed, and the check from outside with outsiders that sleep through a loss. That showed two writes in doubt in one minute, which led to the second fix above.
With that fix, before its two exceptions were added, the seed that had broken the second attempt ran for two minutes with none. `Trip::resolve` was only read, and no order of its two answers was found that repeats a write. The changed tests are as strict as they were.

Another independent reviewer attacked the third fix, since a wrong `NotDelivered` would apply a write twice. Bytes leave the node in one place, which forgets the unsent requests under the same lock.
No output moves from one connection to another, and a dial beside a late handshake has a connection of its own. That last was only read.
`no_request_is_both_seen_and_called_not_delivered_through_resets_cuts_and_relays` sends small and large requests over TLS while connections are reset, cut, relayed and replaced. A longer form of it saw 35,848 requests arrive, and 265 fail by the new rule, and none was among both.
It passed 20 of 20 runs on two busy cores. With a planted mistake, which forgets the unsent requests only once the node has nothing more to write, it failed in one run of three, so it is a search and no proof.

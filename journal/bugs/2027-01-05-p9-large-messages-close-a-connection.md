# P9: large requests or replies closed a healthy connection

**How it showed.** A hundred requests at once, each with a reply of 256 KiB, all failed on loopback. Twenty large writes through an outsider with a slow uplink failed after 10 s, although they needed four.

**Cause.** A connection was closed once 16 MiB was queued, even if its task had not yet had a turn. And a guest's ping waited behind its own request, so it heard nothing and hung up with the request half sent.

**Fix.** While 4 MiB are queued, `ask` waits, and a request from that peer is sent back as `Deferred` before the application sees it. That arrives behind the replies, and `ask` then sends it again.
A server that is in the middle of a guest's frame tells it so every 100 ms.

Both of the review's reproductions pass.

**Tests.** `a_burst_of_large_requests_or_of_large_replies_is_answered_once_each`, `a_request_that_takes_seconds_to_cross_is_not_taken_for_silence` and those below.
The first fails if requests neither wait nor are put off. The second turned out to pass without its fix, since it gave the asker empty reads, which count as signs of life. It no longer does, and now fails if `Receiving` is not sent.

**Cost.** The wire format has two more variants, `Head::Receiving` and `Envelope::Deferred`, and an older server closes a connection on either. A deferred request crosses twice.

## Bursts of replies and of one-way messages

An application that took many requests first, and then gave over 15 MiB of replies at once, lost those beyond that. And 16 MiB of one-way messages at once still closed the connection.

**Fix.** A reply is always kept. Requests are put off from 4 MiB on, so a peer that does not read holds no more than that and the replies to what the application had in hand. The cache may have thousands of small reads in hand, each with a large answer,
so it keeps the old limit through `Request::reply_if_room`, and its askers try again. A one-way message that would pass 15 MiB is dropped alone: `send` cannot wait, and the receiver's inbox already declines what does not fit.

Queued messages are now counted by the memory that they hold. They were counted by their length, and each held 512 bytes at least, so a peer that asked and never read could hold some 400 MB of short refusals before it was hung up on.

**Tests.** `replies_beyond_15_mib_that_are_given_at_once_all_arrive` and `a_burst_of_one_way_messages_closes_no_healthy_connection` were the expected failures, and have only been renamed. `replies_that_are_given_only_if_there_is_room_stop_at_15_mib` holds the cache's limit.

**Cost.** One-way messages beyond 15 MiB are lost, as they were before together with the connection. An application that uses `reply` bounds its own memory by how many requests it takes at once. No format changed.

### Tests that changed

`replies_that_do_not_fit_are_dropped_and_only_a_peer_that_never_reads_is_hung_up_on` demanded the bug. It is now `one_way_messages_that_do_not_fit_are_dropped_and_replies_are_kept` and `a_peer_that_asks_and_never_reads_is_hung_up_on`, which hangs up after as many messages as before.
`a_request_that_takes_seconds_to_cross_is_not_taken_for_silence` is stricter, as said above.

## Attempts to break it

An independent reviewer reran the reproduction with a slow uplink, which passes, and read each path of `Deferred`. It is sent only for a request that the application has not been given, and the next try has a new number.

`requests_that_are_put_off_while_connections_break_are_seen_at_most_once` is new. It asks for 1,000 replies of the largest size, a hundred at once, and resets the connection among them.
No request was seen twice, nor seen after `NotDelivered`, in 13 runs, of which 12 were on two busy cores.

**Keeping every reply** was only read, by another independent reviewer. A peer that asks and never reads is still bounded at the servers that are shipped: the roll call answers one request at a time, and the cache uses `reply_if_room`.
The only user of one-way messages is `owners`, whose notes may be lost and are made up for, and no document promises that one arrives. The two tests that replace the old one are as strict about hanging up, and also forbid it too early.

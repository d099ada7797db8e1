# P9: large requests or replies closed a healthy connection

**How it showed.** A hundred requests at once, each with a reply of 256 KiB, all failed on loopback. Twenty large writes through an outsider with a slow uplink failed after 10 s, although they needed four.

**Cause.** A connection was closed once 16 MiB was queued, even if its task had not yet had a turn. And a guest's ping waited behind its own request, so it heard nothing and hung up with the request half sent.

**Fix.** While 4 MiB are queued, `ask` waits, and a request from that peer is sent back as `Deferred` before the application sees it. That arrives behind the replies, and `ask` then sends it again.
A reply that would pass 15 MiB is dropped alone, and its asker gets `NoReply`. A server that is in the middle of a guest's frame tells it so every 100 ms.

Both of the review's reproductions pass.

**Tests.** `a_burst_of_large_requests_or_of_large_replies_is_answered_once_each`, `a_request_that_takes_seconds_to_cross_is_not_taken_for_silence`, and `replies_that_do_not_fit_are_dropped_and_only_a_peer_that_never_reads_is_hung_up_on`.

**Cost.** The wire format has two more variants, `Head::Receiving` and `Envelope::Deferred`, and an older server closes a connection on either. A deferred request crosses twice.
An application that takes many requests first, and then gives over 15 MiB of replies at once, still loses those beyond that. 16 MiB of one-way messages at once still close the connection.

## Attempts to break it

An independent reviewer reran the reproduction with a slow uplink, which passes, and read each path of `Deferred`. It is sent only for a request that the application has not been given, and the next try has a new number.

`requests_that_are_put_off_while_connections_break_are_seen_at_most_once` is new. It asks for 1,000 replies of the largest size, a hundred at once, and resets the connection among them.
No request was seen twice, nor seen after `NotDelivered`, in 13 runs, of which 12 were on two busy cores.

The two limits under "Cost" are the rest of this bug, and now have expected failures: `known_issue_replies_beyond_15_mib_that_are_given_at_once_are_dropped` and `known_issue_16_mib_of_one_way_messages_at_once_close_a_healthy_connection`.

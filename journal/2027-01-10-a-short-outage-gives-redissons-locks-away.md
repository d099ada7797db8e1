# A short outage gives Redisson's locks away

**Found by** a model tester, on fe8d3bce.

**How it showed.** A group had no majority for 13 s, and was back 8 s before its locks' end. Another client got 1,900 of 3,000. With five locks, a busy client and an outage of 18 s, it got all five. 0.4.0 keeps them in both cases, since Redisson tries again after `CLUSTERDOWN`.

**Cause.** Since 1b9124e2 the server answers 1, and undertakes to try again itself. But it keeps those renewals with the connection. `review_renewals` drops them beyond `RENEWALS_BYTES`, and Redisson's pool reuses its latest connection, so 160 KiB is all that a pass gets. `close_if_stranded` drops them too, as does any other close.

**Fix.** A server says 1 only of a renewal that it keeps. The room is now the whole server's, 32 MiB, and is taken before the answer. A renewal that finds none waits for its group, and gets its refusal, as in 0.4.0. A connection that has renewals in hand is not closed as a stranded one.

**Left.** A client that closes its own connection still takes its renewals with it. Beyond the room, a refusal ends the pass, which is W633.

**Tests.** `a-short-outage-gives-redissons-locks-away`, and the router's `a_renewal_that_there_is_no_room_to_keep_gets_its_groups_refusal`.

# A move leaves a gap in a channel

Found by a model tester of 0.4.0 (P613).

**How it shows.** A server is paused across a move. Its pattern subscriber hears message 42 and then 54, and is disconnected only afterwards.

**Cause.** The source's feed closes such subscribers when it comes to the gift. The target's feed, with later messages, may arrive first. A channel's own subscribers were already closed in time, since their channel has a new home.

**Fix.** An owner's news lists its group's pieces whenever they have changed. If that shows a new gain, subscribers of patterns and keyspace events are closed before any of its messages is passed on.

**Cost.** A subscriber that reconnects between the two feeds' news is closed twice.

**Tests.** `a-move-leaves-a-gap-in-a-channel`, which showed by chance, and `a_pattern_subscriber_is_closed_before_it_hears_from_a_group_that_has_gained_keys`, which always does.

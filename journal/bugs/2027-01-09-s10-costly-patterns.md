# S10: one long pattern or channel name hung a server or a group

**Found by** a model tester, on 0.2.0.

**How it showed.** One `PUBLISH` to a channel of 1 MB, beside four patterns of 1 KB, took a group down. One `PUBSUB CHANNELS` with a pattern of 1 MiB hung a server for over 20 s.

**Cause.** Matching can take the product of the two lengths, and the router's matching had no limit.

**Fix.** There is no unlimited matcher any more, and each caller has a safe answer when its work runs out. `PUBLISH` counts too few, which the manual allows. An owner sends the message on unmatched. The subscriber's own server closes the subscriber, since it may have missed a message. `PUBSUB CHANNELS` is refused. Those listings share one ration of the server's time, which also pays for their replies, so a pipeline of them cannot hang it either. A limit on a channel's length was rejected: it would break programs, and 8,000 patterns are as costly on a short one.

**Test.** `a_costly_pattern_costs_only_its_own_client`, which failed before the fix, and two scripts in `tests/bugs`.

**Cost.** `PUBSUB CHANNELS` takes a pattern of 1 KiB, and `CONFIG GET` 16 KiB. `PUBLISH` stops counting after some thousands of patterns that begin with a wildcard.

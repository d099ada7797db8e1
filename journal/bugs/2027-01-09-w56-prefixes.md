# W56: tracked prefixes had no limit

**Found by** a model tester, at 106a1f9c. A server took 26 MiB of them. Its interest no longer fitted a message, and other clients got no invalidations.

**Cause.** Only subscriptions counted against the manual's 8 MiB.

**Fix.** Prefixes count against the same total. W52's cure covers the silence that followed.

**Tests:** `tracked_prefixes_count_against_the_limit_until_their_client_stops_tracking`.

**Cost.** None within the limit.

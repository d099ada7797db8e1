# One decision's news could be too large to send

**Found by** a model tester, by reading 0.2.0.

**How it showed.** One `MSETEX` of 1,200 keys of 8,000 bytes, beside a tracking client and a subscriber to keyspace events, made 29 MB of news for their server. Its feed stood still until it counted as lost, and went on only once the subscriber had been closed.

**Cause.** One edit can be three events, each with its key, and a message between servers has 24 MiB.

**Fix.** Such news is sent as a gap, at once: subscribers are closed, and tracking clients drop everything.

**Test.** `news_that_is_too_large_to_send_is_a_gap_and_later_news_arrives`. Its first form passed without the fix, since the feed recovers when the subscriber has gone.

**Cost.** None.

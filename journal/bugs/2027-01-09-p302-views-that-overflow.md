# P302. A durable group reported a loss although its logs had everything

**Found by** durable seeds 61584792 and 110018663, the second with 11 members.

**Cause.** A member whose application is too many views behind gives up its place, and drops what is queued. Its state in memory then leads to none of the later views, so it proves nothing. Its log has them all, but only a server with no state read its log. A restart would have helped.

**Fix.** Such a server goes back to its log, as after a restart, if there is no primary and no other server has a state from its last view. Its application must be taking events, or every recovery would wait for the load. It does not once it has confirmed a founder, which may count on the chunks in its memory.

The first version lost a race in the second seed, where a founder began before the others had started to load. A server that is about to load now says so, and is waited for.

**Test.** `views_that_overflow_most_budgets_lead_to_no_report_of_a_loss`, which was an expected failure.

**Cost.** That recovery waits for the log to be read, and the application is reset.

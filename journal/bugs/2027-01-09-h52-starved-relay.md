# H52: a starved relay left healthy servers' writes in doubt

**Found by** a model tester, in the cure for W48. A relay ran for 20 ms in every 350. Writes through it got `INDOUBT` after 10 s.

**Cause.** A paused relay turns a confirmation into `InDoubt`. The asker counted that as a good answer, and used the same relay again.

**Fix.** `InDoubt` through a relay counts as that relay's failure, so the next attempt goes another way.

**Tests:** `a_relay_that_withholds_a_confirmation_is_not_used_for_the_next_attempt`, and the script `a-starved-relay-leaves-healthy-servers-writes-in-doubt`.

**Cost.** An owner's own `InDoubt` looks the same, and may cost a dial.

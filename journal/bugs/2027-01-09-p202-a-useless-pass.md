# P202. A founder of 0.2.0 leaves the others a useless pass

**Found by** a model tester of [the rule for consent](../2027-01-09-one-rule-for-consent.md), which brought it. It is open, and no cure has been tried.

**How it showed.** A fleet of 20 was upgraded beside a dead server. Two minutes after a reload, `init --absent` started a new group on a founder of 0.2.0. After a power cut that group waited for the dead server.

**Cause**, by reading. Each gap gets the order's mark as a pass, but that founder's epoch has another nonce. The servers had stopped looking for the group by then.

**To try.** A server with a gap should look at the group after each order. In a large fleet, one must do that for all.

**Test.** `a-founder-of-0.2.0-leaves-a-useless-pass`.

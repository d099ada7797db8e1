# P202. A founder of 0.2.0 leaves the others a useless pass

**Found by** a model tester of [the rule for consent](../2027-01-09-one-rule-for-consent.md), which brought it.

**How it showed.** A fleet of 20 was upgraded beside a dead server. Two minutes after a reload, `init --absent` started a new group on a founder of 0.2.0. After a power cut that group waited for the dead server.

**Cause**, by reading. Each gap gets the order's mark as a pass, but that founder's epoch has another nonce. The servers had stopped looking for the group by then.

**Fix.** Such an order's record names no founder. A server with a gap then drops its passes for the group, and looks for it as after a reload, when one server asks for all.

**Cost.** If that order fails, the earlier epoch has lost its passes until it is seen again.

**Test.** `a-founder-of-0.2.0-leaves-a-useless-pass`.

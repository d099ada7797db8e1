# A group was created before the audit (W615)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** After an adoption from an old copy, a script that kept trying to create a lost group got in, and 100 seats were sold again.

**Cause.** The doubt ended when every group ran, and the audit came after that. `create` waited only for the first.

**Fix.** There is one doubt, and the entry that ends it has the last of the ledger. No group starts before then, even one whose creation the hint has. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/a-group-is-created-before-the-audit`, and `a_creation_that_the_hint_has_is_not_carried_out`.

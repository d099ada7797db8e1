# The audit revived keys that were removed (H614)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** After an adoption with no loss, `status` said that keys were lost which had been removed on purpose, and backups were refused.

**Cause.** The audit believed a group's first share, and a gift to a group that no longer existed.

**Fix.** Only the ledger is a hint for a group that is in it, and a sure group's gift is no claim. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/an-audit-revives-keys-that-were-removed`, with `CASE=gift`, and `keys_that_were_removed_are_not_revived_by_a_first_share_or_a_gift`.

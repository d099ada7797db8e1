# W104. The gone resumed beside servers that had lost their records unnoticed

**Found by** a model tester. After a rebuild through 0.2.0, a restore from before the upgrade, or a deletion, 100 of 100 seats were sold twice.

**Cause.** A used directory with no `known-orders.json` passed for one that had seen no order.

**Fix.** A record that is missing or unreadable has a gap. See [the rule](../2027-01-09-one-rule-for-consent.md).

**Tests.** `the-gone-resume-beside-outsiders-rebuilt-on-0.2.0`, in its three cases. `a-deleted-record-still-withholds-consent` demanded this bug, since the deleted file could have been the only record in reach. It now demands that the group waits for the last server, and then returns with no restart of the one whose file was deleted.

**Cost.** Each upgraded server asks the fleet twice, and each group once. A fleet that is upgraded by a full stop needs all its servers, or `force`.

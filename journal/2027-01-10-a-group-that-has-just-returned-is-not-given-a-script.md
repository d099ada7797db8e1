# A group that had just returned was not given a script

**Found by** a model tester, in [the cure for a script that is loaded in an outage](2027-01-10-a-script-loaded-in-an-outage-stays-unknown.md).

**How it showed.** A group stalled for 3 s under calls of one script, and a second was loaded meanwhile. The group served again, answered `NOSCRIPT`, and ran the rest of the transaction.

**Cause.** A check that got no answer marked the group as silent for 10 s, whatever it said later.

**Fix.** The mark lasts only until the group is next heard from.

**Test.** The script of this name.

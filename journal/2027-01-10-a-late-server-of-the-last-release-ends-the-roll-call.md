# A late server of 0.4.0 ends the roll call

Found by a model tester of [the `.roll` file](2027-01-10-who-is-on-the-roll.md). 0.4.0 has no roll call, and overlooks such a server always.

**How it shows.** An upgraded server adopts, and the roll call waits for f, which is frozen and which no copy lists. A server that was named as absent returns on 0.4.0, and the first is restarted. `recover` then says that every group is serving, f's group can be created again, and 100 seats are sold twice.

**Cause.** The controller places the old server in the directory. That becomes the controller, and ends the doubt by its own rules, which ignore a name with no entry.

**Fix.** While a roll call waits for a server with no entry, the controller places no group on a server of 0.4.0. It is the rule by which [an adoption refuses](2027-01-10-a-controller-of-the-last-release-ends-the-roll-call.md). The directory stays smaller until the upgrade. The script therefore no longer demands that it grow.

**Not covered.** By reading, an old server can still end the doubt if it was in the directory before such a name was learnt, or is put there by `apply` or a rollback. [A test shows it for `apply`](2027-01-10-a-directory-of-the-last-release-ends-the-roll-call.md).

**Test.** `a-late-server-of-the-last-release-ends-the-roll-call`.

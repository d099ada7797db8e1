# A directory of 0.4.0 ends a roll call early

Found by reading [the cure for a late server](2027-01-10-a-late-server-of-the-last-release-ends-the-roll-call.md), and then shown by a model tester. 0.4.0 has no roll call, and overlooks such a server always.

**How it shows.** The roll call waits for f, which is frozen and which no copy lists. d returns on 0.4.0, and the operator puts it in the directory with `apply`, which gives no warning. The other member is restarted. `recover` then says that every group is serving, f's group can be created again, and 100 seats are sold twice.

**Cause.** Only the controller's own placements avoid a server of 0.4.0. Once it is the controller, that server ends the doubt by its own rules, which ignore a name with no entry. An old server can also be in the directory before the roll gains the name, or be rolled back there.

**Fix.** No refusal can cover a rollback, so the directory's own bytes do it. 0.4.0 stops editing for good if it cannot read an entry, or if its state says that it may have lost one. During a doubt, entries now travel under a new tag, and snapshots set that flag beside a second field that only this release reads. Hashes and copies are unchanged, so old servers still follow the record.
An adoption in doubt places the directory on upgraded servers, so that none has to stop. It is refused only if none is upgraded, unless it is the fleet's first. That replaces the narrower rules about names with no entry.

| Other option | Why not |
| --- | --- |
| Have `apply` refuse the roster | It leaves the rollback, and the server that was there first. |
| A made-up group that never runs, which 0.4.0 would wait for | With no roster, old servers and commands reject the whole record. With one, a server must join it, and `status` tells the operator to remove it. |
| Made-up voters, so that an old controller has no majority | It needs as many as there are servers, and must be kept up through every joint change. |
| Upgraded servers withhold their reports from an old controller | The old ones can be a majority. |
| A setting of the directory's group that 0.4.0 rejects | Old members keep running the earlier one. |

**Cost.** A member of 0.4.0 that has seen a doubt stays stopped after its upgrade if it has saved its state, and so does a member that it is the donor of. When one becomes the controller, `status` says to run `adopt` again, which `recover` does. A fleet that is wholly on 0.4.0 must upgrade one server before this release's command recovers its directory in doubt. A first adoption of a mixed fleet always waits for the upgrade, where an old controller used to end it by chance.

**Left.** 0.4.0's own `adopt` starts a directory by its own rules.

**Tests.** `a-directory-of-the-last-release-ends-the-roll-call`, also with `CASE=rollback`, `a-server-of-the-last-release-drops-another-from-the-roll` with `CASE=directory`, and `the_last_release_takes_a_directory_in_doubt_for_a_lost_one`.

# A directory of 0.4.0 ends a roll call early

Found by reading [the cure for a late server](2027-01-10-a-late-server-of-the-last-release-ends-the-roll-call.md), and then shown by a model tester. 0.4.0 has no roll call, and overlooks such a server always.

**How it shows.** The roll call waits for f, which is frozen and which no copy lists. d returns on 0.4.0, and the operator puts it in the directory with `apply`, which gives no warning. The other member is restarted. `recover` then says that every group is serving, f's group can be created again, and 100 seats are sold twice.

**Cause.** Only the controller's own placements avoid a server of 0.4.0. Once it is the controller, that server ends the doubt by its own rules, which ignore a name with no entry.

**What to try.** Refuse such an edit of the directory's roster, by the same rule.

**Not shown.** A server of 0.4.0 that is in the directory before the roll gains the name. In one try, with `a-server-of-the-last-release-drops-another-from-the-roll` and b left on 0.4.0, the doubt was over by the time that f's witnesses had been upgraded. `status` exited with 0 and did not name f, but the others sold none of f's seats.

**Test.** `a-directory-of-the-last-release-ends-the-roll-call`.

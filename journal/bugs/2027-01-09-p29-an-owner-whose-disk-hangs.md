# P29: at committed, an owner whose disk hung was not replaced

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** All writes waited for the whole 4 s of the hang.

**Cause.** An owner said that it was behind only if its application had a backlog.

**Fix.** A member that has waited 100 ms for its log is behind too. Its successor takes over, unless that is no better off.

**Tests.** `tests/bugs/promises/one-hung-disk-stops-writes-at-committed`, with three servers and with five. The longest write now takes 0.13 s.

**Cost, and what is left.** One more lock for each batch of notices.

**A regression, found by a model tester.** With every sync taking 120 ms, the owner changed 15 times in 25 s, since a successor that had just synced always seemed better off. The 100 ms now count from twice the disk's usual wait, which is a running mean. The owner changed once, and a hung disk still costs 0.13 s. The price is that an owner whose disk has long been steadily slow is not replaced, as in 0.2.0. Test: `tests/bugs/disks/equally-slow-disks-make-owners-take-turns`.

That only made it rarer: see [P41](2027-01-09-p41-owners-take-turns.md).

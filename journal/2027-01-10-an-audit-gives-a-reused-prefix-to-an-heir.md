# The audit gave a reused prefix to an heir (W617)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** An unrelated group that had lost data inherited a healthy group's prefix, and 100 holds were taken. A weakened script had hidden another form, in which both groups held the prefix.

**Cause.** A piece that a sure group had passed on went to any group with a loss, and a reuse was not looked for then.

**Fix.** There are no heirs. A piece goes to the hint's holder only where no sure group has its keys. Routers also had to forget the dropped piece, which showed once the script went on until every key was served. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/an-audit-gives-a-reused-prefix-to-an-heir`, and `an-audit-takes-a-reused-prefix-from-a-halted-group`, which now forces the archive, refills it and resumes it.

# An audit that was too large to record let no group resume (H610, in part)

**Found by** a model tester, on the programs of 0.4.0.

**How it showed.** Fifty tags had moved, beside 60 long prefixes. After an adoption the audit never ended.

**Cause.** Its result was one entry, and each piece repeats every longer prefix.

**Fix.** The result takes as many entries as it needs. Groups that lose pieces come last, so a new controller finds every piece in the hint. A single move or group that outgrows an entry is another bug. [The roll call](2027-01-10-the-roll-call.md) has the options and the costs.

**Tests.** `tests/bugs/managed/an-audit-too-large-to-record-lets-no-group-resume`, and `a_large_result_takes_several_entries_and_no_piece_is_missing_in_between`.

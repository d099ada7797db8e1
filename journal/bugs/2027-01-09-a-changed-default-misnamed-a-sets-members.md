# A changed default gave one member of a set another's patch

**How it showed.** A model found it while checking [the cure for H79](2027-01-09-h79-a-changed-record-in-a-set.md). Two frozen tickets in a set differed in their tier, and one had a zone. Once the program's default tier had changed, the other had the zone, in silence. Other changes to the record made the snapshot unreadable. No release had this.

**Cause.** A member's name left out the fields that equalled the program's defaults, so one name meant different members to two programs.

**Fix.** A name has every field that JSON has. If no member has that name, the fields that both programs know must pick out exactly one.

**Failed attempt.** With defaults in the names, a price of `0` sorted after `0.5` and its copy, `0.0`, before, so the snapshot was refused. A space now ends each scalar.

**Test.** `tests/bugs/clients/python-a-changed-default-misnames-the-members-of-a-set`: its four ways failed before the fix. `tests/clients/test_values.py` has the failed attempt's case.

**Cost.** Names are longer. If the common fields pick out no member or several, a patch that does more than join frozen copies still refuses the snapshot.

**Replaced.** [Members no longer have names](2027-01-09-w151-a-sets-members-had-names.md).

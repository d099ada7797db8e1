# W155. A record's own check refused the state's snapshot

**How it showed.** A model tester put infinity in an `int` whose record refuses 0. A clean stop saved nothing, and the seat was sold again. So it was for `None` in place of a record or a list, and for a count that `apply` took below what its `__post_init__` or its `Meta` allows.

**Cause.** Only msgspec's decoder made records. It runs their checks, and takes no value of another type, so the client fed it stand-ins. Two earlier cures chose better stand-ins.

**Fix.** No check refuses what `apply` has made. If the decoder refuses a state, `assembly.py` builds it part by part with the patch's true values. It still runs a record's hook, which may work out an attribute, and ignores its objection. The stand-ins and the lax decoder are deleted. A later program whose types do not fit still refuses the snapshot.

**Test.** `clients/python-a-checked-infinity-in-an-int-or-a-union-loses-every-sale`, two cases in `test_values.py`, and the negative seeds of `shapes.py`. All were seen to fail without the fix. 6,000 generated states came back exactly.

**Cost.** A later program's stricter check no longer refuses an old snapshot. A state that the decoder takes is read as before.

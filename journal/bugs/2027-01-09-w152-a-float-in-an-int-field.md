# W152. A float in an `int` field lost the state at a stop

**How it showed.** A model tester found it, with `/` in place of `//`.

**Cause.** The JSON could not be read back, so not even the plain copy was saved.

**Fix.** A scalar that is not of its type is read as a stand-in, and the patch puts it back. A reader allows that only where the patch has a value, and infinity stands in as 10^308. Saving what cannot be read was rejected: it would replace a durable group's good log. So `None` in place of a record still gets `NotSaved`.

**Test.** `tests/bugs/clients/python-a-float-in-an-int-field-loses-every-sale-at-a-stop`, and `test_a_later_program_gets_no_stand_in_for_what_it_cannot_read`.

**Cost.** Such a state is read in a loop of Python, as one with infinity is.

**Failed attempt.** The snapshot first only counted its stand-ins. A model tester had a later program spend that count on a renamed enum, and sell a seat again. It also found that a stand-in of 0 for infinity failed a record's own check. See `python-a-later-program-gets-stand-ins-for-real-values` and `python-a-validated-record-with-infinity-loses-every-sale-at-a-stop`.

Another check refused 10^308 (`python-a-record-that-allows-only-infinity-loses-every-sale-at-a-stop`). Such a state is read again with infinity itself. That needs msgspec's lax mode, which would hide a later program's changed types, so it is not the first try.

# W154. A Go pointer to a field of the state became a pointer to a copy

**How it showed.** A model tester found it. A restarted replica sold ann's seat to bob.

**Cause.** The check for overlapping memory left out the state's own.

**Fix.** It is included, so such a state gives no snapshot, as the manual says.

**Test.** `tests/bugs/clients/go-pointer-to-a-field-of-the-state-sells-a-seat-twice`.

**Cost.** None.

# W150. Replicas that failed with one text at different steps differed

**How it showed.** A model found it by reading. With three logs that filled at three different seats, the replicas gave ann 1, 2 and 3 seats, in Python and in Go.

**Cause.** Only a `MemoryError`'s digest covered the state.

**Fix.** The digest covers the state after every failure that can come from the machine, and so does the note in the log. Two kinds follow from the data alone, as a `ValueError` does, and are left out: an `OSError` with no `errno`, and a runtime error in Go. Buyers can cause those in bursts, and a pass for each would get members evicted. Python's digest also no longer fails for a dict with numbers as keys.

**Test.** `tests/bugs/clients/replicas-that-fail-with-one-text-at-different-steps-differ`, and `test_equal_states_have_one_fingerprint`.

**Cost.** A pass over the state for each such failure: 0.1 s for 100,000 strings in Python.

**Two faults in the first fix**, which a model tester found. A program with one more field halted at its replay of such a note. So the digest now names the state's types, and a program with other types compares only the error. And the digest was of JSON alone, which lacks infinity. `a-new-field-turns-an-old-rejection-into-a-halt` and `replicas-that-differ-by-an-infinity-pass-for-alike` show them.

**A third.** At first only a deliberate `PermissionError` was left out. Twelve `TimeoutError`s, at 0.7 s each for 50,000 records, got a slow replica evicted, which halted the group. A burst of real system errors still can (H152, `system-errors-in-a-large-state-halt-a-healthy-group`), and so can Go's own panics in a far larger state. One pass for each note, at its place in the order, would avoid that, but needs a second round of questions and was not built.

A socket's timeout has no `errno` either, as a model tester showed with `python-replicas-that-time-out-at-different-steps-differ`. So the error must also come from a `raise` statement, outside any handler.

**The short cut for errors that `apply` raises itself was deleted.** The standard library raises too, as at a future's timeout, and replicas then differed in silence: `tests/bugs/clients/python-replicas-whose-futures-time-out-differ`. Such errors now cost a pass over the state, as in H152.
One assertion of `test_equal_states_have_one_fingerprint` demanded that short cut, and now demands that different states differ.

# A snapshot changed the state

**How it showed.** A model tester found it. A restarted replica sold a sold seat.

**Cause.** Decoding ran `__post_init__` again, split shared objects, and dropped embedded or clashing Go fields.

**Fix.** Those types are refused, and each snapshot is decoded and compared with an outline of the live state. Shared objects are listed in the snapshot and joined again. Refusing them would have stopped the snapshots of programs that harmlessly keep one order under several seats.

**Test.** `test_a_shared_object_stays_one_object` and `test_a_value_that_would_come_back_changed_gives_no_snapshot` failed with the old client. Go has `values_test.go`.

**Cost.** In one Python run on a busy machine, a million strings took 45 ms to encode, and now hold the member for 132 ms, with 670 ms of checking in another thread that shares the interpreter's lock. 200,000 dataclasses took 1.4 s to check. Go was not timed. Unexported fields of a Go type with its own JSON methods are trusted.

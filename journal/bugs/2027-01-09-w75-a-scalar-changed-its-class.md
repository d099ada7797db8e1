# A StrEnum came back as a str

**How it showed.** A model tester found it. `is Status.SOLD` was false at a restarted replica.

**Cause.** The check compared scalars with `==`.

**Fix.** It compares classes and zones too, and each difference becomes one of the [patches](../2027-01-09-snapshot-patches.md).

**Test.** `tests/bugs/clients/python-snapshot-check-passes-values-that-change-type`, and `test_a_value_keeps_its_class_and_its_zone`.

**Cost.** A patch for each such value. The program that loads it needs the class.

# W481. A zone that one machine lacked left a Python replica different

**How it showed.** A model tester's `apply` called `ZoneInfo` with a name that one machine did not know. That replica alone rejected a confirmed sale, and sold the seat again.

**Cause.** `ZoneInfoNotFoundError` is a `KeyError`, so it was not among the errors that can come from the machine.

**Fix.** It is now.

**Test.** `clients/python-a-missing-time-zone-at-one-replica-sells-a-seat-twice`, which showed it before.

**Cost.** A name that no machine knows costs as much as any such error.

**H483 is its price, and is open.** A client of 0.2.0 rejects such a command and never says so, so new replicas stay in doubt, and halt when it goes. A model tester showed that with `clients/python-a-mistyped-zone-beside-0.2.0-stops-and-halts-the-group`. The double sale was worse, so the cure stays.

# One wrong replica stopped the right ones

**How it showed.** A model tester found it. It had missed one claim, so it applied a second, at which the others raised `PermissionError`.

**Cause.** They took the word of a copy that was itself in doubt.

**Fix.** By [the rule for doubts](../2027-01-09-replicas-in-doubt.md), a copy's word counts only up to its first doubt.

**Test.** `tests/bugs/clients/one-wrong-replica-stops-every-right-one`.

**Cost.** None.

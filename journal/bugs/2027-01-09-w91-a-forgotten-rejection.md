# A local failure was forgotten after 1,024 rejections

**How it showed.** A model tester found it. A stalled replica had a `MemoryError`, went on without the sale, and sold the seat again.

**Cause.** A member that had forgotten the command replied as one that had failed.

**Fix.** By [the rule for doubts](../2027-01-09-replicas-in-doubt.md), only a record of the same failure clears a doubt.

**Test.** `tests/bugs/clients/a-local-failure-is-forgotten-after-1024-rejections`.

**Cost.** None.

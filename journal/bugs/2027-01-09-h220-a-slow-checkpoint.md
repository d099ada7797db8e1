# H220: a slow snapshot kept a durable member out

**Found by** a model tester.

**How it showed.** A client needed 22 s to encode its snapshot. It was a good donor, but never rejoined after a restart.

**Cause.** A checkpoint had the time limits of a stop, 20 s or 3 s.

**Fix.** It has a donor's, a minute for each part.

**Test.** `tests/bugs/core/a-slow-snapshot-keeps-a-durable-member-out`.

**Cost, and what is left.** A request that an application drops without `ABORT` is repeated after a minute. Meanwhile `status` still names the donor.

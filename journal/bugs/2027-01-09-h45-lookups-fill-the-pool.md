# H45: silent DNS took every thread that could write the log

A model tester found it. Lookups and log writes shared the runtime's pool of 512 threads, and a fleet of 600 names filled it.

**Fix.** Each lookup of a peer has a thread of its own. There is still at most one for each server. The operator port's surveys use another runtime's pool.

**Test.** `tests/bugs/deploy/a-dns-outage-blocks-the-log`. The original restarted three servers of 600, which no longer resume since W19's cure, so it could not be played. Now four of five restart, and the other names come by a reload. Without the fix it shows what the original did: a member out for 10 s, and 516 threads.

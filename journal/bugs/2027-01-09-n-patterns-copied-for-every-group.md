# Patterns were copied for every group without limit

**Found by** a model tester, by reading 0.2.0.

**How it showed.** With 150 groups and 50,000 patterns, which is half of what a server took, the server held 1.1 GiB. Each further `PSUBSCRIBE` stopped its buyers for 2 s. With 10,000 it was 0.4 s, and with 1,000, 0.05 s (a debug build).

**Cause.** Every group is sent all of a server's patterns, keyspace channels and tracked prefixes whenever they change, but they counted only once.

**Fix.** Their copies have a limit of 32 MiB. Sending only what changed would lift it, but needs a new message.

**Test.** `a_pattern_counts_once_for_each_group`, which failed before the fix.

**Cost.** With 150 groups, a server takes about 2,100 distinct patterns of 40 bytes. Up to four groups nothing changes.

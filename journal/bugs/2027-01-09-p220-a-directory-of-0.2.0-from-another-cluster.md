# P220: another cluster's directory of 0.2.0 halts a healthy group

**Found by** a model, by reading. It is open.

**How it shows.** A server starts on the directory of its namesake in staging, which only 0.2.0 has used. Its group takes the newer note for a second history, and halts.

**Why there is no cure.** No file of 0.2.0 names a cluster or an address. The same bytes come from a server of the right cluster that was forced from nothing, and sold seats. Its group must halt then. [Later directories](2027-01-09-another-clusters-directory.md) name their cluster.

**Test.** `tests/bugs/recovery/a-directory-of-0.2.0-from-another-cluster-halts-a-group`.

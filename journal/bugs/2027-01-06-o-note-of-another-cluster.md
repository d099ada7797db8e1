# A note from another cluster halts a healthy group (open)

**How it showed.** An independent tester of the fixes found that [the fix for a side that ended unmet](2027-01-06-o-side-that-ended-unmet.md) had caused this. A machine from a staging cluster took the place of c, and kept its data directory, with the note of a later group of the same name.
The cache halted with nothing missing. If the staging roster had other servers, the group also waited for those, and `status` said `two_primaries`. It happened in 6 runs of 6.

**Cause.** A note of a later epoch is taken for a sign of a forced side, and a note does not say which cluster it is from.

**Why it is open.** To compare identities would not do, because a side that is forced onto rebuilt servers has another identity too. The note or its directory would have to record the cluster.
That changes a format, and needs a rule for a cluster that is renamed, whose notes must go on counting. It was not attempted.
The earlier fix stays, since without it the sales of a forced side are lost and sold again without a word, which is worse than a needless halt.

**Test.** `known_issue_a_note_from_another_cluster_halts_nothing`, on real processes.

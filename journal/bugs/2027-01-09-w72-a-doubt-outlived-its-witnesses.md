# A rolling upgrade cleared a doubt, and lost a sale

**How it showed.** A model tester found it. A new Python replica could not read a 0.2.0 Go replica's time. The Go replicas were upgraded and took its snapshot, and the seat was sold again.

**Cause.** A copy in doubt gave snapshots. Its readers inherited the doubt, so all seemed to have failed.

**Fix.** By [the rule for doubts](../2027-01-09-replicas-in-doubt.md), it gives none. One that cannot read a command stops for good if a member does not reply, as 0.2.0 does not.

**Test.** `tests/bugs/clients/rolling-upgrade-clears-a-doubt-and-sells-a-seat-twice`.

**Cost.** A snapshot waits for the doubts that it holds.

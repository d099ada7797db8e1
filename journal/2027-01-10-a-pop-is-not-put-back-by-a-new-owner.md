# A pop is not put back by a new owner

Found by a model tester of the fixes. It is the cost of [never undoing a delete](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md). 0.4.0 puts nothing back. Open.

**How it shows.** Sixteen workers half-closed at random while servers were restarted gracefully, and 62 of 13,815 jobs were lost. With kills and pauses it was 32 of 12,074. Before that cure, such runs lost none. The worker's server now logs each loss.

**Cause.** Only the old owner knows whether it answered a delete that made no edit.

**To try.** Make an edit of such a delete if its key has a loan, and let every member keep the loans. Members that run 0.4.0 or were filled from a snapshot would still have none.

**Test.** The script of this name, which is expected to fail.

# H482. An error at one replica stops a view of two (open)

**How it showed.** The model that cured [W337](2027-01-09-w337-the-only-right-replica-leaves.md) met it as that cure's price.

**Cause.** The wrong replica waits for a third member before it leaves. The right one used to go on answering, with the only right copy.

**One cure was undone.** It let the wrong replica leave a view of two. After a passing error, that recovered in 16 tries of 16. But a durable member there resumes from its own log, so a lasting error made six views a second, and the group did not recover even when the third server returned.

**Left to try.** Leave only once for each command, or fetch the other's state by `ASK`.

**Test.** `clients/an-error-at-one-of-two-replicas-stops-both`. It also checks that nothing is lost once the third is back.

# H482. A lasting error at one replica stops a durable view of two (open)

**How it showed.** The model that cured [W337](2027-01-09-w337-the-only-right-replica-leaves.md) ran two replicas with unlike initial states. One joined again six times a second, and the other answered nothing.

**Cause.** It is that cure's price. A view of two cannot drop a member, so the wrong replica resumes from its own log, and fails at the same command. The right one used to go on answering, with the only right copy.

**Left to try.** The wrong replica could fetch the other's state by `ASK`, without leaving.

**Test.** `clients/a-lasting-error-at-one-of-two-replicas-stops-both`. It also checks that nothing is lost once the cause is gone.

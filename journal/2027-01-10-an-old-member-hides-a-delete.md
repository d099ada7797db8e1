# An old member hides a delete from a pop that is put back

Found by a model tester of [the replicated loans](2027-01-10-a-pop-is-not-put-back-by-a-new-owner.md), whose first version had left it as a limit.

**How it shows.** The owner is upgraded, and a member is not. A client of that member deletes a queue that a pop has just emptied. The pop is then put back, after the confirmed delete.

**Cause.** A member answers a write that makes no edit by itself, and one of 0.4.0 knows no loans.

**Fix.** While it has any loan, an owner gives marks only to members that have consented, as they already do for the reserve of memory. To end the loans at such a member's question would also be safe, but would lose jobs throughout a roll.

**Cost.** Until it is upgraded, such a member sends all its reads to the owner, in a group that has had a blocking pop.

**What is left.** A delete that has its mark before the group's first pop, and is run after that pop has been applied. The member would have to stall for a whole round between the two. This was reasoned, and not staged.

**Tests.** `an-old-member-hides-a-delete-from-a-pop-that-is-put-back`, and the replica's `a_member_that_has_not_said_that_it_keeps_loans…`.

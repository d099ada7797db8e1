# A learner waited a minute for a hung donor

**How it showed.** One server of three restarted, and the application of its donor hung. A view of two can evict nobody, so nothing became stable until the learner gave up after 60 s, and joined through the other member.
No promise was broken, since a view of two stops at one fault. In larger views the donor is evicted, and the learner moves on within about a second.

**The cause.** The learner cannot tell a hung donor from one that takes long over a snapshot.

**The fix.** The donor can. If its application is hung and has not even taken the request, while another member's does not lag, it drops the feed. The learner then gives the next donor its turn.
An application that has taken the request still has its minute, since it may be writing a large snapshot.

**The test.** The story `a_learner_turns_from_a_hung_donor_that_cannot_be_evicted` fails without the fix.

**The cost.** A learner may begin again if its donor's application pauses for over half a second just as it is asked.

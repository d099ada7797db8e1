# A suspended member takes old answers for a majority (open)

**How it shows.** Seed 6200066950 broke *minority-refuses*. A member in a minority was suspended with its clock stopped, and the other was paused. On waking it read an answer that had been waiting, and reported a majority.
It takes sends until it finds the others silent again. Nothing can be committed meanwhile, so those end in doubt, and nothing is lost. [An earlier entry](2027-01-04-fresh-majority.md) already knew of this.

**The cause.** An answer is fresh if its question was asked lately by the asker's own clock, and that clock stood still.

**Not fixed, and not yet tried.** To leave a minority a member could need a second answer, to a question that it asks after the first has come. That would cost a round trip at every heal, and needs the seeds run again.

**The test.** `known_issue_a_suspended_member_does_not_take_old_answers_for_a_majority`, a story that is expected to fail.

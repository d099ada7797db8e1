# P6, in part: one crash can halt a group of three (open)

**How it shows.** One member of three has been evicted, and is being admitted again. Another crashes within a round trip of that decision. The group forms anew and says that data may have been lost, so a cache halts.
The review saw it in 2 of 9,000 seeds with one crash. In its reproduction nothing is lost.

**The cause.** The survivor has accepted a successor, so it cannot swear that its view was the last.

**Not fixed, and not yet tried.** A sound cure has to ask the proposal's joiners whether they installed it, which is one more rule in recovery, and needs the models first.

**The test.** `known_issue_one_crash_while_an_evicted_member_rejoins_loses_nothing`, a story that is expected to fail.

# P307. Gone servers that return with their state hold up the next restart (partly open)

**Found by** a model tester of [P300's cure](2027-01-09-p300-false-second-histories.md). After a true `force`, the gone came back with their old fleet file, and the group's next recovery never finished.

**Cause.** At first their files were a second history. Once those gave way, they were still participants, since they had called the founder. But a server with a state votes for no founder that it does not name.

**Fix.** A server has no say if it has only a file from before the order, names none of the new roster, and is named by no answer. The same recovery would have gone ahead while it was dead, so no new plan is allowed. It is still asked for its consent.

**Cost.** None.

**What is left.** In a group that is not durable, any note of an unknown epoch withholds consent, since a wrong clock may have numbered a later one lower. Silence is no consent there, so the same argument does not hold, and that rule was left alone.

**Tests.** `recovery/a-gone-servers-log-stops-the-next-restart` and `the_gone_hold_up_no_recovery_with_their_old_fleet_file`. The expected failure is `recovery/a-gone-servers-save-stops-the-next-restart`.

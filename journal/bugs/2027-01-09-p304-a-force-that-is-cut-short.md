# P304. A `force` must be repeated after a crash in its first moments (open)

**Found by** [a review](../2027-01-08-twelve-seeds-traced.md). Nothing is lost by it. These are arguments, and nothing was built.

**If the command is cut short,** the servers cannot finish it by themselves. The operator vouches that the gone are stopped only until the command ends.

**If the power fails just after it,** the founder may be the only server with the new epoch's log. One log may be an old copy, so it proves nothing, as after any lone founder's crash. The command could wait for a second disk, but the same crash would then cut it short, and need the same second `force`.

**Test.** `known_issue_a_force_outlasts_a_power_cut_that_follows_at_once`.

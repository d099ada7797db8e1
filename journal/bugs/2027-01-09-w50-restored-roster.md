# W50. A roster that was restored from before a move became a second primary

**Found by** the simulator, which then excused it.

**How it showed.** One old server slept through a move, and the others were restored from before it. They recovered the group beside its new roster.

**Cause.** A recovery with no witness asked only the servers that its notes and files name.

**Fix.** Such a founder first needs the consent of the whole fleet. The simulator's excuse is deleted.

**Tests.** `a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing`, which was an expected failure, and planted mistake 273. Two stories recovered with no witness beside dead servers. They now show that it waits, and goes on once those are deleted from the fleet or named in a `force`.

**Cost.** One dead server anywhere in the fleet makes such a recovery wait for `force`. It already reported a possible loss.

Six fixed seeds then missed their five seconds, since the simulator healed only the roster. It now heals the outsiders too while such a founder waits for them, and does not restart its clock.
The change dealt seed 61584792 anew, which was the only test of `views_that_overflow_most_budgets_lead_to_no_report_of_a_loss`. A story now shows that known issue.

**What is left.** A model tester showed the same second primary when the move's servers were new to the fleet, so that the old files do not list them: `a-sleeper-founds-beside-a-roster-restored-from-before-the-fleet-grew`. The cure is to make every recovery with no witness wait for `force`. It was not tried.

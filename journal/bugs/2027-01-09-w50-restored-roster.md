# W50. A roster that was restored from before a move became a second primary

**Found by** the simulator, which then excused it.

**How it showed.** One old server slept through a move, and the others were restored from before it. They recovered the group beside its new roster.

**Cause.** A recovery with no witness asked only the servers that its notes and files name.

**Fix.** Such a founder first needs the consent of the whole fleet. The simulator's excuse is deleted.

**Tests.** `a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing`, which was an expected failure, and planted mistake 273. Two stories recovered with no witness beside dead servers. They now show that it waits, and goes on once those are deleted from the fleet or named in a `force`.

**Cost.** One dead server anywhere in the fleet makes such a recovery wait for `force`. It already reported a possible loss.

Six fixed seeds then missed their five seconds, since the simulator healed only the roster. It now heals the outsiders too while such a founder waits for them, and does not restart its clock.
The change dealt seed 61584792 anew, which was the only test of `views_that_overflow_most_budgets_lead_to_no_report_of_a_loss`. A story now shows that known issue.

## When the move's servers were new to the fleet

A model tester showed the same second primary when the old files do not list the new servers: `a-sleeper-founds-beside-a-roster-restored-from-before-the-fleet-grew`.

**Fix.** A note records its file's birth, as [a log does](2027-01-09-w39-a-copy-votes.md). A copy still names servers and rules out a first start, but cannot show that the group has not moved. It stays marked until its server has seen the group running. A start stamps the notes of 0.2.0.

Making every recovery with no witness wait for `force` was rejected on paper. It takes back the released rule that one survivor restarts a group, and gains only where most of a roster is rolled back block for block, which is N2.

**Tests.** That script, which sold 100 seats twice before, `a_sleeper_beside_copied_notes_from_before_the_fleet_grew_founds_nothing`, and planted mistake 50. Half of the simulator's old disks are now such copies.
`lose_power_after_a_move` played a power cut by copying a note back. It now links the file, and demands the same. The outside check allows a `force` beside a note that it has copied back.

**Cost.** A recovery with no witness waits for `force` beside a copied note, as it did beside a lost one.

## The outside check

Its short form failed `mends` with seed 2763832546. Two servers of three crashed, and one came back on a recent copy of its disk, so the group waited for `force`, as this cure demands. The check allowed that only for its older copies, and now does for both kinds.

## Beside 0.2.0

A model tester showed it again with a backup that 0.2.0 had written, and with a sleeper that ran 0.2.0. A note with no stamp passed for an original, and that release ignores `is_restored`.

**Fix.** A note with no stamp may be a copy, and counts as one until its server has seen the group running. So a start no longer stamps it. A server with such a note tells a founder of 0.2.0, in the first round, that the note is illegible, unless the answers prove without it that the group has not moved. To say so in every answer was rejected on paper: it would spoil the witnesses' proof in each upgrade of a group of two.

**Test.** `a-sleeper-founds-beside-a-roster-restored-from-before-the-upgrade`, also with `CASE=sleeper` and `CASE=both`.

**Cost.** If most of a group crashes on 0.2.0 and comes back on this release with no logs, the survivor waits for `force`.
Two model testers reported that wait, which is P201. It stays, since those disks have the same bytes as the restored ones. To trust them until `format = 7` would sell the script's seats twice again.

**A regression.** A model tester found that `auto_init` never recovered beside a survivor of 0.2.0. That saw good notes in the standings, and so never asked the fleet. A survivor is now shown an illegible note there too, once nothing else is missing. A member that waits to resume is not, since it would take that for an objection. The test is `auto-init-never-recovers-beside-a-survivor-of-0.2.0`.

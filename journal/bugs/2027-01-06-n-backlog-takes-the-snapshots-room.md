# A survivor's backlog took the room that its snapshot needed

**How it showed.** An independent tester of the fixes to learners gave a survivor three times its state of 40 MB in free disk, under 25 MB of sends a second, with a slow donor. It was reset before it had the whole snapshot, twice in three runs.
When the members were then killed, its 200 stable sends were gone. That is the known issue of [a survivor with no room](2027-01-05-w3-survivor-wipes-its-state.md), although the README's advice had been followed.

**Cause.** The messages that pile up behind a snapshot spill to the same disk, and both files could fill it to the same reserve. If the snapshot's was the first to find it full, the learner took its next snapshot as it came.

**Fix.** A backlog stops once less than twice its own size is free, so it takes at most a third of the disk. Several groups' backlogs together can take more, so the README's advice now counts them.

**Test.** `a_backlog_leaves_two_thirds_of_a_small_disk_to_the_snapshot`. In two runs of the tester's script the survivor was no longer reset, so the rest could not be played. It stayed out, with its state, for the minute that the load lasted.

**Cost.** With under 3 GiB free, a join under heavy load starts over sooner. The test of snapshots that grow side by side now opens its files as snapshots, and is otherwise the same.

**Without the fix.** With a backlog's reserve put back to that of a snapshot, `a_backlog_leaves_two_thirds_of_a_small_disk_to_the_snapshot` was seen to fail.

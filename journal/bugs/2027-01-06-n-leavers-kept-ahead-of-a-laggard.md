# Two leavers were kept, and the only member that stayed was dropped

**How it showed.** An independent tester of the core suspected it by reading. In the simulator, two members of three were asked to leave at each quarter of a millisecond around the moment when the third was found lagging.
For about 5 ms, the flush knew of both leaves and still made a view of the two leavers. Both resigned, and the group formed anew with "may have lost", which halts a cache. Any earlier, it lost nothing.

**Cause.** A successor must keep a majority, and leavers made that up before those whom the verdict drops. The coordinator also did not wait for a laggard's promise, and only a member that has promised can be kept.

**Fix.** If no other member that has promised is staying, the coordinator waits for laggards as for any straggler, and does not drop them. Reordering the reserves would not have been enough, since the laggard's promise was often not among them.
The rules of safety are as they were: only reporters are kept, and a majority of them.

**Test.** `a_laggard_is_kept_if_all_the_others_are_leaving` fails without the fix. An independent tester tried to break it with 74 moves or double SIGTERMs around a laggard's eviction, and all ended with their state.

**Cost.** Such a flush can wait half a second longer. If a move leaves a group with only members that lag, the group waits for them, where the retiring servers used to go on without them. No format changes.

**What stays.** A member does not count as leaving if it is asked to after it has promised, or while it still waits for its own sends. The laggard is then dropped, and every member of the next view stops.
Nobody is left who could tell whether that view committed anything, so the group must say that data may have been lost: `known_issue_two_leaves_lose_nothing_while_the_third_is_being_dropped`.
The same holds, and rightly, for as long as the laggard is out of the view. [Two attempts at a fix failed](2027-01-06-o-leavers-go-too-soon.md#two-leaves-as-a-laggard-is-dropped-open).

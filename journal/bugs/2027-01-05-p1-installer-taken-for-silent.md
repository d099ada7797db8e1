# P1: a graceful leave made a healthy member report a minority

**How it showed.** With one member of three 40 ms away and behind a busy sender, the graceful leave of another made the sender report `minority` and refuse about a hundred sends.

**The cause.** A member that is fetching the cut answered questions for only 500 ms from when it began, even while chunks were arriving. It was then silent in a view of two.

**The fix.** The 500 ms count from the last chunk that arrived (`installer.rs`). A cut is finite, so this ends.

**The test.** The story `a_member_that_is_still_fetching_the_cut_keeps_its_place`, whose sends are refused without the fix. The review's reproduction no longer shows the bug.

**The cost.** In a larger view such a member used to be evicted after half a second. It now holds up stability until it has the cut, so long as a frame reaches it every half second, just as it did before the view changed.

## Attempts to break it

An independent reviewer read the change, and saw the story fail without it. The review's reproduction no longer shows the bug. The faults in the middle of a fetch that are recorded under P2 brought no hang.

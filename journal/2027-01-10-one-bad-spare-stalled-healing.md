# One bad spare or member stalled healing (H615)

**How it showed.** Model testers found two ways. A spare with too small a disk failed 50 times in 75 s, was given an hour, and held the fleet's only turn to move. And when a member's full disk held up a move, each healthy spare was tried, blamed and banned.

**Cause.** The controller knew only that a newcomer was late, and whether it called itself a learner.

**Fix**, in `controller/healing.rs`:

- A learner reports how often it has had to begin. After three fresh starts, or in another process, it is not catching up, and gets only `replace_after_s`.
- A willing newcomer's time does not run while some member has yet to ask for it.
- A move that takes over `replace_after_s` gives up its turn, and its newcomer takes no other group meanwhile.
- A server that has failed is the last choice, and is not banned.

**A wrong guess.** Counting only new transfers left the small disk's group short. That learner keeps its feed, and retries only its checkpoint, so those failures count too.

**Rejected.** Calling off a move that a member holds up frees the turn only for a moment, since the same group is at once the most urgent again.

**Cost.** Slow transfers can overlap, with more of them after each `replace_after_s`. A fleet whose only spare is bad tries it again and again. A learner of 0.4.0 gives no count, and still gets its hour.

**Tests.** `managed/a-spare-with-a-small-disk-stops-every-replacement`, `managed/a-stuck-move-bans-every-healthy-spare`, and `viewsync-directory/tests/fleet/healing.rs`. `placing_seeds.rs` had demanded that no group ever move beside another. It now allows that once the other has had its `replace_after_s`, and still catches mistake 40.

**Seen, and left.** Of 1,000 seeds of `placing_seeds.rs`, where 50 run by default, 181, 462, 613 and 887 replace a server too soon after a zone's return, before this change and after it. Two others, which had left loads uneven, now pass. In 181 it is after 56 s, where 60 are wanted. A controller cannot see a brake in its first ten seconds, and the zone returned in those.

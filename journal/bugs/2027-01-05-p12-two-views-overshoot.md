# P12, in part: two views each overshoot the budget

**How it showed.** With every member sending messages of the largest size across a view change, nine members with 1 MiB held 4.5 MiB, where 4.0 is promised. Forty with 8 MiB passed their 18 MiB.

**The causes.** A closed view's chunks were freed only at the beat after this member's own stream had become stable in the next. And a member can wedge before it hears that a chunk is stable, so it keeps that chunk beside its sender's next one.

**The fix, for the first cause.** A closed view that holds more than its window is freed as soon as any stream of the next view is stable (`flush/closed.rs`).
The story `a_closed_view_that_overshoots_is_freed_as_soon_as_the_next_is_stable` fails without that. It costs such a view a few milliseconds of freeing just after the flush.

**An attempt that was taken back.** Having the installer free all that every member of the next view holds kept the forty within the bound too. But since W4's fix a founder replays from those very chunks, which are held and not yet delivered.
To lose them is worse than to overshoot, so it was taken back.

**The fix, for the second cause,** frees only [what a sender's next chunk proves to be stable](2027-01-05-p12-offered-chunks.md), which every member has delivered. `a_true_cut_of_two_large_chunks_from_each_sender_is_fetched_within_a_small_budget` fails without it.
No story does: `forty_members_keep_a_budget_of_8_mib_across_a_view_change` passes either way.

**A third cause** kept forty with 1 MiB over the bound by one message. A sender that knew its last chunk to be stable sent in the next view at once, to members that had wedged before they heard so, and still kept that chunk in the closed view.
Its first chunk in the next view proves the same as its next in the old one, since what is unstable in both counts against one share. So the closed view frees those too, again only if there is no other room (`ClosedView::make_room`).
`a_sender_overshoots_its_share_by_only_one_message` was the expected failure, and is unchanged. It costs nothing more, and no format changed.

## Attempts to break it

An independent reviewer read the change, which frees only chunks that were already due to be freed, and saw the story fail without it. Nothing else was tried.

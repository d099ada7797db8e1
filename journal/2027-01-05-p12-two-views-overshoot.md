# P12, in part: two views each overshot the budget

**How it showed.** With every member sending messages of the largest size across a view change, nine members with 1 MiB held 4.5 MiB, where 4.0 is promised.

**The causes.** A closed view's chunks were freed only at the beat after this member's own stream had become stable in the next. And a member can wedge before it hears that a chunk is stable, so it keeps that chunk while its sender
already overshoots in the next view. Freeing sooner cured the case of nine members, but forty still failed for the second reason.

**The fix.** If a closed view holds more than its window, the installer frees all that every member of the next view has, and the rest goes as soon as any stream of the next view is stable (`installer.rs`, `flush/closed.rs`).

**The test.** The story `a_sender_overshoots_its_share_in_only_one_view_at_a_time`, which is the review's case.

**The cost.** Such a view's chunks are freed during the flush instead of at the next beat. Views within their window are treated as before.

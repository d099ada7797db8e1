# W1: a joiner applied decisions before its snapshot, which then undid them

**How it showed.** One restart of one cache server, beside a pause of 100 ms at its donor, sold seats twice after 8 of 76 restarts. The joiner held
a seat's old hold in place of its sale, swept the hold away at every member when it expired, and the seat was free again. Nothing was logged.

**Cause.** A member applies at most one settled decision for each event. So a donor that is behind can capture logs that hold decisions which are settled and not
yet applied, and which are newer than its snapshot. The logs begin the snapshot. `Owners::poll_next` handed those decisions out as soon as the logs had arrived, and the application's parts then overwrote them.

**Fix.** `Core::take_settled` gives nothing from `Reset` until `SnapshotEnd`, or until `View`, since a first start has no snapshot. It costs nothing, and changes no format.

**Tests.** In `crates/viewsync/src/owners/tests/following.rs`, `a_joiner_is_given_the_whole_snapshot_before_what_its_donor_had_yet_to_apply` tells the story, and
`a_member_a_joiner_and_a_founder_all_come_to_the_same_state` finds it among its seeds. Over sockets, with real snapshots,
`slow_members_and_their_joiners_begin_every_view_with_the_same_replica` restarts each of three slow members at both stages, and compares whole replicas at every view. All three fail without the fix.

**Why nothing caught it.** Every check used keys that were hot, which heal at their next write, or written once. `viewsync-onsale` now has `--cold`, for both the on-sale and Porcupine's histories: each key is overwritten once
and then left alone, while servers restart beside a paused donor. `tests/cache-onsale.sh` runs both at both stages, beside its earlier runs.
The bug needs heavy load to show this way. With `--cold --answer-at committed --faults 40 --flat-out 4000`, the on-sale lost 11 of 630,851 sales without the fix, and none of 610,998 with it (one run each).
At 4,000 to 9,000 a second, three runs of 25 restarts missed it, so the short runs in CI would too. The three tests above are what guard against it there.

## Tests that changed

- `following.rs` had a loop of its own in place of `poll_next`, which applied everything after each event, so no donor was ever behind. It now scripts the events, and takes updates from
  `poll_next` itself, with backlogs of random length. Its seeds and assertions are the same, and it also demands that some donors were behind.

## Attempts to break it

An independent reviewer reran the review's two scripts, at `committed` and at `stable`, and neither showed the bug. With the guard taken out, both tests in `following.rs` failed; the test over sockets was not tried that way.
The reviewer read the paths for a second `Reset` in the middle of a snapshot, a first start, a founder's replays and a learner that passes views, and found no way for a decision to precede a part.
The new `following.rs` keeps its assertions and goes through more of the real code, so it is stricter.
`tests/cache-onsale.sh` passed, with its cold runs, and Porcupine rejected the history of each of the four planted mistakes in `sabotage/`, which were built and run by hand with the arguments of `run.sh`.

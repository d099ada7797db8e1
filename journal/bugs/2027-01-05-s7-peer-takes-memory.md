# S7: a peer took memory without limit

**How it showed, and why.**

1. A server in no group had a cache pass large questions on to itself, and never answered: 778 MiB in a second. A channel counts only what has not been read, and the cache read everything at once.
2. A member broadcast entries for a term that never opened: 522 MiB in three seconds. `Owners` had acknowledged them, so the window did not count them.
3. A member sent a share's worth in each of a run of views, and answered no barrier: 257 MiB with a budget of 64. Only senders kept the rule that a new view gives no new window.
4. Likewise with forged decisions, each with a cut of one window: 585 MiB.

**Fix.**

1. `peers::serve` holds at most 32 MiB of questions for each group, and says `Retry` beyond that, before anything has been done. So a stalled group fills only its own part.
   A question is passed on only to a member of the server's own view, which also ends the entries that made-up names left in `Problems`.
2. `owners/audit.rs` measures the logs now and then. Once they hold 32 MiB more than the budget, the member gives up its place, as if excluded. To drop entries would make logs differ.
3. A member gives up its place once its inbox holds more than promise 6 allows. That covers the fourth too.

**Tests.** Each failed before the fix: `a_stalled_group_takes_only_so_many_questions_and_holds_up_no_other` in the cache's `peers.rs`, `a_member_whose_logs_outgrow_the_budget_gives_up_its_place` in the library's `owners.rs`,
and `no_run_of_forged_views_outgrows_the_budget` in `viewsync-proto`.

**What is left.** The inbox is checked after a cut has been queued, so within one poll it may be over by that cut. The logs of `Owners` are bounded beside the budget, and not within it.
A member that lied could still fill the *store* with well-formed keys. A first fix was [undone](#a-ceiling-for-the-store-which-was-undone), and [a second](#a-ceiling-for-each-partition) bounds its writes, but not its views or snapshots.

**Cost.** A member that lies can make the others give up their places. An honest owner with more than a budget of unsettled decisions would do the same.

## A ceiling for the store, which was undone

**The attempt.** Each replica had a ceiling: twice the limit, and a budget for each member up to eight. It skipped what would pass that, gave up its place, and learnt the state again. The limit was the lower of the agreed one and
the highest that the server's own file or note had had, since a view can be forged and a snapshot comes before any view. That stopped liars: a member that broadcast 4.9 GB of keys took the others to 229 MiB.

**Correct servers reached it.** An independent reviewer showed two ways, with three real servers.

1. The group held 268 MiB, and `reload` lowered its limit from 1024 to 16, and exited with 0. A restarted server could then never rejoin. Restarting the three in turn, 25 s apart, **lost all 2,800 confirmed writes**. The build without the ceiling lost none.
2. The limit was raised from 16 to 1024 while one server was down, and that server came back with its old file. At 224 MiB it gave up its place, dropped its copy to learn again, and could not. With another server down, the group went on as a view of one, in all five runs.
   No write was lost in those, but the next crash would have lost them all. It also broke the promise that members go by the agreed limit and never by their own files.

**Why it was not mended.** A restarted server with a limit of 16 in its file and its note is sent the same bytes by a correct donor in the first case as by a donor that lies, and there may be no other server to ask. So a ceiling that it works out for itself
refuses some true state, and one that it takes from a donor or a view is raised by whoever lies. The first turns a permitted edit into lost sales. The old bug needs a member's key or a faulty build, and such a member can already delete every key. So the ceiling was undone, and its two tests are expected failures again, with the same steps and limits.

`a_server_rejoins_a_group_whose_limit_was_lowered_far_below_what_it_holds` and `a_member_whose_file_has_an_old_low_limit_holds_all_that_the_agreed_one_allows` fail with the ceiling, and pass without it. Made-up origins can grow the ledger within a view just as keys grow the store.

## A ceiling for each partition

**Fix.** A member skips a write, and halts as for a message that it cannot read, if the write makes a partition larger and leaves it above the view's `max_memory_mib`. It starts to check only once the store is above that limit times the
number of members, since to measure the partitions takes a walk over every key. It never gives up its place or its state, never goes by its own file, and checks no snapshot. Those were how the first ceiling lost writes.

**Why no correct owner reaches it.**

1. A partition's decisions are applied by every member in one order, and before the next view. So the limit and the partitions are those that the owner went by.
2. The owner has applied all of earlier terms, and counts its own unapplied decisions. Whatever follows a refused one is dropped. So it knows exactly what its partition holds after each decision.
3. It lets a key grow only if that, and what it counts for the other partitions, is within the limit. Each of those is the true size after some prefix of that partition's log, and so is not negative.

Nothing lower than the limit for each member would be safe, since owners that decide at once do reach that.

**Tests.** `a_member_that_lies_cannot_fill_the_store_without_limit` is the old expected failure, with the same steps and limit. `replica/ceiling_tests.rs` has correct use at its worst, with three servers: every owner takes all the room at once;
the limit is lowered to a sixth of one partition, and a member gets another owner's writes before the deletes that made room for them; and random writes, deletes and takeovers, with the check on from the start. The two tests that the first ceiling failed still pass.

**Cost.** One comparison for each update. A member that gets a growing write while it holds more than the limit for each member walks its keys once in that view. In correct use that takes a limit lowered far below the data.

**What is left.** A member that forges a view can raise the limit (`known_issue_a_member_that_forges_a_view_raises_the_limit`), though `status` then shows that every file differs. A donor can send a snapshot, or a feed, of any size
(`known_issue_a_donor_that_lies_sends_a_snapshot_beyond_the_limit`). A rebuilt server has only its file, and a correct donor may hold any amount above that, from before the limit was lowered. A history of limits in the snapshot would be the liar's own word.
So any bound at a joiner refuses some true state, as above. Made-up origins can still grow the ledger within a view (`known_issue_a_member_that_makes_up_origins_grows_the_ledger`).

## Attempts to break it

An independent reviewer reran the review's four reproductions, and none showed.

**An honest owner could trip the audit.** Nothing held it back while its deputies took its decisions and their confirmations did not arrive, and every member measures the same logs. This was shown with deputies that
never confirm, and not with a fault in a real network. `Owners::decide` now fails with `Full` while the logs hold two windows and 4 MiB: `an_owner_whose_decisions_do_not_settle_is_held_back_and_keeps_its_place` failed without that.
The cost is that one partition in that state holds up the others' decisions until it settles. `View::window_bytes` is now public. The audit's allowance is 32 MiB, where the documents said 16.

**The logs at the head of a snapshot had no limit.** A learner now gives up on them at the audit's: `a_donor_whose_logs_never_end_is_given_up_on`. The rest of a cache's snapshot still has none, which
`known_issue_a_donor_that_lies_sends_a_snapshot_beyond_the_limit` shows.

A second reviewer attacked those two changes. **The limit on a snapshot's logs broke**, since [decoding swelled them 32 times](2027-01-05-n-snapshot-without-logs.md). [Answers to lookups](2027-01-05-n-made-up-names.md) were another way to take memory.
A member that lies can keep the logs between the limit of `decide` and the audit's, so that every owner gets `Full`. That was only read, and is no more than a member can do anyway.

Another independent reviewer compared the lines that the ceiling added with those that its undoing removed, and searched the code and documents for it. Nothing was left half undone. That was only read.

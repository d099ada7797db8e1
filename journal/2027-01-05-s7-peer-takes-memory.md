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

**Cost.** A member that lies can make the others give up their places. An honest owner with more than a budget of unsettled decisions would do the same.

## The store, the ledger and a snapshot

**How it showed.** Only whoever decides a write checked `max_memory_mib`. So a member that lied could fill the others with well-formed keys, and a donor could send a snapshot without end. Made-up origins grew the ledger likewise.

**Fix.** `ceiling.rs` gives each replica a ceiling: twice the limit, and a budget for each member up to eight. The ledger's index has the same, apart. A replica skips what would pass it, as it does what it cannot read, and so halts. Deletes are still applied.
The first time, it also gives up its place (`Owners::resign`, which is new). Members apply writes in different orders, so one may reach the ceiling alone. That one learns the others' state, and nothing stays halted or different.
If all reach it, the group is formed anew from one of them, halted, and all inherit that one's state. A learner that reaches it abandons the attempt.

The limit is the lower of the agreed one and the highest that the server's own file or note has had, since a view can be forged and a snapshot comes before any. After the limit is lowered, what was rightly held still counts.

**Why twice.** A member may take new writes before the deletes that made room for them, and a delete of 120 KiB is a few bytes, so no window bounds that. To pass twice the limit, correct owners must refill the group twice over while two streams
stall at one member, one after the other. The only bound that can be proved is the limit once for each partition, which for forty members protects nothing. Hence the lower ceiling, and a remedy that is harmless if a correct group reaches it at one member.

**Tests.** `a_member_that_lies_cannot_fill_the_store_without_limit` and `a_donor_that_lies_cannot_send_a_snapshot_without_limit` were the expected failures, and have the same steps and limits.
`forged_views_do_not_raise_the_ceiling`, `made_up_origins_cannot_fill_the_ledger_without_limit` and the two in `replica/ceiling_tests.rs` also fail without the ceiling. `a_store_may_hold_twice_what_it_held_before_its_limit_was_lowered` guards the correct case.

**Cost.** A server cannot join a group that holds more than its own ceiling, as after the limit has been lowered to under half of what is held. It stays out, tries again, and says why in `status`. It cannot tell that group from a donor that lies.

## Attempts to break it

An independent reviewer reran the review's four reproductions, and none showed.

**An honest owner could trip the audit.** Nothing held it back while its deputies took its decisions and their confirmations did not arrive, and every member measures the same logs. This was shown with deputies that
never confirm, and not with a fault in a real network. `Owners::decide` now fails with `Full` while the logs hold two windows and 4 MiB: `an_owner_whose_decisions_do_not_settle_is_held_back_and_keeps_its_place` failed without that.
The cost is that one partition in that state holds up the others' decisions until it settles. `View::window_bytes` is now public. The audit's allowance is 32 MiB, where the documents said 16.

**The logs at the head of a snapshot had no limit.** A learner now gives up on them at the audit's: `a_donor_whose_logs_never_end_is_given_up_on`. The rest of a cache's snapshot had none either, until the ceiling above.

A second reviewer attacked those two changes. **The limit on a snapshot's logs broke**, since [decoding swelled them 32 times](2027-01-05-n-snapshot-without-logs.md). [Answers to lookups](2027-01-05-n-made-up-names.md) were another way to take memory.
A member that lies can keep the logs between the limit of `decide` and the audit's, so that every owner gets `Full`. That was only read, and is no more than a member can do anyway.

The ceiling has been tried only by its author, on three real servers with a limit of 8 MiB. A member that broadcast 4.9 GB of keys took the others to 229 MiB; once it was replaced the group was halted, alike everywhere, and kept its earlier sale through `RESUME`.
A donor that sent a snapshot without end took a joiner to 225 MiB, which then learnt from the other member. Twelve clients that filled and emptied the group for 20 s at `committed`, while its servers were paused in turn, got 53,386 `OOM`s, and no server reached the ceiling.

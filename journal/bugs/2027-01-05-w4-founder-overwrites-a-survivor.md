# W4: the founder overwrote a survivor that held more

## How it showed

Of five members, one was behind in the last view, and three others crashed. The two survivors had states of the same view, so the founder was chosen by name.
If that was the one behind, the other's state was reset. The review's reproduction kept 41 of 200 confirmed sales. A lone survivor likewise dropped what it held and its application had not read.

## Cause

The founder fetched and replayed the last view's chunks only for the origin *nothing lost*. And only a member that gave up its view kept chunks for that: one that was dropped, or had installed the next view, kept none.

## Fix

`recovery/remains.rs`. Whatever the origin, the founder fetches from every survivor, and replays the newest view that its application had reached.

- The replay stops at that view's cut if any survivor knows it. Otherwise, under safe delivery, it stops at the most that any knows to be committed. *Nothing lost* replays everything, as before.
- A member keeps its chunks however its stay ends, and those of the view before if it still has them. It keeps them until its state is reset, where it used to drop them as it began to learn.
- A founder whose application is further behind has no chunks of the view that it is in, but had that view's whole cut queued. It replays that, and fetches nothing. Among equal states, the server that installed the later view founds.

## Tests

- `survivors::a_founder_that_may_have_lost_data_still_fetches_what_another_survivor_has`, `a_lone_survivor_is_replayed_what_its_application_had_not_taken` and
  `a_founder_whose_application_is_views_behind_is_replayed_the_rest_of_the_view_that_it_is_in` fail without the fix.
- The oracle has a new property, *epoch-keeps-applied*. Without the fix, 4 of the first 509 seeds break it.
- `spec/salvage.pml` has `survivor_keeps`, which fails without `tail_whatever_the_origin` or `tail_from_every_survivor`. With `LEARNER=1` it also needs `learner_keeps_chunks` and `snapshot_brings_chunks`.

## Cost

- Format: `Confirmed` carries a list of holdings, each with three more lists. With none, it is encoded as before.
- A recovery that may have lost data now waits for a fetch of at most one window, and for the founder's application to apply it. Applications get `Replay` before such an epoch too.
- An excluded server keeps up to two views' chunks until its application takes the `Reset`. They count against its budget.

## A learner that is ahead

A learner kept no chunks. If its application was ahead of every surviving member's, in the same view, what only it had applied was lost. Choosing the learner as founder would be worse, since it may lack stable messages.

`join/tail.rs`. A learner now keeps the chunks of its state that may not be stable, and reports them when it confirms, as a member does. The founder's fetch is unchanged.

- Some of them are only inside the snapshot. The donor feeds those too, newest first and only as fast as the learner receives, and at first stopped at whatever had become stable meanwhile. The snapshot ends after the last.
- The donor says what is stable after each sixteenth of a window, and the learner lets go of that.
- It keeps them until its application has passed the view, which for a joiner is after it is admitted. Under safe delivery it reports them as committed, since a donor feeds nothing else but a decided cut.

If only learners survive, the same loss came back among them, since the founder was chosen by name. A standing now says how many chunks of its view a learner has been fed, and the one with the most founds.
It also fetches what any other survivor still has beyond that, unless it has been admitted or its feed has left the view. See `of_two_learners_that_alone_survive_the_one_that_is_behind_overwrites_nothing` and `a_learner_that_founds_an_epoch_fetches_what_a_member_holds`.

Feeding only stable chunks was considered, and not built. A hung member of a view of two would then keep out the one learner that could outvote it.

`a_learner_that_is_ahead_of_every_surviving_member_is_not_overwritten` was the expected failure. It and `a_learner_that_is_ahead_is_not_overwritten_whenever_the_other_members_crash` fail with mistake 130, and
`a_sale_that_a_learner_has_only_from_its_snapshot_is_not_overwritten` with mistake 131. `a_learner_lets_go_of_what_has_become_stable` holds the memory. The oracle's *epoch-keeps-applied* now covers learners too.

The cost is two new items in a feed, which an earlier build takes as malformed, one more number in the standing of a server that has a state, and up to a window of memory at a learner, within the budget. A learner starts again if its view ends before it has been fed the snapshot's unstable chunks.

## Seed 8100129792

It lost a committed send that a survivor had applied. That survivor's application stayed in one view while its server installed the next, and was then evicted. So it had the rest of that view only as queued events, and no chunks to serve.
It should have founded the epoch, as the server that had gone further. But that was judged by its newest view, and only if it knew that at first hand, and as a learner it had heard of a later one. A straggler of the same view founded, and had nobody to fetch from.

A server that has installed a view after its application's now says so in its standing, as the greatest count of chunks. See `a_straggler_does_not_overwrite_an_evicted_member_that_has_begun_to_learn`.

The first form of that fix forgot the view when the application took a `Reset`. An epoch's first members can take theirs after the second view has been installed, and the same loss followed. The views that are queued behind a `Reset` now count.
`a_straggler_does_not_overwrite_a_member_that_took_its_first_reset_a_view_late` fails without that. Neither part costs anything, or changes a format.

## The founder among learners

The count of chunks could choose the wrong learner. Two donors may deliver two senders' chunks in opposite orders. One learner has then been fed more, and yet lacks a chunk that became stable later, which the other has applied and let go of.
No one number can order learners, since what two donors know to be stable need not be comparable. So a learner's standing gives, for each sender, the last chunk that it has and the last that it has let go of.
The founder is one that has all that the others have let go of, and it fetches the rest. The learner whose feed ends latest is such a one: a stable chunk has been delivered by every donor, and so fed.
A learner that lets go of more between the two rounds does not confirm. By the next attempt its donor has given up, so that happens once.

The oracle's *epoch-keeps-applied* now judges the case in which only learners survive, and a second kind of storm brings that about. About one in 700 of those storms showed another loss, which the count had too.
**A joiner that had been admitted, and had not yet fetched its cut, fetched nothing as a founder**, since it was taken to have been given the whole view. That is so only once it has installed the next, which is recorded already, so the flag for admission is gone.

- `the_learner_that_was_fed_the_most_may_lack_a_sale_that_another_has` was the expected failure, and fails with mistake 133. `a_joiner_that_founds_an_epoch_before_it_has_its_cut_fetches_what_another_holds` fails with mistake 134.
- `spec/learners.pml` holds with two and three learners, and fails without either rule.
- The cost is in the format: the last field of a held state is now an enumeration. A member's is encoded as before, unless it has installed a later view. A recovery can take a second longer if a learner is working through its backlog.

## Two learners that have only their snapshots

That choice needs each learner to be as its donor was at one moment. But a donor stopped feeding the chunks inside a snapshot once they were stable, while the chunks that had become stable with them were still in the learner's backlog.
Two learners that had loaded only their snapshots could each lack stable sales that the other had no chunks of, and then no founder would do.

`join/earlier.rs`. The donor now feeds all that was not stable when the snapshot began, an eighth of a window at a time. What it keeps only for that takes what its own chunks leave of the room for two views, and beyond that counts against the feed's quarter of the budget.
`two_learners_that_have_only_their_snapshots_keep_each_others_sales` fails with mistake 137.

Nothing changes unless over an eighth of a window is not stable, which is 2 MiB by default. Beyond that a join takes up to eight more round trips, and a donor gives up sooner on a learner that is far behind.
A server was restarted in the simulator under 6 to 60 MB a second, with delays of 1 to 20 ms, and with and without a slow member. Of 54 cases at each budget, these were not admitted within four seconds:

| budget | before | after |
| --- | --- | --- |
| 4 MiB | 7 | 13 |
| 16 MiB | 3 | 3 |
| 64 MiB | 4 | 4 |

Most of that has [since been won back](#learners-extents-and-windows). All had 20 MB a second or more. Slowing the donor down for what it keeps did not help, and was not kept. No format changed.

## A learner with a smaller budget

A learner keeps its chunks in half of its budget. If that was smaller than the members', a view's unstable chunks did not fit, and the oldest went. As a founder it likewise fetched only what fitted.

To stop applying what it cannot keep would not do: the news that frees a chunk is behind it in the feed, and a snapshot has been applied whole or not at all. To abandon the attempt would keep it out while a member is slow.
So the window is narrowed first, where it used to be narrowed once the learner was ready. A donor declines a learner whose window is smaller than the view's, asks for a view change, and promises that window for two seconds and while it feeds the learner.
That takes the place of two rules: the coordinator's test of a joiner's window ([H14](2027-01-05-h14-joiner-with-a-small-budget.md)), and the limit on what a founder that was a learner fetches.
A learner may now also overshoot by one chunk for each sender, as a member may and promise 6 allows. A storm had lost a sale with such a budget. `a_learner_with_the_smallest_budget_keeps_one_of_the_largest_messages_from_each_sender` fails without it.

`a_learner_with_a_small_budget_keeps_all_that_it_is_ahead_by` was the expected failure, with the same steps, and fails with mistake 136.

The cost is that senders have the narrower window during the transfer too, and for as long as such a server keeps trying. A server whose budget is between a half and the whole of the members' takes one more view change to join. No format changed.

## What is left

Until its application takes the `Reset`, a learner also holds the chunks of the view that dropped it. If both views have overshot their windows with large messages, there is no room for all, promise 6 comes first, and the oldest of the new view go.
`known_issue_a_learner_with_a_tiny_budget_cannot_keep_two_views_of_the_largest_messages` shows it, with 1 MiB. None of that was stable, and the epoch says that data may have been lost.
Either set may be the only copy of a sale, so the learner could only stay out for as long as such a load lasts.

## The sentence that this fix takes back

The documents used to say: "With any other origin nothing is replayed." The review's list of promises has that in L18, and its judge `replays` still fails on it, under L18 and S10. The sentence and this fix cannot both hold.

Let a majority crash, so that the origin is *may have lost*. Let one survivor have applied a committed send x and not y, and the other y and not x. `two_survivors_that_each_have_a_sale_that_the_other_lacks_keep_both` brings that about.
Neither state will do as it is, and a snapshot only copies one of them. So whichever founds the epoch must be handed a message of the old view, after its `Excluded` and before its first view.

- As a delivery in the new view, it would be delivered in two views, which breaks promise 2.
- As a delivery in the old view, it would follow `Excluded`, or need a member without a majority to go on delivering.
- As a replay, it breaks only this sentence. Putting a reset and a snapshot of the founder's own state before it would hide it from the judge, and change nothing but to risk that state.

To hand over nothing loses a confirmed sale that a survivor holds, which is this bug. The review's own decision on W4 asks for the replay, and says where it stops when the origin is not *nothing lost*.

The rest of L18 is held for every origin, as strictly as before. In every seed and story, the oracle checks that a replay is its sender's next (*sender-order*), that no view begins with a refused send (*refused-undelivered*),
and that *nothing lost* has every committed send (*origin*). With real processes, the judges `replays` and `committed-is-not-lost` in `check/` do the same. Mistakes 71, 72, 73 and 76 show that the oracle catches each.

## Tests that changed

`a_founder_whose_application_lacks_what_another_entered_the_last_view_with_admits_a_loss` asserted that the founder lacked a sale once it was in the new epoch, which is this bug.
It now asserts that the founder lacks it when the epoch is founded, that the origin is still *may have lost*, and that the sale is replayed.

## Attempts to break it

An independent reviewer broke it in three ways, and fixed each. Each story failed before its fix.

- **Recovery hung for good, with no reason given.** A founder can hold a whole window that it never heard had become stable, and need a second. It took the chunks as if they were a flush's offers, which P12's fix
  limits to one window, so it dropped them and asked again for ever. It now takes what it has asked for, up to a flush's limit, and a server that has asked for nothing takes nothing. See `a_founder_that_holds_a_full_window_fetches_another`.
- **The fetch took a round trip for each frame**, so that 4.5 MB took 3 s over a round trip of 80 ms. Holders now stream it, as they do a long cut. See `a_founder_fetches_a_window_over_a_long_path_within_five_seconds`.
- **A sale that a survivor had applied was lost.** A learner dropped its chunks when the `Reset` was queued. If the donor crashed before a slow application took that, the server kept its state, founded the next epoch, and fetched nothing.
  The chunks now go when the `Reset` is taken. See `a_survivor_that_never_took_its_reset_still_fetches_what_another_has`.

What held: a founder that leaves partway through its replay (a new story), both of the review's reproductions, and the runs of real caches that are described under W3.
These were only read, and no fault was found: holdings with any numbers in them cannot reach the `expect` in the replay, since that stops at what the founder holds; and a replay gives `owners` no refused decision, since a sealed send is never refused.
A server that claims chunks and does not serve them holds up recovery, as one that does not confirm could already. While a fetch lasted, `status` named nobody. It now names the holder as `donating`: see `a_founder_names_the_survivor_that_it_is_fetching_from`.

The test that changed is as strict as before: it keeps both of its assertions, and adds one.

### What learners keep

A second independent reviewer broke the fetch of a founder that was a learner in two ways, and fixed both. Each story fails without its fix.

- **A sale was applied twice.** A joiner is given the rest of its view's cut as it is admitted. It knew that only from the closed view, which the next view change replaces. If its application was still in the old view then, and it founded an epoch,
  it fetched those chunks from a survivor and was replayed them again. It now remembers that it was admitted. See `a_joiner_that_founds_an_epoch_two_views_later_is_not_replayed_a_sale_twice`.
- **Recovery hung for good, beyond the budget.** A learner with a smaller budget than the members' asked for their whole window, refused what passed a flush's limit, and asked again. No view came in 20 s.
  It then founded the epoch with what fitted in half of its budget. The rest was lost, until [the window was narrowed first](#a-learner-with-a-smaller-budget). See `a_learner_that_has_no_room_for_all_that_a_member_holds_still_founds_an_epoch`.

What held: both of the review's reproductions, 6,000 fresh seeds, and the random stories and real caches that are described under [P6](2027-01-05-p6-one-crash-halts-a-group-of-three.md#attempts-to-break-it).
About 1,500 more stories stopped applications and crashed servers while others learnt. No gap, reordering or replay of a refused send was seen.

An evicted member of seven rejoined under a flood of sends while two others left and joined, up to 20 views a second. It was back within 1.9 s, and as soon as before this change wherever the two were compared, except with a budget of 1 MiB at 40 MB/s.
There the simulator's disk, which gives back one record at a time, is too slow for the feed. With no churn neither build rejoined in 6 s, and with churn only the earlier one did. That is traced [below](#storms).

### Storms

A third independent reviewer wrote `learner_storms.rs`, which draws stories that lose a majority at the steps of a transfer, and again during the recovery. With the fix of the sale that was applied twice undone, 8 of 4,800 storms apply one twice.
They do not find the hang beyond the budget, which only its story shows. Of about 30,000 storms, three showed a new bug each. Those seeds are played in CI, and each failed before its fix.

- **A survivor that had been queued a whole view was overwritten** (storm 1721). Its application was stuck in that view, so it was evicted and began to learn. What it then said of later views was hearsay, and no longer made it the founder.
  The member that founded by name could fetch nothing, since the chunks were gone. A server that has installed a later view than its application's now says that it has all of that one, whatever it has done since.
  See `a_survivor_that_was_queued_a_whole_view_founds_although_it_has_begun_to_learn`. The encoding is the same. The Spin models were not changed for this, nor run again.
- **A sale that a joiner was given as it was admitted was lost** (storm 105699). The joiner had the rest of the cut only in the closed view, which the next view change replaces, so a founder could not fetch it.
  It now keeps those chunks with its others, within the same limit. See `a_sale_that_a_joiner_was_given_as_it_was_admitted_is_not_overwritten`.
- [A learner took a snapshot of another epoch](2027-01-05-n-snapshot-of-another-epoch.md) (storm 302661).

Both losses were in an epoch that said that data may have been lost. No storm showed a duplicate, a gap, a replay of a refused send, a false *nothing lost* or a panic.
After the last fix, 16,400 fresh storms and 5,000 fresh seeds passed. No storm hangs a disk, so the fix for that was only read, and no fault was found. No real processes were run.

**The learner that did not rejoin** with 1 MiB at 40 MB/s needs both this change and the simulator's disk. That disk gives back one record in a millisecond, which is the rate of the messages.
Each message was over a sixteenth of the window, so the feed said what was stable after every one, and the records doubled. Before this change the learner was back in 0.2 to 3.1 s, and after it not within 6 s in three of four runs.
With only those small records given back at once, it was back in 0.2 to 2.7 s. A real server reads ahead a sixteenth of its budget, and `a_member_with_a_small_budget_returns_through_its_disk_under_a_flood` passes with a disk that does so.
So the protocol was left as it is, and `Spill` now says that it should read ahead. With no disk at all and a snapshot of 1 MiB, neither build rejoined under that load without churn.

### The founder's rank

A fourth independent reviewer read the mendings above, and broke the rank among learners, which has [since been mended](#the-founder-among-learners). That is no reason to undo it, since the choice by name lost more.

The oracle's *epoch-keeps-applied* then judged nothing if only learners survived, so neither seeds nor storms could find such a loss. With that case judged too, as a trial, the new story breaks it and 4,000 fresh storms pass.
Another 80,000 fresh storms passed with the oracle as it was.

These were only read, and no fault was found:

- The installed view is forgotten in three places. At a `Reset` the queued views are counted again, on entering an epoch its first view is installed at once, and a snapshot that is disowned leaves no state to rank.
- The greatest count cannot put an incomplete witness before a complete one, since any witness of a later view has that count too. The origin is still judged from the founder's own testimony.
- A joiner's closed view is not let go of before its own application has taken the next. What it takes over counts as given, so it is not replayed twice.
- A learner whose disk hangs gives up its snapshot only while a primary answers.

`spec/salvage.pml` never described the rank, and `spec/README.md` now says so. No real processes were run.

### The founder's rank in real processes

A fifth independent reviewer aimed [real servers](../2027-01-05-second-look-at-the-library.md) at three of the mendings above. One member was cut off, the application of another hung, views went by, and all the rest were killed.
The hung one was a member that was then evicted, a joiner, or one of an epoch's first members with a late `Reset`. In 74 runs of four such rounds each, no survivor lost a committed send that it had applied.

With the whole view's rank and the joiner's keeping of its cut both taken out, 4 of 20 runs lost some: three by the evicted member, and one by the joiner. The mending for a late `Reset` was not taken out by itself, so those rounds are not known to reach it.

### Learners' extents and windows

An independent reviewer played 18,000 fresh storms of each kind, and none broke a promise. Extents of the wrong length, or with the greatest numbers, cause no panic (`an_extent_that_makes_no_sense_still_leaves_a_founder_with_a_state`).
A server that lies in one can become the founder, as it can by lying about its state.

In 300 simulated groups of seven, three servers with budgets of 1 to 16 MiB rejoined four with 16 or 64, under load. Each was stuck, slow, distant, paused or well. No view changed in the six seconds that were counted, and all came back once they were well.
By reading, a server of the roster that has a stolen key can have a view change for each request, by asking for ever narrower windows. As a member it could do as much.

**Feeding all that was not stable kept learners out needlessly.** Those chunks counted against the feed, although the donor's room for a second view was empty. They may now have that room, and go when the view ends.
`what_a_donor_keeps_of_a_snapshots_unstable_chunks_does_not_keep_the_learner_out` fails without that. Of 108 rejoins at each budget, under 6 to 60 MB a second, these were not admitted in four seconds:

| budget | before those chunks were fed | with them | now |
| --- | --- | --- | --- |
| 1 MiB | 22 | 26 | 22 |
| 4 MiB | 15 | 18 | 17 |
| 16 MiB | 9 | 9 | 9 |

The two that remain at 4 MiB had 40 and 60 MB a second, and fall under the README's known issue.

`memory_bytes` counts the larger of the chunks and the queue for the application. A survivor that is a view behind can hold one view in each, so the figure in `status` may then be too low, by up to a window.
Five stories with up to 20 members filled both views as far as the senders were allowed, and the replay, in which both are counted, stayed within promise 6. Such a survivor's memory while it learns was not measured.

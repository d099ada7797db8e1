# A small window kept a learner out, or made a storm of views

**How it showed.** A sweep in the simulator restarted a server under a lasting load, over budgets, sizes of message and delays.

1. With 4 MiB beside members with 64, 5 ms away and under 10 MB a second, it narrowed the window [as it should](2027-01-05-h14-joiner-with-a-small-budget.md), and was not admitted in 15 s.
2. With 4 MiB everywhere and messages of 200 KB it was put forward and passed over again and again, in up to 90 views in 15 s.

**The causes.** A learner counts as level by the view's window, but [a donor that slowed down for it](2027-01-05-p7-never-rejoins-under-load.md) did so only as far as its own budget called for. So in a narrower view the learner never became level.
And a learner that sets the pace is only just level. If one more chunk became stable before the flush, and was larger than the history, the members no longer had it to give.

**The fix.** The donor slows down as far as the view's window calls for. Once it has put forward a learner that sets the pace, it delivers nothing more until the flush, so nothing more becomes stable (`join/donor.rs`).
That pause ends after half a second if no flush comes. The first change alone turned several cases of the first kind into the second.

**The tests.** The stories `a_donor_slows_down_far_enough_for_a_learner_with_a_smaller_budget` and `messages_that_are_larger_than_the_history_cause_no_storm_of_views`. Both fail without the fix.

**The cost.** Senders are slowed further while a learner with a smaller budget catches up. Stability waits from when a learner that sets the pace is put forward until its flush. No format changes.

## What is left

Of 208 cases, all with budgets of 4 MiB or more are now admitted within 1.5 s and four views. Those 208 leave out 40 and 60 MB a second over the longest path, which keep a learner out at the default budget too: a donor does not slow down for one that carries under a third of the traffic.
With 1 MiB, 13 cases were not admitted in 15 s, all at 10 MB a second or more. Those on near paths have since been mended, as told below.
On a long path, more is on its way in one round trip than the donor may keep, so it gives the learner up before a report can show that it is quick. A cure would have to exceed the budget, or slow the group to the pace of any learner, which
`a_donor_does_not_slow_down_for_a_learner_that_carries_little_of_the_traffic` forbids. The expected failure is `known_issue_a_distant_server_rejoins_under_a_heavy_load_with_the_smallest_budget`.

A learner that does not set the pace gets no pause, and can still be passed over: four times in a row, in the story below with its larger snapshot.

## Tests that changed

`a_member_with_a_small_budget_returns_through_its_disk_under_a_flood` asserts that its learner's backlog spills. With an empty snapshot that happened only while the learner was being passed over, and it is now admitted at its first try, without spilling.
So its application is now slow until the backlog has spilled. The load, the deadline and the assertions are the same.

An independent reviewer found that less strict, since a fast application was no longer tested, and the case with a snapshot had needed no change. The story now runs both original cases as they were, and both with a slow application.
Only the case with no snapshot and a fast application need not spill.
A second reviewer compared that with the original. The load and the deadline are the same in all four cases. The one assertion that is waived showed only that the test had reached the disk, and three cases still show that, so it is as strict.

## Attempts to break it

The same reviewer ran 75 simulated cases, over three mixes of budget, delay and load. Up to 150 ms after a learner that set the pace was ready, it was paused, killed, stuck, slowed, cut from one member, denied large packets or paused again and again, or a member died.
Stability never stopped for more than 1.3 s, and no case had more than four views in 6 s. It stopped more than once only for the server that was paused again and again. Both of the fix's stories fail without it.

A learner whose application is stuck or slow, but which goes on receiving, keeps setting the pace. At 40 ms, with 4 MiB everywhere, senders got 35 to 47% of 4 MB a second through for 40 s, with or without this fix.
With 4 MiB beside 64 they now got 70% through in the first 6 s and 95% in 40 s, where before they got all.

An expected failure showed that, until [most of it was mended](#a-stuck-learner-and-the-senders). With an application that takes nothing at all, senders get a tenth through. No fix was tried. A donor knows only that the learner is strained, as a healthy one is while it loads a large snapshot,
and not to slow down for that one would keep it out for good. A limit in time would not help either, since the learner starts again at once. A cure needs a report of the application's progress, and a rule for when to try again, and this is only a delay.

## The largest messages with the smallest budget

**The causes.** With 1 MiB, one message of the largest size fills both the donor's feed and the learner's backlog. A second overflowed the feed before any report could come.
And a learner with no disk overflowed on the few bytes that followed the first in the same read.

**The fix.** If one item takes over half of a feed's limit, the donor delivers nothing more while the feed is over half full, until a report makes room (`join/donor.rs`). If none does within 100 ms, it never waits for that attempt again.
A backlog with no disk may be overshot by its largest item, and not only by its last (`join/backlog.rs`). The bound on its memory is the same.

**Tests.** `a_server_rejoins_under_the_largest_messages_with_the_smallest_budget` was the expected failure, and passes with the same steps. It still failed with a first form of the donor's change alone.
`a_donor_waits_only_briefly_for_a_learner_to_take_a_largest_message` holds the bound. Of eight loads of up to 26 MB a second, all now let the server in on a near path, seven at a round trip of 10 ms, three at 40 ms and two at 80 ms.

**The cost.** Only with a budget of 2 MiB or less: while a server learns, large messages become stable one for each round trip to it, and a learner that stops holds stability up once for about 100 ms. No format changed.

## Passed over for a message that it had received

An independent reviewer found a learner that stayed out under only 8 MB a second, with 1 MiB and a round trip of 40 ms, and caused a view change each half second meanwhile. Two large messages arrived together, and it reported both as received while its position had only the first.
Its donor took it to be level, and the members had let go of the second.

A learner that has been passed over now holds its report back while it is ready and has a backlog, which lasts 50 ms at most (`join/learner.rs`). `a_learner_is_not_passed_over_for_ever_for_a_message_that_it_has_received` fails without that.
Having the donor test the position ended the view changes, but kept 12 more of 108 learners out. The cost is that such a learner's donor may wait up to 50 ms longer for a report. No format changed.

The README gave the default budget as the cure for a distant server that stays out, which it is not if the path carries under a third of the traffic. `known_issue_a_server_rejoins_over_a_path_that_carries_little_of_the_traffic` now shows that.

## A stuck learner and the senders

**The cause.** A donor that has slowed down brings the feed level, which on a long path allows only a sliver of a window in each round trip. It did so even for a learner that was waiting for its own application.

**The fix.** While a learner is strained and not ready, its donor slows only enough to keep the feed half empty (`join/donor.rs`). `a_learner_whose_application_is_stuck_does_not_slow_the_senders` was the expected failure, and passes with the same steps and limit.
Senders had a tenth of 4 MB a second beside a stuck learner, and now have all of it. No format changed, and the cost is that the feed is brought level later, once the application has caught up.

**What is left.** Of 8 MB a second they get three quarters: see `known_issue_a_stuck_learner_slows_the_senders_to_what_its_path_carries`. An application that can only just keep up is ready and yet never fit, and still holds them to a tenth.

**An attempt that was not kept.** The learner told its donor, in a new message, when its application had done nothing for 5 s, and the donor then did not slow down at all. That freed the senders of a stuck application after those 5 s, and did nothing for a slow one.
But a healthy application that takes as long over the end of a snapshot would stay out while such a load lasts, which is worse than the delay.

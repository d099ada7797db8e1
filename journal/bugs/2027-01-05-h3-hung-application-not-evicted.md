# H3: a hung application was not evicted while the healthy ones were busy

**How it showed.** Three clients took 60 ms over each of ten messages a second, and one of them hung. Nothing became stable until the sender's share was full, which takes many minutes.

**The cause.** A laggard was dropped only while a majority kept up, and a member does not count as keeping up for 300 ms after any event has waited 25 ms, or after any stall. Busy or throttled members therefore never counted.

**The fix.** The quick rule is unchanged. Beside it, a member goes once it has lagged without a break while, for two seconds in all, a majority has not lagged (`failure/streaks.rs`). That majority may be strained or briefly behind, but it does catch up.
Equally slow applications lag together, and so no streak grows. Applications that hang together and recover one after another have two seconds to do so.

The simulator's new ordeals then found that a throttled coordinator forgot the verdict in the middle of its ballot, and kept the laggard. A complete streak now outlasts a wake, and a ballot drops those who lagged when it began unless they have since said otherwise.

To count strained members as keeping up as soon as the laggard has been stuck for long was rejected: after a hang that all had shared, the last to recover would go at once.
A first version wanted the two seconds in one piece, and never evicted beside healthy applications that lagged for a moment in each second.

**Tests.** `a_hung_application_is_evicted_though_the_others_take_a_while_over_each_message` and `a_hung_application_is_evicted_though_the_other_servers_are_throttled` fail without the fix.
`applications_that_hang_together_and_recover_one_by_one_keep_their_places` guards against haste. All are in the stories' `lasting_faults.rs`.

**The cost.** Beside busy members a hung application holds up stability for about 2.6 s, where beside idle ones it is 0.6 s. A member that stays behind for that long is now evicted even if the others are near their own limit.
While a majority lags without a break, or hardly runs, the group is overloaded, and nobody whose application still moves goes until flow control has let that majority catch up.

## Attempts to break it

An independent reviewer ran 144 simulated loads of 70 to 120% of capacity, steady and in bursts, with one member up to 30% slower, with and without the new rule. It evicted only members whose load was beyond their own capacity.
Such a member rejoins and goes again, up to five times in 20 s. `a_member_that_can_bear_its_load_keeps_its_place_though_the_others_are_quicker` was added. The two stories fail without the rule. The review's reproduction no longer shows the bug.

The reviewer also found that a hung application stayed for good beside a majority that hardly ran, and that shared stalls of 280 ms in every 560 put its eviction off for 5.6 s.

## Beside servers that hardly run

**The cause.** Such servers say that they lag, just as a hung application did, so the group seemed overloaded. Flow control ends other overloads, but not that one.

**The fix.** An opinion has a further pace, `Hung`: the application has been behind for 400 ms, and has acknowledged nothing in that time. A member goes once it has been hung while, for two seconds in all, a majority has not.
To have the others say that they merely hardly run was rejected. Their lag waits in their sockets, where it is not measured, so they would have outpaced every member that is honestly behind.
Streaks now also outlast shared stalls, as H11 describes.

**Tests.** `a_hung_application_is_evicted_though_the_other_servers_hardly_run` was the expected failure, and passes with the same steps. The simulator's ordeals now draw such servers.
In views of 3 and 12, beside stalls of 140 to 600 ms with runs of 20 to 650 ms, the hung member went within 3.5 s. Stalls alone made no more views than before.

**The cost.** An older build closes the connection on which it reads the new pace. An application that acknowledges nothing for 2.5 s is evicted even from an overloaded group, if those of a majority do move.
Servers that run only for 5 ms at a time, or stall for over a second at a time, take 5 to 10 s over the eviction, since every step of it takes them a stall.

## Attempts to break the second fix

An independent reviewer played 168 simulated runs in views of 3 and 7, in which every application took 0.1 to 5 s over each message, or up to twice that at random. None changed the view.

Seven real caches then shared one core with six busy loops and seven writers, at a low priority, while two of them were killed. In one run at nice 8 to 12 only the dead were dropped, each within three seconds.
At nice 14 to 18 no view came until the load ended, over 30 s after the first kill, in all six runs. The build before this fix did the same in one run of two. Up to two members were then dropped as lagging, and were back within a second.
No run lost a key or its group. The handling of the new pace and messages was only read for lies: every set of ranks is masked by the view, and a lying member could already have another evicted.

## A fault that 200,000 seeds then found

Seed 8100059037 missed the five seconds beside servers that hardly ran. One of those was dropped and came back, and each of the two new views began the hung member's count again. Views that kept changing every two seconds would have kept it in for ever.

**The fix.** A hang's streak passes into the next view. It counts there only once the member says again that it is hung, which must be within 800 ms, stalls apart. It ends if the member says first that it is not behind.
To pass on the member's own pace as well was rejected. A member that is still fetching the cut answers that it keeps up, so after a hang that all had shared, the first to install the view could have gone at once.

**Tests.** `a_hung_application_is_evicted_though_the_view_keeps_changing` fails without the fix, and the seed now recovers in 3.0 s. `a_hang_that_has_ended_is_not_held_against_a_member_in_the_next_view` guards against haste.

**The cost.** Two hangs on either side of a view change count as one, if the application is behind all the time between them.

## Quick views still kept a hung application in

**How it showed.** Four members of nine left and joined in turn, one every 50 to 300 ms. A hung application was still in after 20 s and up to 409 views, and nothing became stable.
Beside busy members, an application that was only too slow stayed even with a leave every two seconds.

**The cause.** Each view began a member's judgement of its own pace afresh, and it takes 400 ms to find itself hung. The streak of lagging began afresh too.

**The fix.** A member's own pace and both streaks pass from each view to the next (`failure/paces.rs`). That had been rejected because a member which was still fetching the cut answered that it kept up.
It now answers with its real pace, and at best as strained. The special rule for ending an inherited streak is gone. The hung member now goes after 0.55 s beside idle members and 2.8 s beside busy ones, as it does in a view that lasts.
The same change cures [a storm of evictions](2027-01-05-n-throttled-large-group-recovers-late.md).

**Tests.** In the stories' `quick_views.rs`, `a_hung_application_is_evicted_however_quickly_views_follow_each_other` and `an_application_that_is_outpaced_is_evicted_though_the_view_keeps_changing` fail without the fix.
`applications_that_hang_together_keep_their_places_however_quickly_views_follow_each_other` and the installer's `it_answers_with_its_applications_pace_and_never_that_it_keeps_up` guard against haste.

**The cost.** A view change no longer pardons a laggard. In 60 runs of 20 s with equally slow applications, at 60 to 200% of capacity and with others coming and going, two lost one such member, where none did before.
One was traced: the views had taken the load to about 100%, and the member had been behind for 2.6 s without a break while the others caught up, which is the rule.

## Attempts to break the fix for quick views

An independent reviewer played views of nine for 20 s, with a leave every 50 ms to 2 s, and found two faults.

**Equal applications lost their places**, in 11 runs of 420. The views had taken them to about all that they could do. One stayed a few events behind the rest, and the rest only seemed to catch up, since they were never behind for 400 ms without a break.
Now a view pardons an application that is under half a second behind and moves. And once a view has come between, a streak of lagging grows only while a majority is not even behind.
Of 240 runs at 50 to 90% of capacity before the views, none loses a member. With only the first rule 35 did, and with only the second, two.

**A wait at a view's gate restarted the count** of an application that was far behind, if a review fell in that moment. Beside applications that took 30 ms over an event, with up to ten leaves a second, its eviction took up to 9.8 s.
An application that is behind now stays so for the first 100 ms at a gate, and that eviction takes 2.7 to 4 s. At twenty leaves a second it takes up to 5.1 s.

**Tests.** `equal_applications_with_no_time_to_spare_keep_their_places_while_others_come_and_go` fails without either rule, and `a_wait_at_the_gate_of_a_view_does_not_pardon_an_application_that_is_far_behind` without the last.

**The cost.** A slow application goes up to 0.7 s later beside idle ones, if views come quickly. If they also keep a majority behind, that is overload, and it stays until they catch up: for 6 to 8 s at about 70% of capacity, 10 to 15 s at 90%, and for as long as it lasted beyond that.
No promise covers that time, since nothing has crashed, views go on, and sends become stable at its pace. A hung application goes as soon as before.

The three expected failures that became ordinary tests (the throttled large group, the two sites, and the member that passes no data) have the same steps and limits as before.

## Attempts to break the count across views

An independent reviewer hung one application of seven real servers, while three others left and joined in turn, one every 30 to 600 ms. In seven runs whose churn began with the hang, it was out in about 0.5 s.
In 20 more the churn began earlier, and in some of those four applications were slow as well. The others had read a view without it within 4.7 s in 18. In two they were so far behind that this took over 6 s, but their servers had evicted it after 2.4 and 2.5 s.
Only two or three views fell within a hang on average, since leavers were slow to return. So this says little about many views a second, which only the stories have.

## Tests that changed

An ordeal looked for a stable send only after a whole stall and run, and before it looked at the clock. So it could excuse up to 1.4 s beyond the five, and it reported 5,295 ms for seed 8100102124, which took 4,439.
It now looks every 40 ms, and demands that the send was stable within the five seconds. Its draws and its sends are as they were.
An independent reviewer read that change. A send is timed by the first look that finds it stable, which can only be later than the truth, and a time over five seconds now fails. So it is stricter than before.

# H11: a member that answered questions but got no data was never evicted

**How it showed.** The network of one member of twelve dropped large packets. No send was answered, and the view stayed as it was.

**The cause.** Data goes only to a member's neighbours in the grid, who are no majority of a large view. Everyone else's small questions were answered at once, and a member that gets nothing has no lag.

**The fix.** A sender knows who has acknowledged none of its chunks for a second. If a majority has, it blames the rest, and otherwise it blames itself, which covers a member whose own large sends do not get out.
It tells everyone each beat and raises the alarm (`failure/blockage.rs`). A member that is blamed for two seconds counts as silent, as far as the view can spare it.
The acknowledgement in question is of holding a chunk, so no application's pace bears on it. While a majority lags it takes ten seconds, and not two. The three seconds in all are longer than any patience, so a pause is still judged by that.

The simulator's new ordeals found that such a member could lead the flush itself, and drop healthy members whose promises did not reach it. One that has lately been blamed now lets all others go first, and a ballot no longer waits for those whom it will drop anyway.

To have answers say how much their author holds was rejected, since it misses a member that receives everything and whose acknowledgements are stuck.

**Tests.** The simulator has a new kind of path, `Path::Narrow`. `a_member_that_answers_questions_but_passes_no_data_is_evicted` plays it in each direction in views of 3, 12 and 20, and fails without the fix.
`one_path_that_loses_large_packets_costs_nobody_a_place` guards against haste. Both are in the stories' `lasting_faults.rs`.

**The cost.** There is a new message, `Blocked`. An older build closes the connection on which it gets one, and reconnects.
The member rejoins whenever its snapshot gets through, and holds the group up for three seconds again, with a probation that doubles each time.

**A relay that loses large packets** was the rest of this bug, and has [its own entry](2027-01-05-n-relay-that-loses-large-packets.md).

## Attempts to break it

An independent reviewer played 160 random cases with one to three such members, in views of 3 to 20. None lost a healthy member, or stalled for five seconds. The story fails without the rule. The review's reproduction no longer shows the bug. Three things were found. The first two have since been mended, as told below.

- **The fix evicted healthy members on a very thin network.** With 320 KB a second on every path and two senders of the largest messages, a view of twelve fell to seven, where without the rule it stays whole. At 800 KB a second nobody went.
  An attempt to excuse everyone while a majority's acknowledgements are slow too was taken back, since members were still evicted.
- If the others share a stall of 300 ms or more every second or so, the count never ended, and the hang was as before.
- Where all other paths were slow (60 to 200 ms each way) and that member's were quick, views of 5 and 12 hung or lost a healthy member. That was not traced, but it is the pair of faults of the known issue about relays above.

## A fault that 200,000 seeds then found

Seed 5100031863 missed the five seconds. Two members of three were joined by a slow path, and their relay lost power. Just after their minority each blamed itself once, so both let the other coordinate first, for 1.4 s.
A blamed member now waits only if some able member is not blamed. The seed then recovers in 4.0 s. `a_member_that_is_blamed_for_a_blockage_waits_only_for_those_that_are_not` fails without that.

## Thin networks

**The fix.** A member notices when a frame has been arriving for 100 ms and more of it comes, which never happens behind a path that drops large packets. It tells everyone from whom, twice a second (`Trickling`).
A sender blames nobody while any member that it waits for is at either end of such a path: the others may be waiting to get the chunk from that one. A member that has all of its chunks excuses nobody, so a thin path elsewhere hides no blockage.

**Tests.** `a_network_that_is_thin_all_over_costs_nobody_a_place` was the expected failure, and passes with the same steps. Of 24 loads on views of twelve, at 80 to 640 KB a second, 14 lost members before and none does now.

**The cost.** There is one more new message. A member whose path is thin but does move is no longer evicted by this rule, so stability goes at its pace, as it did before H11.
In a view of three at 160 KB a second or less, a member's answers can wait behind its frames for longer than any patience. It then goes as silent, as it always has.

## Long shared stalls, and servers that hardly run

**The fix.** A streak now outlasts this server's stalls. A long one adds 300 ms to it at most, and only if the finding is made again afterwards. A sender counts at most 250 ms of each of its own stalls towards its first second.
A member that is blamed for ten seconds goes even while a majority lags, since servers that hardly run say so for ever.

**An attempt that failed.** With no more than that, a healthy sender was evicted beside two members that stalled for 1.2 s in every 1.5. It blamed itself in each stall, and they counted each complaint as they woke.
So a sender now withdraws its complaint as soon as its chunks get through, and that ends the streak. Likewise a member's own word ends its streak of lagging.

**Tests.** `a_member_that_passes_no_data_is_evicted_though_the_others_often_stall_for_long` was the expected failure, and passes with the same steps. `a_member_that_passes_no_data_is_evicted_in_the_end_though_the_others_hardly_run` failed before,
and `a_sender_keeps_its_place_though_all_the_others_often_stall_for_long` fails with the first attempt. The ordeals now draw shared stalls of up to 400 ms.

**Ten seconds were more than most overloads need.** Two can be too few, since each hop of a chunk and of its acknowledgement can take such servers a stall. But an answer takes that stall too.
So while a majority lags, a member now has ten times as long as the slowest answer has taken since anyone was blamed, between two and ten seconds.
`a_member_that_passes_no_data_is_evicted_in_time_though_the_others_hardly_run` was the expected failure, and passes with the same steps. In a view of twelve, beside shared stalls of 200 and 300 ms, the eviction takes 3.2 to 4.6 s, where it took over 11.

The cost is a smaller margin. In 40 runs of a healthy view of 24, with stalls of 150 to 700 ms, shared or not, and runs of 1 to 30 ms, nobody was blamed for the whole of that time. One run came to half of it.

**What is left.** With stalls of half a second the eviction takes 6.5 to 11 s or more. If they are not shared it takes 9 to 11 s at 300 ms, and had not come after 16 s at half a second.
A chunk that does get through can take such servers most of the five seconds, so they cannot tell sooner. `known_issue_a_member_that_passes_no_data_is_evicted_in_time_beside_stalls_of_half_a_second` shows it, and the ordeals leave that pair of faults out.

## Attempts to break the fix for thin networks

An independent reviewer gave one member of twelve thin paths in the simulator, and **the fix hid that member for good**. At 160 KB a second or less, one largest message was not stable after a minute, where without the fix the member went in 3.1 s.
A ping waits behind the frame, so the path is gone around, and the direct path is then tried again. Each new connection begins the frame afresh, so it trickles for ever and never ends. A member that dropped large packets was hidden along with it.

**The fix.** A member that has acknowledged nothing for 10 s is blamed, trickle or not, if a majority has. It goes after 12 s. `a_member_that_no_frame_ever_finishes_reaching_holds_up_its_group_only_for_a_while` plays that.

**What was left.** If every path was that thin, nobody was evicted, but the message never arrived either. That is mended below.
With one member at 20 KB a second or less the eviction took 12 to 40 s, sometimes took a second member too, and sometimes had not come after a minute. Without the excuse for thin paths, those runs evicted members again and again, and mostly got no further.

**Two attempts at that.** Both had a receiver tell the sender that a slow frame is arriving. Keeping a *relayed* connection while its frames move mended most runs with one thin member, and none with all.
Keeping *any* connection while its frames move mended all, down to 80 KB a second, though one run in twelve lost members. It was taken back, since one thin or lossy path would then not be gone around for as long as it is busy.

## A frame that takes over a second

**The cause.** Nothing backed off. A ping waited behind the frame, so the connection was replaced, by a relayed one and then by a direct one again. Each began the frame afresh, and was given no longer than the first.

**The fix.** A server counts the connections to a peer that have ended with a ping overdue or a frame trickling (`link/setbacks.rs`). After two, the next is left alone for 250 ms from a ping, which doubles up to a second, and for as long as a frame moves on it.
The receiver of a trickling frame says so with `Receiving`, which only guests were sent before. A connection's second pong clears the count, or brings it down to one if frames still trickle.
So a single thin path is still gone around, which the second attempt above had lost: the way round works, and the count never reaches two.

**Tests.** `a_frame_that_takes_over_a_second_gets_across` was the expected failure, and passes with the same steps, in 7 s. `a_slow_frame_gets_across_paths_that_are_thinner_or_nearer` adds 80 KB a second, and paths of 5 ms.
`one_thin_path_is_gone_around_however_busy_it_is` guards against the trap. With every path at 20 KB a second the message took 30 s, and nobody went. All of this was in the simulator, which has no TLS.

**The cost.** After two such failures in a row, a relay is sought, or a cut is met with a new dial, up to a second later. No format changed.

**What is left.** In a small view the sender's frames go to a majority, so its answers to a majority wait behind them. It is found silent, or finds itself in a minority, and its send ends in doubt. That is an answer and not a hang.
`known_issue_a_sender_in_a_small_view_outlasts_its_slow_frame` shows it. Sparing a member while its frame is being let finish changed nothing, since the accusation comes before the second failure, and was taken out.
To spare it from the first would keep any one member with a thin path in for seconds, and every write would wait for it. That is the likelier fault, so it was not done.

### Tests that changed

`a_member_that_no_frame_ever_finishes_reaching_holds_up_its_group_only_for_a_while` keeps its cases and its limit. Those frames now arrive, so it has gained a member at 20 KB a second, which still needs the bound of 10 s.

## Beside quick views

The streak of blame begins afresh in each view, but that hides nobody, since such a member gets through no flush. In 36 runs of nine members, with a leave every 50 ms to 2 s, it went within 2.7 s.
It kept rejoining, and no send waited over 2.4 s, except for one of 5.7 s in a run where only its own large packets were lost. An independent reviewer found [a hang in such runs](2027-01-05-n-coordinator-behind-lossy-paths.md), which has been mended.

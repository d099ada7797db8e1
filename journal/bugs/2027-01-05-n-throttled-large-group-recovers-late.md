# A large group whose servers were all throttled recovered late

**How it showed.** Seed 8300085109 has 36 servers, and ends with a hung application beside the handicap `AllThrottled(142375, 35036)`. Five seconds later no new send was stable. It was the only failure of 200,000 fresh seeds at 4e1581d, and broke no promise of safety.
The hung member went after 2.8 s. Six healthy ones went in the next view, and twelve views in two seconds shrank the group to ten members.

**The cause.** A server knows of a stall only from its first timer that was missed, so with stalls of 142 ms some find that they hardly run, and say that they lag, and the rest say that they are strained.
That evicts nobody at once, since a laggard goes at once only while a majority keeps up. But each new view began every member's pace afresh, and forgot that it had just been stalled.
Until the next stall a majority therefore seemed to keep up. The laggards were dropped, which made another view, and so on.

**The fix.** A member's pace outlives its view (`failure/paces.rs`). [H3](2027-01-05-h3-hung-application-not-evicted.md#quick-views-still-kept-a-hung-application-in) has the rest of that change, and its cost.

**Tests.** `a_large_group_whose_servers_all_hardly_run_recovers_in_time` replays the seed. It was the expected failure, and passes with the same steps.
`a_throttled_majority_does_not_pass_for_one_that_keeps_up_in_a_new_view` plays the cause with five members, and fails without the fix.
In views of 20 with a hung application, beside 24 kinds of shared stall with and without load, 11 runs of 48 lost healthy members before, up to five at a time. One loses one now.

**What is left.** A server that hardly runs for two seconds, while a majority is only just better off, is still dropped and rejoins. That is the rule, and it set off no storm.

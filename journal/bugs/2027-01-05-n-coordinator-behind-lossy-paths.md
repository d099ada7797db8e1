# A coordinator whose large packets were lost kept everyone else from leading

**How it showed.** Seed 9100129336 had no stable send after 5 s. The member that lost large packets began a ballot, and the promises were stuck behind the chunks that came with them. It tried four times in 3.2 s.
A sweep of 162 runs then found a hang. Nine members came and went beside one that lost large packets. In one run, where only its own were lost, it proposed a cut that only it held, and was still trying after 18 s. Ten more runs made a send wait 3.8 to 4.6 s.
A wait of 5.7 s that [H11](2027-01-05-h11-member-that-passes-no-data.md#beside-quick-views) records was in a run of that kind, which could not be replayed.

**The cause.** A member that has promised gives its coordinator 600 ms from the last request, and requests are small. A coordinator rested for longer than that only after four ballots with no majority of promises, or if it lacked the cut itself.

**The fix.** A coordinator whose ballots have run out of time twice, in either phase, lets all others go first. That replaces the rule about lacking the cut. A ballot that ends early because a holder has crashed does not count.

**Tests.** `sends_go_on_beside_a_member_whose_own_large_packets_are_lost_while_others_come_and_go` fails without the fix. `a_coordinator_that_has_run_out_of_time_twice_lets_the_others_lead` plays both phases.
Later changes had made the seed pass by chance, so the new rest was put into the build at which it failed, where it then recovered in 3.8 s. In 162 runs of the sweep with the fix, no send waited over 3.9 s.

**The cost.** If a flush is slow for everyone, its third ballot begins about half a second later, under another coordinator.

## Tests that changed

`a_ballot_that_no_majority_promises_is_abandoned_for_a_rest` expected a second rest of 200 ms, which was the fault. It expects 1.4 s, within the same 25 ms.

# Four seeds that recover too slowly (open)

The maintainer's run of fresh seeds from 10400000000 found these. Each breaks promise 5, and fails in the same way with the build before the latest fixes for leavers. No data is lost, and no answer is wrong. No fix was attempted, and the oracle is unchanged.

## A leaver awaits a server that has lately lagged

**How it showed.** In seeds 10400151956, 10400281826 and 10400287295, a leaver is still in a view of two, and sending nothing, 5 s after the faults have ended. The other member's sends go on.

**Cause.** Its leave evicted a server as silent, so it waits for that one. But that server had been evicted for lagging some seconds before, and reports itself as still too slow, which can last for 15 s. So its donor does not put it forward.
That report was seen in the first seed and the third. The second has the same steps.

**Why it is open.** A leaver that went without that server would stop the group with one copy. To admit a server that may still be slow, for a leaver's sake, would be one more rule.

**Test.** `known_issue_a_leaver_goes_in_time_although_the_server_that_it_awaits_has_lately_lagged` plays the seeds.

## A member that passes no data outbids its own eviction

**How it showed.** In seed 10400240514 two servers of three run for 16 ms in every 88, and the network of the third drops large packets. No send was stable after 5 s.

**Cause.** The two took 3 s to begin a ballot that drops the third. The third then began two ballots of its own, which no majority promised. The coordinator gave way, and tried again only 1.75 s later.

**Test.** `known_issue_a_starved_majority_drops_a_member_that_passes_no_data_and_outbids_it_in_time` plays the seed.

A change of timing can make either test pass by chance. That would be no fix.

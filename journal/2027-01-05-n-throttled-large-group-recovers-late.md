# A large group whose servers are all throttled recovers late (open)

**How it shows.** Seed 8300085109 has 36 servers, and ends with the handicap `AllThrottled(142375, 35036)`. Five seconds after the last fault, no new send is stable. It was the only failure of 200,000 fresh seeds at 4e1581d, and it breaks no promise of safety.

Its trace shows members dropped as lagging and admitted again in a storm of views, which shrinks the view to ten members for a moment.

**The cause** of that has not been traced, and no fix has been tried. That handicap came with [the second fix of H3](2027-01-05-h3-hung-application-not-evicted.md), whose file has an earlier seed of this kind, and a delay that is suspected to remain.

**The test.** `known_issue_a_large_group_whose_servers_all_hardly_run_recovers_in_time` replays the seed, and is expected to fail.

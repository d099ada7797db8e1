# H405. An order for many groups stalled every server for good

**Found by** a model tester. Release 0.2.0 does not have it.

**How it showed.** After a true `init --absent` of 150 cache groups, three idle servers had 1,197 view changes in 20 s.

**Cause.** While a server is awaited, each other compares every recorded order with every group, every two seconds. The cache parsed both groups' settings for each pair, on the protocol's thread.

**Fix.** That look skips orders which name nobody on the roster, the program remembers its verdict on each pair, and a server yields between the orders that it records.

**What is left.** The first look at a pair still parses. So if an absent server is on the rosters of that many groups, a server stalls once after the order, and once at each start.

**Tests.** `the_application_is_not_asked_about_orders_that_name_nobody_on_a_roster` and `each_pair_is_judged_once_until_there_are_too_many`. The tester's script times writes, so it does not suit a busy machine. In one run of each build, its worst write fell from 1.0 s to 0.1 s, and its view changes from 150 to none. A form that only counted view changes did not fail without the fix.

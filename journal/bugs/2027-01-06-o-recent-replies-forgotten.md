# The cache forgot replies that were still awaited

**How it showed.** An independent tester of the clients swapped values of 120,000 bytes with `SET ... GET` in a group of nine. One crash, or a cut of 1.2 s, gave `INDOUBT` for writes that had happened. No value was wrong.

**Cause.** The ledger keeps the latest replies for each asking server and partition. It dropped the oldest beyond 8 MiB, however recent, and 35 to 70 such pairs are enough for that.

**Fix.** A reply is dropped for that limit only once it is 10 s old, when its client has been answered in any case (`ledger.rs`). Recent replies have a limit of 256 MiB. The sweep drops old ones, so an idle group goes back to 8 MiB.

**Test.** `a_reply_that_may_still_be_asked_for_outlasts_one_for_each_lane_of_the_largest_group` fails without the fix. Two older tests of the 8 MiB limit now let the 10 s pass first, and `recent_replies_take_bounded_memory` holds the new limit.

**Cost.** Under such a load, up to 248 MiB more for each group at each member, and as much in a snapshot. No format changes.

**Who tried to break it.** An independent tester restarted servers 16 times under swaps of 120 KB, and found nothing. That tester read the two changed tests, and found them looser, as the new limit is.

**What stays.** Beyond 256 MiB recent replies are still dropped, which is the known issue `a_recent_reply_outlasts_any_number_of_large_ones`. With no limit, 600 servers and a group of 40 could need 6 GB.
If askers acknowledged their replies, less would be kept, but the replies that are under way at one moment can be as many. A full cure would have owners hold writes back until there is room. Neither was built.

The tester's script can still give `INDOUBT` after exactly 2 s, if a busy machine stretches its cut to about 1.4 s. The outsider has then reached no member for two seconds, and counts as having lost the majority. With a cut of 1.6 s the control did the same, 5 times of 5.

**Narrowed later.** Beyond 256 MiB, only batches whose replies take over 4 KiB are dropped. The 65,536 records cannot pass the limit with smaller ones, so no large values displace an ordinary sale's reply: `a_small_recent_reply_outlasts_any_number_of_large_ones`.
Holding writes back was dropped on paper. A reply's size is known only once the write has run, and room can take 10 s to come, so buyers would get `INDOUBT` with no fault at all.

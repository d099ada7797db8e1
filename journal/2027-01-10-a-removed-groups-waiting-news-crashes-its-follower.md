# A removed group's waiting news crashes its follower

Found by a model tester, minutes after [the change](2027-01-10-work-for-a-crowd.md) that caused it. No release has it.

**How it shows.** A server has 3,000 `BCAST` clients and is behind with changes. `viewsync remove` makes it panic.

**Cause.** I had kept a feed for as long as it has news waiting, and asserted that. A change of the fleet's groups drops feeds by another path.

**Fix.** Such news is passed on without its feed.

**Test.** `news_is_passed_on_although_its_group_has_been_removed`. The tester's `a-removed-groups-waiting-news-crashes-its-follower` showed the crash in both of its runs, but its first draft did not in my one run of the unfixed code.

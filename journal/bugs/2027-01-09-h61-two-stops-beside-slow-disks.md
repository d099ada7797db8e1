# H61: two stops beside two slow disks stopped a group of five

A model tester of H60's cure found it. Two members were evicted for their slow disks, and two others were stopped. The three servers that remained had no primary until a stopped one came back.

**Cause.** H60's rule spares laggards only if the flush knows of the leavers. Here the laggards went first, the first leave made a view of two, and the second leaver resigned from that at once, although two running servers were asking to join.

**Fix.** A leaver stays in a view of two while a third server of the roster is trying to join, unless the other member is leaving too. It says so in its health report, and the other member then admits a learner with no probation, however slow it is. The rule does not ask why the view is small, so it also covers a stop just after any eviction or restart in a group of three. A process that has just left does not count, or stopping a whole group would be slower.

**A first version** let the wait reopen a leaver's expired wait for slow applications, which `a_slow_applications_progress_does_not_renew_a_leavers_wait` caught.

**Tests.** `two_stops_just_after_two_slow_disks_are_evicted_stop_nothing` fails without the fix. The script passed three runs of three, and one with syncs of 1 s. `a_leaver_in_a_view_of_two_does_not_wait_for_a_server_that_has_left` guards the exception.

**A test that changed.** `nothing_is_lost_if_a_member_of_two_leaves_as_the_third_is_readmitted` demands steps on both sides of the admission, and all 60 now fell on one. It keeps them, and has 60 more across the end of the new wait.

**Cost.** Such a stop can take 23 s longer. Meanwhile the leaver takes no sends, so a cache does not serve the keys that it owns. Before, the whole group stopped until the leaver had restarted, which can be sooner than a large snapshot arrives. A leaver that runs 0.2.0 does not wait.

`slow/leavers-of-0.2.0-stop-a-group-beside-two-slow-disks` shows that. No other server can keep such a leaver from going.

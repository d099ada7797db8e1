# A rebuilt server said that it was ready although the last member of its group missed it

**How it showed.** It was left open by [the fix for larger groups](2027-01-06-n-ready-though-out-of-its-group.md), whose bug an independent tester of the operator's tools had found. With real processes, a file that moves a group from a and b to other servers
was rolled out by rebuilding each in turn. Server a was ready while b alone had the data, so b was emptied too. That was so after SIGKILL and after SIGTERM.

**Cause.** A server did not believe one caller that its file does not have on the roster, so that no single outsider could take it out of service.

**Fix.** The two needs concern different times. A rolling restart waits only for a server's first 200, and a load balancer cares about the rest. So one caller's word counts until `/readyz` has first succeeded, and afterwards the old rule holds.

**Tests.** `a_rebuilt_server_believes_the_only_member_of_a_group_that_misses_it` fails without the fix. It was a test of the protocol's `missed_by`, and now asks `/readyz` of real processes, since that is where the choice is made.
`one_callers_word_does_not_make_a_server_unready_once_it_has_been_ready` holds the other half. The roll above now stops at a.

**Cost.** One admitted server that lies can keep any restarted server unready, where it took two. `/readyz` names it. A server's status has one more field, `claimed_by`.

**Who tried to break it.** An independent tester of the fixes played 58 rebuilds, and found nothing new.

**Still open.** A server that no member of a primary reaches in its first 3 to 7 s is ready, as when the last member is paused or the group has stopped. It sees just what a spare server sees while an unrelated one is down.
To wait for an answer from every server of the fleet would close that, but then one dead machine would keep every restarted server unready, so it was not done.
`known_issue_a_rebuilt_server_waits_for_a_silent_member_of_a_group_that_misses_it` is the expected failure.

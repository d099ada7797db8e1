# A rebuilt server said that it was ready although its group missed it

**How it showed.** An independent tester of the operator's tools rolled out a file that moves a group from a, b and c to other servers, by a rolling restart in which each machine came back with an empty disk. Each was ready at once, none rejoined, and the third restart lost every sale, four times of four.

**Cause.** Readiness went by the server's own file and notes. It dropped the claims of the members, which are the only sign that it is on the agreed roster.

**Fix.** A claim now says whether the agreed roster lists its recipient, so that a server which is only wanted stays ready. A server that does not expect to join remembers such claims (`Bystander::missed_by`), and fails `/readyz` while it believes them. It believes two servers for one group, or one that its file has on that roster, so no single outsider can keep it unready. No server is ready in its first 3 s, since an orchestrator would otherwise ask before the first claim had come.

**What is left.** A lone member that the new file has dropped too cannot be told from an outsider. That was [fixed later](2027-01-06-o-ready-though-one-member-misses-it.md). Nor can a server know of a group whose members do not reach it in those 3 s, or have no majority. It turns unready once they claim it.

**Tests.** `a_rebuilt_server_is_not_ready_while_a_roster_that_its_file_has_dropped_still_lists_it`, `a_server_is_not_ready_before_the_members_have_had_time_to_call_it`, and `a_server_believes_that_a_group_misses_it_only_from_two_callers_or_one_on_its_files_roster`.

**Cost.** Each step of a rolling restart takes at least 3 s. Two servers that lie together can keep a third unready. A claim has one more field, which is part of protocol version 4.

**Attempts to break it.** An independent tester raised `evict_after_ms` to 5,000 and 30,000, and had the machine drop packets while it was down. The first claim then came after up to 5.9 s, and five runs of six lost their sales. With the default, none of 104 rebuilds was ready too soon.
A server now listens for 3 s and its file's longest `evict_after_ms`, up to 7 s in all (`a_server_listens_for_longer_if_any_group_is_patient`). That is still a wait and no proof, so the known issue says that members who cannot reach it in that time go unheard.

**Without the fixes.** Each was undone, and each of the four tests was seen to fail: two when claims were not remembered, one with no wait before readiness, and one when the wait did not grow.
None showed that `/readyz` uses the longer wait: `a_server_listens_for_longer_if_any_group_is_patient` passed when it did not. `a_server_is_not_ready_before_the_members_have_had_time_to_call_it` now starts a patient server too, and fails then.

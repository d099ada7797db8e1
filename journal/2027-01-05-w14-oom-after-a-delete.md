# W14: `OOM` from a half-empty group, just after a `DEL`

**How it showed.** At `committed`, a `DEL` freed 9.4 of a full group's 16 MiB and was answered. The client's next `SET` went to an owner that was 20 ms behind, and got `OOM`.

**Cause.** Near the limit, a write waits for a marker behind it to become stable. That wait had three gaps.

1. The owner measured the room after its decision, so a large `DEL` made the group look roomy, and did not wait.
2. If there was no room to send the marker, or the marker was refused or in doubt, the write was answered anyway.
3. If the answer came by a question about the batch's fate, nothing waited.

**Fix.** Room that is still being freed does not count, and an owner's further deletes wait for as long as its last such marker does. A write whose marker is not stable is answered `Lost`, so its server asks for its fate.
Every member notes which batches changed the size of a nearly full group. Only the member that decided such a batch confirms it within the view, and only after a fresh marker is stable. At `stable` no marker is needed, so none is sent.

**What is left,** only at `committed`: a large delete at one owner is still waiting for a member that lags. A second owner has applied it, sees room, and answers another client's delete at once.
The lagging member has neither, and can say `OOM`. Closing that needs an owner to hear from every other before it refuses a write, or every delete to wait for every member. Making the wait last for the rest of the view was considered, and does not close it: a member can hear of one owner's writes and not of the deletes at another that made room for them.
`known_issue_at_committed_oom_can_overlook_a_delete_that_was_answered_beside_a_larger_one` is its expected failure.

**Tests.** In `replica/tests.rs`: `a_delete_that_empties_a_full_group_is_not_answered_until_every_member_has_it` (1 and 3), `a_new_owner_does_not_confirm_such_a_delete_since_it_cannot_tell_who_has_it` (3) and
`a_write_whose_marker_finds_no_room_is_not_answered_as_if_it_needed_none` (2). Each fails with its part of the fix taken out.

**Cost.** At `committed`, deletes from a nearly full group wait for a stalled member, and so does such a write whose owner is the one that stalled. No format changes.

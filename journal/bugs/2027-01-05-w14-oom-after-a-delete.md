# W14: `OOM` from a half-empty group, just after a `DEL`

**How it showed.** At `committed`, a `DEL` freed 9.4 of a full group's 16 MiB and was answered. The client's next `SET` went to an owner that was 20 ms behind, and got `OOM`.

**Cause.** Near the limit, a write waits for a marker behind it to become stable. That wait had three gaps.

1. The owner measured the room after its decision, so a large `DEL` made the group look roomy, and did not wait.
2. If there was no room to send the marker, or the marker was refused or in doubt, the write was answered anyway.
3. If the answer came by a question about the batch's fate, nothing waited.

**Fix.** Room that is still being freed does not count, and an owner's further deletes wait for as long as its last such marker does. A write whose marker is not stable is answered `Lost`, so its server asks for its fate.
Every member notes which batches changed the size of a nearly full group. Only the member that decided such a batch confirms it within the view, and only after a fresh marker is stable. At `stable` no marker is needed, so none is sent.

**A second fix,** by an independent reviewer. Markers left a gap at `committed`: a lagging owner could hear of one owner's writes, and not of the deletes at another that had made room for them. No rule for when a delete waits can close that, short of every delete waiting for every member.
So the owner that is about to say `OOM` now broadcasts a call for a head count, and every member broadcasts a reply. A member's broadcasts arrive in order, so with the last reply the owner has every decision that was answered before the request. If there is still no room, the refusal stands. Otherwise the request is sent again.
Until then, later requests for the same key change nothing, and the ledger does not record the refusal. Its tests are `at_committed_oom_does_not_overlook_a_delete_that_was_answered_beside_a_larger_one`, which was the expected failure,
and `a_refusal_that_may_be_withdrawn_is_neither_overtaken_nor_recorded`. Both fail without it.

**Tests.** In `replica/tests.rs`: `a_delete_that_empties_a_full_group_is_not_answered_until_every_member_has_it` (1 and 3), `a_new_owner_does_not_confirm_such_a_delete_since_it_cannot_tell_who_has_it` (3) and
`a_write_whose_marker_finds_no_room_is_not_answered_as_if_it_needed_none` (2). Each fails with its part of the fix taken out.

**Cost.** At `committed`, deletes from a nearly full group wait for a stalled member, and so does such a write whose owner is the one that stalled. A batch with an `OOM` also waits for every member, and costs one small broadcast from each, though an owner has one call under way at a time.
The cache's broadcasts have one more kind, `Count`, which an earlier build cannot read. Nothing changes at `stable`.

## Attempts to break it

An independent reviewer reran the review's script, which passed, and closed the remaining gap with the second fix above. With that, three real servers were run full at `committed`, with one path delayed by 150 ms:
24 rounds of a delete, a write that just fits and one that does not gave no wrong answer, nor did long pipelines, nor did 20 refusals across the crash of a member. `tell_in_view` was only read: it goes by the owner of the batch's own term, so repeated takeovers do not confuse it.
The expected failure became an ordinary test with the same assertion. It now sends a request again if that comes back with no reply, as a server does.

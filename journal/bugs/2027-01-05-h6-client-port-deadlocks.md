# H6: the sidecar's client port deadlocked, and one stuck group held up the others

**How it showed.** With no fault: 256 large `SEND`s waiting for room, and then one large `SUBMIT` from the member that they waited for; or about 9,000 `ACK`s behind a waiting `READ`. And 300 large `SEND`s to a stuck group stopped every large command for the others.

**Cause.** A `SEND` that waited for room kept its payload's share of the 64 MiB that all connections borrow from, and the member needed the same memory to go on. Each `+OK` behind a `READ` kept 450 bytes of its connection's 4 MiB.

**Fix.**
- A command gives its payload's memory back before it is called. Large payloads that wait are counted in `sidecar/waiting.rs` instead, where each group may hold as much of 128 MiB as it leaves free. Beyond that a `SEND` that would wait is answered `FULL`.
- Small commands may borrow only half of the shared memory, so that pipelined sends in a stuck group leave room for the large commands of others.
- Each seat has a reserve of 4 MiB, from which its connection borrows in place of the shared memory.
- Short replies in a row are encoded at once and share one lease (`viewsync-resp/src/outlet.rs`). So over 400,000 of them fit behind a `READ`, where 65,536 events may be unacknowledged and 16,384 tickets open.
- If the reserve runs out all the same, with events unacknowledged, the waiting `READ` answers `FULL`. So no mix of commands behind it can deadlock.

**Tests.** In `crates/viewsync-server/tests/sidecar/waits.rs`: `large_sends_that_wait_for_room_hold_up_neither_their_member_nor_another_group`, `a_member_is_served_while_others_hold_all_the_shared_memory`,
`a_read_gives_way_when_acknowledgements_cannot_be_read_for_the_replies_behind_it` and
`acknowledgements_take_effect_however_many_replies_wait_behind_a_read`. Each fails without the fix.

**Cost.** `SEND` has a new error, `FULL`, once 64 MiB of large sends wait for one group, which is where they used to exhaust the shared memory. A sidecar may hold 128 MiB more, and 4 MiB for each seat.

## Attempts to break it

An independent reviewer broke it with a connection that had joined two groups. It borrowed from one seat's reserve, and a `READ` in the other group watched its own, so that `READ` never gave way and the deadlock was back.
A connection's reserves now share one signal (`Reserve::beside`). `a_read_gives_way_in_each_of_the_groups_that_its_connection_has_joined` fails without that. The review's three reproductions passed as the fix first stood.

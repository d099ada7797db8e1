# Draining a full stream lost confirmed sales (W601)

**Found by** two model testers, one on the cache's answers and one on moves.

**How it showed.** One `XREADGROUP` in a full group halted every member but the owner. They applied nothing more and still
acknowledged, so the owner confirmed sales as stable. After one restart it took their state, and 0 of 100 sales were left.

**Causes.** There were two.

1. The owner let deliveries pass `max_memory_mib` by a sixteenth. The members' guard against a faulty owner had arithmetic of its own.
2. A member that could not apply a decision stayed a full member.

## The fix

Both sides now call `memory_ceiling` in the engine. The other guards were read for the same mistake. Edits are checked by
`Keyspace::apply`, which owners run too. Memory is not changed by the edits that an owner makes with no limit (deadlines and cuts).
The logs' budget is judged on both sides in `audit.rs`, and a member that fails that gives up its place.

A member that cannot apply a decision, or read a message of an owner or its successor, *stops* (`Ownership::stop`). It acknowledges
nothing, not even that message, confirms nothing, and gives no snapshot to a joiner or to its own disk. To the protocol it is an
application that hangs. So it is evicted, and then refuses a quick return and takes a snapshot.

A joiner also refuses a snapshot whose donor has skipped something that not every member has. That covers 0.4.0's halted members.

## Options

| | |
| --- | --- |
| Resign at once | The first idea. A resigned member keeps its state, and may found the next epoch. With two of three resigned, the owner's state would give way to theirs. |
| Resign, and drop the state | It needs a new rule in recovery, and one message of a stray program would destroy a group that has no disks. |
| Let the owner halt when it hears of a skip | The acknowledgement can overtake the news. |
| Stop acknowledging | Chosen. The protocol is unchanged, and the simulator already has hung applications. |

A server that meets such a decision in its own log still skips it and halts. Every log may have it, and the group could otherwise
never start. It stops at the next decision that does not fit.

## Measured, with the old arithmetic planted in a build

| members that have it | what happened |
| --- | --- |
| one follower | The delivery was answered after 0.5 s, without that member, which then rejoined. 100 of 100 sales were kept. |
| both followers | Nothing was confirmed, and `status` named them. One restart of either brought all three back. |

**Cost.** None in a healthy group. If a majority stops, the group waits for an operator, where it used to sell on with one copy.
At `answer_at = "committed"` a follower confirms a decision before it applies it, so the decisions already under way are still
confirmed. They are in its log, which it no longer replaces with a checkpoint.

**Not cured.** If 0.4.0's owner is restarted before its halted members, they form a later view without it, and it takes their state.
The upgrade's steps therefore put it last. The same holds during the roll: a model tester showed that a new owner's delivery still halts
two members of 0.4.0, and that its restart then loses its later sales. No format tells the builds apart, so the steps say to leave room.
A notice by which members allow the reserve would close that, and was not built.

**Tests.** `tests/bugs/durability/draining-a-full-stream-*`, `tests/bugs/operations/an-upgrade-keeps-the-sales-of-an-owner-with-halted-followers`,
the replica's `tests/nonsense.rs` (three planted reasons), and `nothing_is_stable_in_a_view_with_a_member_that_has_stopped_acknowledging` over sockets.

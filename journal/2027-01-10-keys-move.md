# Keys move: the mover, turning back, cuts, and the commands

## The problem

[Pieces and the handover](2027-01-10-moving-keys.md) were built, and no user could reach them. This entry is stage 3 and most of stage 4. [The manual](../docs/moving-keys.md) says what users get, and the pages of [the replica](../crates/viewsync-replica/README.md) and [the mover](../crates/viewsync-moves/README.md) have the rules.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| Which groups hold pieces? | Every group of a managed fleet. Only those that have been in a move. | The latter, by the setting `app.movable`, which the commands set. A fleet that never moves keys then needs no directory after a loss. It is an ordinary setting, so `force`, `show` and restarts carry it with no new code. It costs one view change before a group's first move. |
| Where is the controller? | In `viewsync-directory`. In a crate of its own, with opaque bytes in the record. | The latter. Pieces are the engine's, and the library must not link Lua. The record has, for each group, the cache's bytes and an objection to removal. The simulator runs the same `Mover`. |
| Who checks a move? | The controller. The command. | The command, which then writes a plan into exactly the version that it read. The mover opens one move for each piece, so a merge outlives its command. |
| How does a router hear of a gift? | From the record. By asking the source. With the answer. | With the answer that turns a request back, and in the source's feed. So no request waits for the directory, and there is no extra round trip. |
| How is a request sent on? | Note its piece when it is first sent. Parse it again. | Parse it, so that no other request pays. An `MGET` or a listing whose keys have parted is divided then. |
| `SCAN` | A cursor counts pieces, as designed. It counts shares, and asks all pieces of one at once. | The latter. With the first, a client that went from a server that knew of a cut to one that did not would skip a piece. A slot in the cursor would pass 2^53, which JavaScript clients round. The cost is one request for each piece of the share on every page. |
| Cuts | One edit. A copy that filters. Steps, with a second tree. | Steps of 1,024 keys. One edit would silence every member for seconds, and a filter still leaves the source to divide its tree. Only the narrower half's keys move. `Send` cuts by itself, and so does an `Assign` after a loss has undone a cut, so the record needs no state for cuts. |
| Who may cut? | `together = "tag"`, and a minute of counting. Each member remembers the last request across slots. | The latter. It needs no setting and no wait, and looks back to the member's start. It costs a CRC for each key of a script or a transaction. |
| Removing a group that has one slot | Give the slot, empty, to a neighbour, as the review asks. Refuse. | Refuse, and name `merge`. A tag's slot also has other events' seats, which would sell again. |
| Backups | Begin again if the record changed. Begin again unless the copies have each piece exactly once. | The latter, which is also right while the directory is down. A backup of movable groups has format 3, and any other is as before. |
| `MOVED` | Remembered by group. By range of slots. | By range. A connection that had been redirected for the target would otherwise be sent there at the gift, before the target has opened, and be sent back. |

`SCRIPT FLUSH` can still cross with a copy of scripts. A script is named by its digest, so the worst is that one outlives the flush, or a client gets `NOSCRIPT`.

## A record that goes back

The review's rule is that nothing is assigned until every group has reported, and the highest serial wins. Three things had to be added.

- **Reports come at different times**, and the old directory may still be running. So a question also fences out earlier generations, and the audit waits for two rounds that agree.
- **A move may be open that the record lacks.** To rebuild it in the record was the first plan, but a target does not know its source. The audit ends such moves instead.
- **Nobody may remember the piece.** It then goes to a group that may have lost data, and never back to a sure group that has passed it on.

No model has the audit. It rests on the mover's tests, the seeds and one script.

## What the checks found

The first 1,700 seeds of `--moves`, with the real mover, cuts and the near cache, had three failures.

| Seeds | Cause | Cure |
| --- | --- | --- |
| 504 | A near cache kept a sold seat. Both groups had the same epoch, so a position in the source's history passed for one in the target's. Groups that are created together share a mark, so it is not only the simulator's. | A position names its group. `WATCH` had the same hole, which could have lost an update, and its token now has the group's name in it. |
| 1016, 1541 | A first part reached the target after an audit had found it idle, and its hidden keys stayed for ever. | The fence covers parts too. |

With real processes, `keys-move-through-crashes` was linearizable in three runs: 31,208 requests beside 88 moves with kills, 24,804 beside 40 with disks that lose what was not synced, and 9,120 beside 23 with no fault and no error. Each of 13 backups during moves had all 3,100 keys.

**The pause is measured only roughly**, on four cores that other work kept full. In two runs of `bench/move-pause`, a writer's longest wait was 64 and 70 ms in the median move, and at most 140 ms. With no move it was 41 and 42 ms, and at most 69 ms. `bench/moving-keys` has had no run that means anything, so 80,000 requests a second with 1 GiB, and the comparison with Valkey, are not shown.

## What testers found

| Find | Options | Cure, and why |
| --- | --- | --- |
| A group that was forced from a note older than its first move took `RESUME` for some seconds, until a view had `movable`. It then kept its whole old share, and 100 of 100 seats were sold again. | Found it with the record's settings. Refuse at the router. Refuse at the owner. | The last. Such a group always halts, since its settings are in doubt, so `RESUME` is the only way in. The first would change recovery for every application, and a router may remember an earlier epoch's settings. It rests on the owner's copy of the record. |
| `backup` replaced the only copy of lost sales, once the group that had lost them was merged. | Doubt every group that has vanished. Doubt every move. Let a gift say whether its giver has ever had a loss. | The last. The first misses a group that comes and goes between two backups, and both stop the nightly backup after an ordinary merge. The target notes the move's serial, which is part of its lineage, and passes the doubt on. |
| A controller that outlived an adoption settled the second audit from the first one's reports, and dropped a piece from the ledger. | | The mover forgets everything at a new generation, and an audit once it is over. Its driver had been trusted to, and the simulator has its own driver. |
| Once a target was removed, routers gave its piece back to the emptied origin, and every listing failed. | Refuse the removal. A group that the record lists has only what it claims. | The latter. An objection is stored, and would outlive the origin. |
| `create --tag` was refused if an evicting group's name came first. | | The new group follows the source that promises most. |

## What is left

- A group that has ever had a loss makes one backup careful after each of its gifts, even if the loss was before the last backup. A group that is removed, created again and merged counts as emptied on purpose.
- A group that may have lost data waits for the other group of its open move. The review wants only that piece to wait.
- Pieces are never joined, so keys that a cut has parted get `CROSSSLOT` together even after a merge.
- A member that restarts forgets the requests across slots that it has seen, so a rare program can be missed.
- A running group that an adoption has dropped from the record keeps its pieces, but no command can move them.
- One part is under way at a time, which carries 2.6 MB/s at 25 ms a round. A large hash stalls its source while it is sorted, and a request is compared with each piece of its group.
- `split` takes keys to be spread evenly over a piece's slots, and so does the check for room.
- A backup begins again whenever a piece moves between two groups' copies, so one that takes longer than a series of moves fails after 20 tries.

# Moving keys between groups: pieces, and the handover

## The problem

Keys cannot move, so a hot event cannot get its own group, and a fleet cannot grow. The design has four stages. This entry covers the first two: pieces, and the handover with no command. [The replica's page](../crates/viewsync-replica/README.md) has the rules.

**No user can reach any of it.** Only a *managed* group in format 8 takes part, and no `app` table can make a group managed. Every other group stores and sends the same bytes as before.

## First, a wrong answer on the cluster port

A transaction that was sent before an earlier write's `MOVED` had been read was forwarded, and so ran first. The port forgot a `MOVED` when a read of the socket ended.

| Cure | Verdict |
| --- | --- |
| Remember it for some time | A client may read late. |
| Redirect transactions and `READONLY` reads too | An outsider still forwards whenever its word of the owner is a second old. Nobody could read at a replica. |
| Close the connection once this server owns the group | It cures nothing more. Two `MOVED`s that name different servers are reordered by any client, as in Redis. |
| **A connection that has been redirected for a group is never again forwarded to it** | Chosen. It ends only when this server owns the group. |

The cost: a pooled `READONLY` connection that once got `MOVED` for a write is redirected for its reads too.

## A tree for each piece

The design kept all keys in one tree, and hid some by a test on each key. The review then needed four more rules: erase in many decisions, accept no part until that is over, index hidden deadlines apart, and spare hidden keys in a flush. The first version of pieces also scanned a whole group to list one piece.

With a tree and an index of deadlines for each piece, all of that is one edit or none. The price moves to a *cut*, which must divide a tree. A request also looks for its piece, which is linear in their number.

Pieces and the record of a move are in the engine, and every step is an edit. I had first meant to make `Give` an order, like `HALT`, but an order stops the owner for a round. As edits, the steps are run ahead of and taken back like writes. A report is held until it is settled like any reply, and a member that answers by a mark checks the piece in the state that answers.

## Where this differs from the design

| The design | Built | Why |
| --- | --- | --- |
| Only settled edits are sent | Any edit is, at once | The gift follows them in the log, so it settles only if they do. An attempt ends when they are taken back. That takes one durable write out of the pause. |
| A flush ends the attempt | It is sent as an edit | There was nothing left for that rule to do. |
| Clocks must agree | Only a target that is ahead blocks the gift, and only if the source has deadlines | One that is behind ends no hold early. |
| A router takes a group's last word on its pieces | A piece stays with a group until another claims it with a later serial | Words can then come from any source in any order, and need not be settled. The first version's field in `Lead` is gone. |
| The directory answers each loss that it hears of | It believes only the reply to a question asked after its last answer | Epochs have no order. Late word of an old loss would make it ask a target to refuse a healthy source's gift. The model numbers its losses, so it cannot see this. |
| An answer lists pieces | It also names the move whose hidden keys count | Otherwise leftovers of a cancelled move could be served. |
| K7 and K5 after a loss are stage 3 | The groups' and connections' sides are built | The seeds lose data, and move a piece straight back. |

`SCAN` visits pieces by the name of the group that first had their keys, and then by slot. That is today's order, so a cursor of 0.3.0 keeps its meaning. The design's order, by prefix, would have needed a version in each cursor.

## What checks it

- **[The model](../spec/README.md#moving-keys)** was written before the code, with the review's mends. Its 16 planted mistakes are caught. Faults 3 and 4 of the review are in the models of the directory and of marks.
- **Stories** put a fault at each millisecond of a move under load, at both kinds of `answer_at`: either owner crashes or stalls, both vanish, another member stalls, or the power is cut at one group or both.
- **`viewsync-sim --moves`** adds a second group and a stand-in directory to the cache's seeds. 1,200 seeds made 11,700 moves, and 800 durable seeds more. None gave a wrong answer.
- **19 mistakes are planted in the code.** Seeds catch six, stories three, and the crates' own tests ten. Three of those tests missed their mistakes at first, and were sharpened. The ten were not tried against seeds.

The seeds found two busy loops. An owner whose first decision was refused began again at once. And a router sent a paused request straight back, which in a view of one takes no time: 17 seeds of 2,000. The owner now keeps such a batch for a millisecond. To keep it for the whole pause would hold up its router's other pieces.

Durable seed 5707 missed the five seconds of recovery. A member that was leaving a view of two waited for a joiner, whose snapshot crawled through a budget of 8 KiB. It seems unrelated to moves, and was not traced further.

## Costs

`engine-costs pieces`, three runs on one core of a busy machine. These are the engine's times alone. **No move has run between real processes, so no pause has been measured.**

| Piece | Parts | Source, in all | Its longest part | Target, in all | Its longest part |
| --- | --- | --- | --- | --- | --- |
| 1,000 seats | 1 | 0.3 ms | | 0.7 to 0.8 ms | |
| 1 GiB of seats with deadlines | 3,255 | 1.7 to 1.8 s | 1.3 to 2.6 ms | 8.7 to 9.4 s | 4.7 to 7.1 ms |
| One hash of a million fields | 485 | 0.3 s | **139 to 151 ms** | 1.3 to 1.6 s | 4, 15 and **234 ms** |

To begin, give, open or erase took under 20 µs at every size. At a quarter of the target's time, 1 GiB needs about 37 s. With parts of 256 KiB the target was busy for 10 ms at a time, and up to 25.

The large hash stalls its source, since `Collection::to_members` sorts it by arrival in one call. The target's one long part is not explained.

| Pieces in the group | 1 | 2 | 10 | 100 |
| --- | --- | --- | --- | --- |
| A claim (µs) | 1.5 to 2.0 | 1.7 to 2.0 | 1.8 to 2.1 | 3.0 to 3.7 |
| A read (µs) | 0.6 to 0.8 | 0.7 to 0.9 | 0.8 to 1.0 | 1.8 to 2.2 |

A group with no pieces pays a little too. In three alternate runs of `engine-costs commands`, most medians rose by 2 to 10%, and some fell. Among 100 keys a `GET` went from 146–163 to 154–186 ns, and a `SET` from 283–301 to 288–319. The worst was `INCRBYFLOAT`, from 1,901–2,064 to 2,069–2,786.

## What is left

[A later entry](2027-01-10-keys-move.md) builds most of this.

**Stage 3. No command may move keys before the first four.**

1. **Listings and flushes must name pieces.** `KEYS`, `DBSIZE` and `FLUSHDB` still go by groups, so between the gift and the opening they miss a piece. `SCRIPT FLUSH` can race with the copy of scripts.
2. **Backups.** They omit hidden keys, but list no pieces. `backup` must start again if pieces changed, `restore` must fill a group's present pieces, and refill instructions must list them. `viewsync-plan`, `status` and rivals still go by shares.
3. **Tracking and subscriptions.** A gift invalidates nothing and disconnects nobody. The seeds' near cache is off with `--moves`.
4. **The controller**, by the replica's page, with the review's faults 3 and 5. It sets `is_managed`, calls `Router::instruct`, and gives every router the record through `hear_of_pieces`. `viewsync-sim/src/cache/directory.rs` is a sketch. A removed group's pieces need a way to be given, empty, to a running group. Any server of the fleet can send an instruction.
5. **Turning requests back.** After the gift the source answers `CLUSTERDOWN`, until the router hears of the new group. K6 holds already. K8 is not built, so a write that got `INDOUBT` could land once its piece is back.
6. **The cluster port** remembers `MOVED` by group. Between the gift and the opening, two redirected connections could send a client back and forth.
7. Refusing at the start a move whose target lacks room or has weaker settings, progress in `status`, and `where`.

**Stage 4.**

1. **Cuts.** Move a tree's keys into two trees a few at a time, with a watermark by hash, and change the pieces at the end. An `Assign` whose bounds differ from a piece that has keys is refused, so cuts must also survive a loss.
2. `split`, `merge` and `create --tag`, and counting the requests that a cut would refuse.
3. Sorting a large hash in slices, a search among many pieces that is not linear, and more than one part under way for slow disks: at 25 ms a round, parts carry 2.6 MB/s.
4. The measurements at 80,000 requests a second, and stock clients through a move. All six follow a change of owner in `tests/cache-libraries.sh`.

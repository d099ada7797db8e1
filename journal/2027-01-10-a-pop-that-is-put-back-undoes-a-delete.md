# A pop that is put back undoes a delete

Found by a model tester of the fixes. 0.4.0 puts nothing back, and does not have it.

**How it shows.** A buyer hangs up while its `BLPOP` waits at a paused owner. The shop makes the list of free seats afresh, with `DEL` and `RPUSH`. It then has `A1 A1 A2 A3`, so one seat is sold twice. After `FLUSHALL`, the list is back with `A1`. The manual says that others see a pop and a push, but also that such a client takes nothing.

Likewise, entries that `XREADGROUP NOACK` took are delivered once more if `XGROUP SETID` has had them read again meanwhile.

**Cause.** `put_back` never asks what became of the key after the receipt's version.

**Fix.** A pop goes back only if its owner can show that nothing was deleted since. The owner notes each key that it gives a receipt for (`loans.rs`), and forgets it at a flush, at its expiry, and at any write to it that is not on a list of harmless ones: pushes, pops, additions and deadlines. The rule goes by commands and not by edits, since a `DEL` of a list that the pop emptied makes no edit. For the same reason no other owner can know, so a receipt counts only within its *tenure*, which outlasts a change of view if the owner stays.

The tester then sold a seat twice with `ZADD NX` and a second pop, before the first came back. So each popped member of a sorted set has a loan too, which ends when it is added again.

The commands travel inside `PUTBACK`, which 0.4.0 refuses. A pop that came with no receipt is not put back.

| Option | Why not |
| --- | --- |
| The horizon, and the table of removals that `WATCH` uses | It misses a `DEL` that finds nothing, and a pop of the last element looks like a delete |
| Put back only if the key is unchanged | Any producer's push would lose the job |
| Make an edit of every `DEL` | Each miss would cost a durable round |
| Count a receipt only in its term | Built first. A term ends with its view, and a member's failure is the likeliest reason for a worker to time out |

**Cost.** The element is lost, as in 0.4.0, [if the owner changes](2027-01-10-a-pop-is-not-put-back-by-a-new-owner.md) or runs 0.4.0, if any piece arrives at the group or its own leaves, after an `import`, if 8,192 or more other keys or members are popped first, or after a command such as `LREM`, `LTRIM` or `ZREM` that names its key, even for another element. The table has at most 16,384 keys, and while it is not empty each write looks its keys up. That was not timed.

**Tests.** The script of this name, in four cases, and the engine's `nothing_is_put_back_after_a_delete_even_if_that_found_nothing` with the three after it.

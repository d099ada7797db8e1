# The cache forwards, and a forwarded write outlives its owner

**Problem.** Any server must answer for any key, and a view change must delay a request, not fail it. The hard case is
a write in the hands of an owner that dies. Sending it again may apply it twice (a repeated `SET NX` tells the winner
that it lost), and giving an error fails a request because of a view change.

**Options.** These were weighed on paper; only the last was built.

- *Redis Cluster redirects.* No extra hop. But plain clients stop working, the owner's death is the client's broken
  connection, and 16,384 slots leave no room for sending `session:` keys to a group of their own.
- *Forward, and answer "in doubt" when the owner dies.* Every crash would then fail requests on healthy servers.
- *Forward through the group itself.* The least code, but each read becomes two broadcasts, and a server outside the
  group (nearly all of them, with 150 groups on 600 servers) needs a second mechanism anyway.
- *Resend freely, with a replicated table of request ids.* It has to be in snapshots, and is bounded only by a clock. It
  also misses a case: a first attempt sits in a paused server, the second is answered without writing (the seat was
  taken), the seat is freed, and the first wakes up and takes it.
- **Tie the request to a view.** The owner acts on it in that view or never, and its update carries the request's id
  and reply. When the view ends, every survivor has delivered the same updates, so any of them can say what happened.
  The record (`ledger.rs`) is local, is in no snapshot, and is bounded by bytes: what it has dropped it calls unknown.

**What it left** is below. Since 7a81f10 the unit is [a batch](cache-batches.md), and the record keeps each sender's latest.

**Evidence.** `losing_an_owner_neither_fails_nor_repeats_a_write` pipelines `INCR`s through a member and a non-member
while owners are killed, paused and stopped, and requires every reply to be exactly the next number.

**Smaller choices.**

- The client port answers in order, which would let one stalled group hold up all that is forwarded to a server. A
  `PEER` command's reply therefore carries whichever answer is ready first, with a tag.
- A server outside a group asks for its view only when a request is slow or turned back. Following every group all the
  time would take 90,000 subscriptions at Tidewell's size.
- The C library's allocator was a fifth of a busy server's profile (1520110), so mimalloc was tried, in five
  alternating runs of `redis-benchmark -P 16` on a loaded machine. Median CPU fell from 4.3 s to 3.5 s, but the ranges
  overlapped (3.6-5.5 and 3.4-4.4) and the median `SET` rate barely moved (47,000 and 49,000). Not kept.

## A lost write whose view goes on

At first a lost write was settled only when its view ended. We took the other case to be rare. It came about in three ways, each giving
`INDOUBT` after 10 s at a healthy server.

- The connection is reset while both ends stay up.
- The owner lost power and rejoined, and the old connection looked open until written to (outside check, seed 3849459445). `14df2fc` tied
  each link to a process.
- The owner was in a minority for 38 ms, just after a cut healed, and so called its own update in doubt (seed 1481183191).

**Chosen: ask the owner.** It answers once its update is stable or refused. If it never saw the batch it says so, and raises a mark so
that the batch is refused if it turns up later. Resending instead would have the owner keep every reply, reads too. This made `14df2fc`
needless, and made it safe to drop a silent link after `evict_after_ms`. `links.rs` and `failures.rs` have a test for each way. The
second fails before `14df2fc`, the others at a70bcde. Without the mark, a claim that had been refused takes its seat later.

Later writes wait behind a lost batch, so it is given up at once if none of its witnesses is left. Before that it held them for 10 s.

## A new view does not make the old one's writes stable

The outside check of the sidecar showed a member passing a barrier in a new view while a slow one had not applied the last view's
messages. The cache relied on the opposite, both to read a dead owner's write and to confirm it. Each member now sends a marker in each view,
and those answers wait for it to be stable (f0c0517). `replica/tests.rs` fails if either wait is taken out.

## Unread replies

Reserving the largest value for each request would allow 2,000 reads in 256 MiB, and let a few idle clients stall the rest. Values are counted
as they arrive instead, and the connection that holds most is closed. Sixty clients that never read took a server to 707 MiB, and now to under 350.

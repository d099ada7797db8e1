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

**What it leaves.** If only the connection to a live owner breaks, the view never ends, and writes that were on that
connection get `INDOUBT` after 10 s.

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

## A link belongs to a process

The outside check failed once, on two cores (seed 3849459445): three writes at healthy servers got `INDOUBT` after 10 s, just
after their owner had lost power and rejoined. The forwarding connection still led to its old process, and looked open until
written to. A lost write is settled when its view ends, and this view had no reason to. We had taken "only the connection to a live
owner breaks" to be rare and outside our hands; a quick restart brings it about. A write now goes only over a link that was dialled
for its owner's process (`14df2fc`). A connection that is reset while both ends stay up can still do this. Curing that needs the owner
to recognise a repeated request, which is not built.

That cause is read from the record and the code, not reproduced: the old build passed 17 more power losses, so the new one's clean runs
do not prove the cure, and there is no regression test aimed at it.

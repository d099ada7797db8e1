# The sidecar: carrying the promises to a Redis client

**The problem.** "Delivered" must mean that the client has the message, but a stock Redis client can only ask and be
answered, in order, on connections that its library pools and remakes as it likes. The options below were reasoned
about and not built, unless a figure is given.

## Events are pulled

- *Pub/sub or RESP3 pushes.* Familiar, but nothing acknowledges them, client libraries each treat them differently,
  and the sidecar needs a queue, and a policy for when it fills.
- *Pull, where asking again acknowledges* (`NEXT`). Chosen. It is the library's own `Events::next`, and works through
  any client's "run this command" call. The sidecar takes an event from the library only to put it in a reply, so it
  has no queue of events, and no timer of its own: a slow client is a slow member, and the protocol deals with that.
  `READ` and `ACK` split the two halves for a client that wants reads in flight.

## Who sends

Replies come in order, so a `SEND` that answers when stable would deadlock the connection that must acknowledge that
very message. One way out is to make every send asynchronous, with outcomes as events; but then the common case, a
request handler that sends and waits, needs a table of tickets. So there are both. `SEND` waits and works on any other
connection, which suits a pool. `SUBMIT` is for the joined connection, which gets an error for `SEND` and not a hang.
(It is not called `POST`, since that word closes the connection: a web page can post commands to a loopback port.)

A snapshot's `END` carries the number of parts. An oversized command is skipped and the connection goes on, so without
the count a pipelined snapshot could lose a part and still be taken as whole.

## People at terminals

A person cannot acknowledge within half a second, cannot answer `snapshot-wanted`, and with two terminals cannot be the
three members that a first start needs. A long `evict_after` fixes only the first. An auto-acknowledging `JOIN` fixes
two, and lets one client quietly weaken what `STABLE` means for everyone. Chosen: a group is declared a *channel* in the
fleet file, and the sidecar is its member. The weaker promise is then in the configuration, where all can see it.

## What it costs

`redis-benchmark` sending 100 bytes to one of three `viewsync dev` servers, at `0c4495a`. The members are `redis-cli`
reading `NEXT` in a loop. One run, on 16 cores busy with builds (load average over 20), so the figures are rough.

| senders × pipeline | channel: sends/s, p50 / p99 | clients acknowledge: sends/s, p50 / p99 |
| --- | --- | --- |
| 1 × 1 | 4,205, 0.22 / 0.54 ms | 2,455, 0.35 / 1.1 ms |
| 50 × 1 | 43,956, 0.92 / 2.0 ms | 42,248, 1.1 / 2.0 ms |
| 4 × 256 | 193,211, 1.5 / 3.3 ms | 82,139, 8.5 / 22 ms |

With one member's client killed under 50 senders, the slowest send took 112 ms. No server went above 16 MiB.

## What was wrong at first

- **Replies were not counted.** Commands were charged for memory by their own size, so a client that never read could
  queue a large reply for each tiny `COMMAND DOCS`. A test queued 1,000 large replies; since `790be28` it queues two.
- **A send was charged until it was answered**, though its payload was already in its group's budget. One stuck group
  could have taken all the shared memory from the rest. Found by reading, and changed in the same commit.
- **All clients restarting looked like a first start.** The sidecars stayed up and knew better, but the library forgot
  a group's epoch on leaving it unless it had a data directory. `0c4495a` keeps it, and they now read `may-have-lost`.
- **A vanished machine kept its seat.** TCP sends no keepalive while a reply is unacknowledged. With the loopback
  device taken down in a network namespace, the seat was still taken after 50 s; since `e5eefc1` it is free in 31 s.

## Left as it is

Commands over 16 KiB borrow from one pool. About 200 authenticated connections that each stop halfway through one can
delay other large commands, by up to 30 s for each 200. Small commands never wait for the pool.

# The library: one lock, lent events, and turns measured in time

**The problem.** A group of three should carry millions of messages a second on one thread for each server. That leaves a
few hundred nanoseconds for a send and three deliveries, so there is no room for an allocation, a wake-up or a system call
for each message. Yet a busy application shares its thread with the heartbeats.

## Weighed on paper only

- *An actor that owns the node, with channels to it,* or *one mutex around the node.* The mutex: a send is copied once,
  straight into its chunk, and is refused or accepted at the call. With channels there would be a second queue to bound,
  and events sitting in it would count as taken when the protocol needs to drop them.
- *Owned events* or *lent ones.* Lent: no reference count for each message, and asking for the next event is a natural
  way to say that the last is done with. The price is that `Events` is not a `Stream`.
- *A channel for each receipt* or *one cell for each chunk.* The cell, since a chunk's messages share their fate.

## Measured

`benches/hot_path.rs` with the switches of 0d4ed57: three servers, 200 bytes, 10,000 in flight each, medians of three
one-second runs. The machine was busy with other work: two variants that run the same code without TLS differed by 7% in
CPU, and single runs by up to 70% in rate. Only the segment counts are steady.

| | TCP segments a message | CPU ns a message | msg/s |
|---|---|---|---|
| yield after 250 µs (kept) | 0.009 | 522 | 4.9M |
| yield by tokio's budget, every 128 messages | 0.018 | 545 | 4.6M |
| TLS, 250 µs, 64 KiB read buffer | 0.014 | 758 | 3.3M |
| TLS, budget, 64 KiB read buffer | 0.023 | 995 | 2.6M |
| TLS, 250 µs, no read buffer (kept) | 0.015 | 816 | 3.2M |

**Turns by time stay**, though they gain less than we expected: half the segments, and CPU within the noise without TLS.
The better reason is the other end. An application that takes a millisecond for each message would hold the thread for
128 ms under tokio's budget, and holds it for about 32 this way.

**The read buffer under TLS went** (7c3de4b). We had assumed that rustls's small reads would matter. The gain was no
larger than the noise, and it cost 64 KiB for each connection, unauthenticated ones included.

**Making writers wait a turn went too.** The first driver (02b6c1a) held writes back until a woken application had
acknowledged, so that both left together. An attempt to measure it drowned in noise. It was removed with the move to
trees (b22ce18), where a relay should pass messages on before its application sees them.

## Known and left

Deadlines are served by tokio's timer, which works in whole milliseconds. Nothing in the protocol should count on waking
sooner than that.

# Does the cache carry the peak on real disks and a real network?

## The question, written before any machine was borrowed

On one 32-core machine, 600 servers answer 80,000 requests a second with a steady p99 of 32 ms. That run cannot say:

- what a sync costs when each machine has its own disk. There the data directories are in memory;
- what packets cost off loopback, and whether a machine's own stalls get healthy members evicted;
- whether a real loss of power, which drops what was not synced, loses a sale.

So: 600 durable servers on 100 machines of two cores, with TLS, at 80,000 requests a second from buyers who find the owner.
A fifth are claims, one event gets a third, and a server is lost every 20 s. The target is a p99.9 within 100 ms, with no healthy member evicted.
Then 5% of the machines lose power, and then all. No sale may be lost, and every event must sell within 5 s of its last server starting.
At 9cd1684, with half of the requests claims and no faults, p99 was 14.6 s.

No smaller cluster answers it, since six servers to a machine is the density asked for, and a group of 40 needs 40 machines.
The buyers get eight more machines of four cores. The bare floor (`--floor`) runs between the cache's runs, under the same buyers.

## First: 200f0c4c, which failed

The machines were 2 ms apart, and their network runs through tunnels on their own cores. Their speeds differ by up to two times, and the worst lost 46% of its time to its host. The cluster was held for ten minutes. Times are in ms.

| run | p50 | p99 | p99.9 | servers' cores | |
| --- | --- | --- | --- | --- | --- |
| steady, 30 s | 55 | 238 | 402 | 35 | |
| then a kill every 20 s, 85 s | 64 | 506 | 802 | 35 | **one healthy member was evicted**, for 270 ms |
| then a roster edit | 68 | 1,495 | 2,112 | 39 | |
| the floor, 40 s | 22 | 128 | 219 | 11 | so the target is beyond these machines, for any design that waits for every member |
| another seed, steady | 39 | 894 | 1,939 | 36 | **the busiest event was overloaded from the start** |

The second run then had its power cuts. **No sale was lost or made twice in either run** (1,337,843 and 753,719 sales), and no operator was needed.
After 5 machines, their 33 events sold within 0.2 s of the start. After all 100, the median event sold in 1.6 s, but **the busiest gave no answer in time for the 74 s that were left**, and 1,196,737 requests were given up.

The overloaded owner used 16% of a core. It made 142 rounds in 9 s, of only 1,580 requests each, and a request spent 500 ms inside it.

- **A group's ceiling depended on its round trip.** A server has two batches under way, a batch was cut after 5 ms by the wall clock, and what was cut off waited for a whole round. On loopback a round takes 2 ms, and that never showed. Here it took 63.
- **The two batches ran out of step.** At the end of a round the owner sealed the next, with the other batch, before the router had come back with the first one's connections. So a request waited three rounds on average, where the floor's waits one and a half. That is by reading, and it fits the p50.

Two guesses were wrong. I expected the machines to be short of processor, and the median one was half idle. I also expected the syncs to matter, and they took about 2 ms.

## Second: does the cure hold there?

Since f04a26d6, all that waits goes into the next round. One machine with slow syncs shows that the ceiling has gone, but not what the tail is among machines that stall, nor whether the busiest event drains its backlog after a power cut.
This run also tries `answer_at = "committed"`, which does not wait for the slowest member.

The build was bdc5d786, on other machines, which were also held for ten minutes.

| run | p50 | p99 | p99.9 | servers' cores | |
| --- | --- | --- | --- | --- | --- |
| steady, 30 s | 38 | 136 | 213 | 33 | |
| then a kill every 20 s, 45 s | 39 | 155 | 258 | 33 | |
| then a roster edit | 40 | 347 | 466 | 36 | **one healthy member was evicted**, for 300 ms. Its machine lost a third of its time to its host |
| the same at committed: steady | 30 | 272 | 590 | 40 | **worse**: the busiest group changed its owner 40 times in 88 s |
| with the kills | 31 | 464 | 952 | 39 | |
| the floor, 40 s | 22 | 72 | 114 | 12 | |
| the other seed, steady | 37 | 297 | 452 | 34 | no longer overloaded |

Again no sale was lost or made twice. After 5 machines lost power, their events sold within 0.3 s of the start. After all 100 the median was 1.7 s, and **the busiest event still confirmed nothing in the 32 s that were left**.
Its buyers ask again every 1.3 s for a minute, so an outage of five seconds leaves some 100,000 requests a second. With no `deadline_ms` nothing is refused, and the queue stayed longer than their patience. It drained once the load had ended, and nobody went unanswered.

At committed, a successor gave the owner 15 ms and the path's quickest round trip. These machines are often later than that. It now adds twice the one measure of lateness.

## Third: does a deadline bring the busiest event back?

On one machine the backlog drains with or without one, since the owner is faster there. So only these machines can say. The same run shows whether owners still change at committed, and what the new shapes of waves do.

The build was 2fdcd870, on a third set of machines.

| run | p50 | p99 | p99.9 | servers' cores | |
| --- | --- | --- | --- | --- | --- |
| steady, 30 s | 30 | 198 | 292 | 35 | |
| then a kill every 20 s, 45 s | 30 | 183 | 339 | 34 | **three healthy servers were evicted**, all of one machine at one moment |
| then a roster edit | 34 | 221 | 358 | 37 | |
| the same at committed: steady | 27 | 354 | 515 | 39 | still worse. The busiest group changed its owner 24 times |
| with the kills | 27 | 382 | 636 | 39 | |
| the floor, 40 s | 17 | 51 | 102 | 13 | |
| the other seed, with a deadline of 200: steady | 34 | 360 | 630 | 33 | 17,286 attempts got `BUSY` with no fault |

With the deadline, **every event sold within 3.1 s** after all the machines had lost power, and within 0.2 s after five had. No sale was lost or made twice, and every buyer was answered, the last after 43 s.

The median has come down with each build, and the tail has not: it is now three times the floor's, where it was twice. Each set of machines differs, and each row is one run, so that may be chance.

## What is left

- **The busiest owner's machine is the bottleneck.** It was the busiest of the hundred each time that I knew which it was, at 83 to 89%. In the first run, which I looked into, the tunnels took five times what the owner did. In the second, that event had 58% of the reads that took over 128 ms.
  So it wants fewer packets and bytes there. By reading, a decision carries the replies to reads and losing claims that come before a connection's last write, about 75 bytes each, to all 39 members. That is several times the sales themselves. The floor sends only the sales.
- **A change of owner costs more than the stall that causes it**, on these machines. Lateness halved their number, and did not help the tail.
- With no deadline, a whole outage leaves the busiest event overloaded for as long as its buyers keep asking.

The three clusters cost 113 core-hours.

## Fourth: does it help that the owner's own replies are no longer broadcast?

Bytes cost little on loopback, so only these machines can say whether that shortens the tail, and whether the busiest event now drains after a power cut with no deadline.

The build was 1987c4bc, on a fourth set of machines, held for nine minutes.

| run | p50 | p99 | p99.9 | servers' cores | |
| --- | --- | --- | --- | --- | --- |
| steady, 30 s | 29 | 208 | 598 | 33 | |
| then a kill every 20 s | 29 | 338 | 580 | 33 | **two healthy members were evicted**, within 30 ms of each other |
| then a roster edit | 30 | 309 | 401 | 35 | |
| the floor, 40 s | 18 | 64 | 134 | 12 | |
| the other seed, with no deadline: steady | 24 | 227 | 659 | 35 | |

**The tail did not improve, so my guess that the bytes made it was wrong**, or the gain is smaller than the difference between sets of machines. It is 4.3 times the floor's. The median machine was half idle, and the busiest 90% busy.

With no deadline, every event now sold within 3.2 s after all the machines had lost power, and within 0.2 s after five had. The slowest buyer waited 32 s. No sale was lost or made twice, of 918,226 and 881,275.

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

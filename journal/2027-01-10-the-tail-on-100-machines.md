# The cache's tail on 100 machines

## The question, written before any machine was borrowed

[The last run](2027-01-08-the-peak-on-100-machines.md) had a p99.9 of 4.3 times that of bare servers, and evicted healthy members. Since then the ring, overlapping waves, datagrams and marks have been built, and all were tuned on one machine.
That machine cannot say what they do where packets are dear, where each machine stalls by itself, or where a loss of power is real.

**Is the tail now within twice that of bare servers on the same machines, with no healthy member evicted?** If not, where does the slowest requests' time go?
The run is the same: 600 durable servers on 100 machines of two cores, and 80,000 requests a second from eight more. A group of 40 needs 40 machines, and the density is six servers to each, so no smaller cluster answers it.
Packets are of 1,500 bytes this time. Then 5% of the machines lose power, and then all.

The earlier runs recorded only totals. This time every machine records its own stalls, its packets and each thread's CPU, and the buyers record when each slow request was due.

# Replies that need not be broadcast

## The problem

On [100 machines](2027-01-08-the-peak-on-100-machines.md) the busiest owner's network was the bottleneck. A decision carried each connection's replies as far as its last write, reads and losing claims included, so that a later owner could repeat them.
On a pipelined connection that is nearly all of them. By reading, they were 70% of the bytes.

## The options

| option | verdict |
| --- | --- |
| Record only the writes' replies, and run the reads again | Wrong. `GET a; SET b` could then read an `a` that somebody wrote after seeing `b`, so it is not enough that the keys differ |
| Record a digest, run the reads again, and compare | Safe, but a busy key would turn each change of owner into `INDOUBT` |
| End a batch at the first write that follows a read | A pipeline would take a round for every few requests |
| Send the replies to the router first, and broadcast once it has them | One more round trip for every forwarded write |
| **Leave them with the router if that is in the owner's process** | Built. Only a batch's own router can send it again. This one dies with the owner, and its connections with it. If it lives, it still has the replies |

The record then has only the number of the attempt that happened, and any later owner answers with that. The replies are put in a cell that the batch shares with its router when the batch is run.
Sending them with `InDoubt` would have been purer, but a router may stop listening to an attempt as soon as it hears of a new term. If the cell lacks that attempt, the client gets `INDOUBT`. So does the client of a build that skips the new field.

## What it gains by itself

`viewsync-onsale fleet run --servers 11 --faults 0 --rates 27000`, with all bytes on the loopback counted for 3 s, the buyers' own included. Each figure is one run on three busy cores.

| buyers ask | claims | before, MB/s | after |
| --- | --- | --- | --- |
| the owner | a fifth | 17.9 | 6.7 |
| the owner | half | 21.4 | 10.5 |
| any member | a fifth | not run | 16.7 |

So the reading was right: the buyers' own traffic is about 3.5 MB/s by arithmetic, and the rest fell by three quarters. The logs shrink alike. **A forwarded pipeline's replies are still broadcast**, since its router outlives the owner.

1,000 fresh `--cache` seeds passed. A new planted mistake, which leaves the router no replies, is caught at the fourth seed, so the simulator takes this path often.
The other 15 are still caught, but a read without its barrier only at seed 9,888.
Porcupine rejected four of its six planted mistakes, in one run on three cores. With `no-deputy` the group noticed and halted at the second fault, before any client was misled. `early-owner` left no trace in 100 faults. The simulator catches both.

## Not done: fewer changes of owner at committed

A stall costs two moves, since the first owner takes the group back after 5 s. Three cures were weighed, and none was built, since only the 100 machines show the fault and `committed` is not the default.

- Never taking a group back removes a mechanism and at most half of the moves. But `viewsync::owners` relies on it to keep partitions spread.
- A longer timeout than 15 ms gives up what `committed` is for, a p99 of 20 ms through a stuttering owner.
- The timeout already doubles after each term of under 1 s. Counting terms of under 30 s would find these machines' level with no new rule. It would also slow a real second failure by up to 1 s. Try this one first.

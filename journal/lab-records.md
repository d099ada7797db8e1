# How the lab keeps its numbers

**The problem.** The lab's servers are both the thing measured and the thing killed. Their figures must survive
SIGKILL, cost next to nothing at millions of deliveries a second, and be sorted afterwards by whether a fault held
the server, which a paused server cannot know in time.

**Options.** Only the third was built; the others were turned down by reasoning, not by measurement.

1. Histograms in each server, sent to the lab every so often. A kill loses the last interval, which holds exactly the sends of
   interest, and each server must be told of a pause before it wakes and counts its overdue sends.
2. A line for each send, appended to a file. That is a system call in the path being timed, or else a buffer that a kill loses.
3. Servers judge nothing. Each appends "sends *i* to *j* had this outcome at *t*" to a memory-mapped tape, 24 bytes for a run of sends.
   The schedule follows from the seed, so after the run the lab walks it again and gives every send that was due
   exactly one place, also those due at a server that was down. `tests/faults.rs` checks that a run with kills counts as many
   sends as the same run without.

**The checksum.** In nanoseconds for each payload, in cache, best of 300 passes, on a busy machine:

| bytes | xxh3 | crc32fast | two running sums, folded |
| --- | --- | --- | --- |
| 60 | 3.5 | 8.8 | 6.0 |
| 196 | 15.8 | 19.7 | 12.3 |
| 396 | 19.0 | 22.2 | 21.5 |
| 5,596 | 205 | 142 | 279 |

Three quarters of the traffic is 64 bytes, so xxh3 stayed. I had expected the hardware CRC to win; it does only on the rare large payloads.

**Cuts.** On loopback every connection comes from 127.0.0.1, so a firewall rule cannot tell who sent a packet. A namespace for
each server would change what is measured, and binding the source address would be a library feature made for a test. Instead each
server's configuration has it dial its *own* loopback address at its *peer's* port, and every server listens on all addresses. The
address and the port then name the pair.

**What went wrong.**

- Starting 600 servers on a machine that was already overloaded took 27 s (7a44811), with those that were up dialling those that were not. Now
  none opens a socket until all are running.
- The first rehearsal of `merge` reported two healthy members evicted. They had been stopped by the scenario, on a machine that
  was later replaced and forgot having done it. `merge` now restores such faults from the plan.

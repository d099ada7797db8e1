# Waves as datagrams with parity

## The problem

With 1% loss between zones, the main job's p99.9 was 1.1 s, and 27.6 ms with 0.1%. Nearly every wave loses a packet somewhere. TCP repairs it after
a round trip or a timer, and shrinks its window below one wave. An earlier trial with UDP and parity gave the lossless figure. It had no cipher
and no congestion control, and it left 36 sends unanswered, because the protocol takes frames to be lost only with their connection.

## Options

| question | option | why, or why not |
| --- | --- | --- |
| Reliability | Let groups see lost frames | Not built. Every last frame needs a timer of its own, and the trial showed that one is easily missed |
| | Send each wave both ways | Not built. It doubles what crosses zones, and TCP still falls behind at 1% |
| | **Numbered blocks, repaired over TCP** | Groups are untouched. Stopping is the same act as repairing: write what is unreported to the connection |
| Order | A byte offset in each block, so that it passes no vote | Designed, and dropped. A lost probe would hold up waves. A relayed wave passes a vote already, and the seeds play it |
| | **One empty block over TCP at each start** | It keeps waves in order among themselves, and needs no field |
| Sockets | One for the server, on its listening port | Not built. It needs to know peers' addresses, and would go around a proxy or a rule that names the dialler |
| | **One for each lossy connection, with its four addresses and ports** | Whatever cuts the one cuts the other. It costs a descriptor, and may not pass a NAT |
| No TLS | TCP only | Not chosen: a second behaviour, and most tests of faults would never meet datagrams |
| | **Keys from salts that cross the connection** | As strong as that connection. With TLS its exported secret goes in too |
| The code | `reed-solomon-simd` | Kept up, and quick to encode. Its tables take 8 MiB, built on a thread at the first loss. Its own figures suggest 0.1 ms to mend a block. `reed-solomon-erasure` was not timed |
| Lossy members | Count lost datagrams against a path | Not built. A paused process's full socket would look like a bad cable |
| | **Go back to TCP at 8%, and test the path** | The kernel's counts judge, as before |

Congestion has three answers. A window halves with each block that parity cannot mend. A report that is 16 ms and two round trips late means a queue, and 8% loss
means an overflow, and either hands the link to TCP. Below those, datagrams do not yield to scattered loss, so they take more than a TCP flow's share of a full link with a shallow queue. That was not measured.

## Results

Single runs of 5 to 20 s with no faults, on 32 cores, under the C emulator and disk, without link-time optimisation. Triples are p50, p99 and p99.9 to stable, in ms.
"First" and "final" differ in the amount of parity and in when datagrams begin. In runs marked † the host was starved.

| group | loss | TCP | first | final | cores, before and after | copies that cross |
| --- | --- | --- | --- | --- | --- | --- |
| 40 in memory | none | 5.8/8.6/18.7 | 5.4/8.2/15.6 | 5.8/9.3/15.9 | 10.2, 10.1 | 5.4, 5.4 |
| | 0.1% | 7.5/22.5/27.6 | 6.3/10.1/17.2 | 7.5/14.3/72.7† | 9.2, 10.1 | 5.4, 6.6 |
| | 1% | 158/746/1,081, from an earlier day | 6.5/10.5/19.7 | 7.1/13.4/21.0† | 9.4 after | 7.3 after |
| | 3% | | 7.8/13.8/19.5 | 8.1/13.4/20.7 | 9.6 after | 8.2 after |
| | 1%, in outages of 5 ms | 13.8/40/53† | | 7.7/21/28† | 10.7, 10.0 | 18.3, 9.5 |
| 40 durable, 128 MiB | 0.1% | 17.9/69/never, with two views | 14.5/24/29 | | 21.1, 20.5 | 4.8, 6.6 |
| | 1% | | 14.6/22/27 | | 20.1 after | 7.2 after |
| 3, at 20,000 a second | 1% | 2.0/5.1/10.2 | 1.8/2.3/3.7 | | 1.6, 1.7 | 3.6, 7.9 |
| | 3% | 3.1/10.4/22 | | 1.8/2.9/4.6 | 1.3, 1.6 | 3.9, 8.0 |
| 3, at 600,000 a second | 0.1% | 6.6/52/121 | | 2.0/2.6/2.9 | 2.8, 2.9 | 2.1, 2.5 |

Every run of 40 has a stall of 15 to 22 ms, also with no loss and no datagrams. It sets p99.9, and was not traced. The spacing of waves needed no change.
Small frames are sent two or three times, so a lightly loaded group doubles its bytes.

A member that lost 20% left once and returned, with stalls of 122, 160 and 380 ms in groups of 3, 5 and 11, on three busy cores. In a group of 40 only the simulator shows that.

## What went wrong

- **The first retransmission began datagrams**, and so did so on loopback, where the kernel counts a needless one until it is reported. A loss must now show in two samples, and be one in 10,000 or more.
- **A cut counted as loss**, which would cost every server a socket and the tables for nothing. A sample that is mostly retransmissions now silences the next second.
- **Parity went by one report and a margin of 0.5%.** At 0.1% that made 7.03 copies cross. The mean of 256 reports makes 6.6.
- **I thought that parity had hidden a lossy member of 40**, since it stayed in twice. My own option for the zones' loss had overridden the member's, so only a third of its paths were bad, and it was right to stay.
  The test of the path after a stop at 8% came from that guess. It is kept, since TCP then has hardly any counts, but its gain is unmeasured.

## Left

- The fuzz target has run only on 2,000 random inputs, and not under libFuzzer.
- A socket stays open for as long as its connection does.
- Each link learns of loss for itself, so one that a new root begins to use starts on TCP.
- Long paths, IPv6, NATs and real network cards have not been tried.

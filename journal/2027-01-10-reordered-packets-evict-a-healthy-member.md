# Reordered packets evict a healthy member

Found by a model tester, after 9beff54c. 0.4.0 keeps the member.

**How it showed.** In a group of three, a fifth of the packets to one member took 20 ms longer than the rest, and none was lost. It was evicted as lossy in 0.4 s, and stayed out for as long as that was watched, 10 s. The kernel counted 181 retransmissions and 183 reports of duplicates.
A tenth of the packets, each way, evicted it in 4 to 12 s. A fifth that were 10 ms late did not. 0.4.0 evicted it only when half of them were 10 ms late each way, where the kernel itself misses many reports.

**The cause,** by reading. `Tally` gives up on a retransmission once later segments have been acknowledged. A copy that was overtaken is reported after that. Its report is then taken for the network's doubling, so it cancels nothing, and nor do the next sixteen.

**What to try.** Let a report cancel any retransmission of the last second or so. Disbelieve reports only once they clearly outnumber the retransmissions. `duplicated-packets-hide-a-lossy-member` must still pass.

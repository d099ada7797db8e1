# Reordered packets evict a healthy member

Found by a model tester, after 9beff54c. 0.4.0 keeps the member.

**How it showed.** In a group of three, a fifth of the packets to one member took 20 ms longer than the rest, and none was lost. It was evicted as lossy in 0.4 s, and stayed out for as long as that was watched, 10 s. The kernel counted 181 retransmissions and 183 reports of duplicates.
A tenth of the packets, each way, evicted it in 4 to 12 s. A fifth that were 10 ms late did not. 0.4.0 evicted it only when half of them were 10 ms late each way, where the kernel itself misses many reports.

**The cause,** by reading. `Tally` gives up on a retransmission once later segments have been acknowledged. A copy that was overtaken is reported after that. Its report is then taken for the network's doubling, so it cancels nothing, and nor do the next sixteen.

**Fix.** A report cancels any retransmission that is still uncancelled, until a connection has had eight more reports than it can explain. Only then is the network known to double packets, and [the strict rule](2027-01-10-doubled-packets-hide-a-lossy-member.md) applies. No surplus is ever kept as credit. Both scripts passed four times of four.

**What failed.** [To keep retransmissions open while the kernel counts reordering](patches/reordering-by-the-kernels-count.patch) evicted the member in three runs of three, after 1 to 4 s. My guess is that the kernel sees no reordering when the retransmission arrives first.

**Cost.** Doubling that begins together with loss, at between half of its rate and all of it, hides that loss, as it did in 0.4.0. Its counts are those of reordering. So three rates left the unit test's case of a fresh connection, and stay in its case of one that doubled before.

**Tests.** The script of this name, and the tally's `a_report_cancels_its_retransmission_although_later_segments_were_acknowledged_first`.

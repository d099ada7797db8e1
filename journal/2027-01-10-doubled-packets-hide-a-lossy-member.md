# Doubled packets hid a lossy member (P602)

**Found by** a model tester, on 0.4.0.

**How it showed.** A network delivered half of one member's packets twice. When that member then lost 13% of them, it stayed, and held up every sale.

**Cause.** Loss was the kernel's retransmissions less all the duplicates that the peer had reported, so that a stalled machine would not look lossy. The peer also reports the network's own duplicates. Those built a credit that never expired, in the estimate of loss and in the trigger of datagrams.

**Fix.** The driver hands over both counts, and `link/loss/tally.rs` makes one total for both users.

- A report cancels only a retransmission that is still open. It is open until the peer acknowledges data that was sent later, since its report comes before that.
- A report that no open retransmission explains is the network's. Each discredits the next 16, up to 64, and that doubt halves in 256 segments.

On a network that doubles nothing, the total is what it was.

| option | why not |
| --- | --- |
| A report may cancel a retransmission of the last two samples | Reports from a starved machine come many samples late, and would count as the network's |
| Subtract none while reports outnumber retransmissions | With 10% doubled and 13% lost they do not, and 3% is left |
| Believe no report for a while after any unexplained one | One doubled packet in a thousand would make a stalling machine lossy |

These were reckoned, and not built. The constants come from a model of the counts, in samples of ten segments. The worst rate of doubling is near 6%, where few reports are unexplained. A path is lossy from 8%.

| reports discredited, half-life | 13% lost counts as, at the worst rate | 20% sent again needlessly counts as, with 0.1% and 1% doubled |
| --- | --- | --- |
| 8, 128 | 8.5% | 0.8%, 7.2% |
| **16, 256** | 10.1% | 1.7%, 13.6% |
| 32, 512 | 11.0% | 3.4%, 18.0% |

**Cost.** A machine that stalls *and* is behind a network that doubles about 1% of packets or more has its needless retransmissions counted as loss. The kernel's counts cannot tell the two apart.

**Tests.** `tests/bugs/progress/duplicated-packets-hide-a-lossy-member` now spends 0.1 s of 25 in long waits. The story `packets_that_the_network_doubles_hide_no_lossy_member` fails with the planted mistake `loss-duplicates-cancel`. The tally has three unit tests.

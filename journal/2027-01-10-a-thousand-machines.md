# Do the promises hold on 1,000 machines?

## The question, written before any machine was borrowed

The brief asks for 1,000 machines, and this design has never been there. One machine cannot run 6,000 servers.
`tenfold` runs once, at [the load that leaves a third of a core spare](2027-01-10-a-third-of-a-core.md), and 5% of the machines lose power.

1. Is any promise broken?
2. Does every group that keeps a majority have a view within 5 s?
3. Are evictions, CPU and memory for each server within 1.25 times those on 100 machines?

One copy runs first on 100 machines, which rehearses the scripts and gives the third question its base.

**A thousand machines were not to be had:** the lender allowed 500 at most. So the same questions go to five copies on 500, and stay open for 1,000.

## The answers, on 500

The build was 2924e8ce, with TLS, link-time optimisation and default settings. Each copy sent 2,000 messages a second for 90 s, after 30 s of warm-up. The clocks had been up to 92 ms apart, and were set to within about 2.
The chosen machines were frozen, silenced and then lost power, within 1.2 s, and were back 13 s later. Views are timed from the freeze. These are two sets of machines, and one run on each.

| | [100 machines](results/machines-100-tenfold.txt) | [500 machines](results/machines-500.txt) | for each server |
| --- | --- | --- | --- |
| promises broken | 0 | 0 | |
| groups that kept a majority, and their slowest view | 36, 2.2 s | 165, 2.7 s | |
| cores | 9.07 | 49.9 | 1.10 times |
| median MiB | 30.4 | 31.0 | 1.02 times |
| **healthy members evicted**, and before the warm-up | 10, 3 | 78, 32 | **1.56 times**, or 1.69 with those |
| p50, p99 and p99.9 to stable, ms | 9, 303, 1,753 | 17, 1,024, 2,163 | |
| time taken by the host: median machine, tenth worst, worst | 1%, 10%, 43% | 1%, 23%, 62% | |
| idle, likewise | 67%, 54%, 37% | 63%, 44%, 9% | |

1. **No promise was broken.**
2. **Every group with a majority had a view within 5 s.** The two that lost theirs refused sends within 0.9 s.
3. CPU and memory are within 1.25 times. **Evictions are not.**

The 110 evictions were on 35 machines, 85 for silence and 25 for lagging. Six of the eight machines with the most had lost 24 to 59% of their time to their hosts. On 100, all 13 were on four machines.
The larger set had more such machines, which may be the whole difference. One run on each cannot tell that from an effect of size.

## Where the time goes

| power cut, until a new view, in seconds | half | 90% | the last | limit |
| --- | --- | --- | --- | --- |
| 36 groups on 100 machines | 1.5 | 2.0 | 2.2 | 0.2: the timeout, and a few round trips |
| 165 groups on 500 | 1.2 | 2.1 | 2.7 | 0.2 |

The machines are mostly idle. I take the wait to be the timeouts, which stalls have stretched to as much as 1.5 s, [as before](2027-01-10-a-third-of-a-core.md#where-the-time-goes). It was not traced again.

The two clusters cost 117 core-hours, of which 9 went on a first call that left the programs behind. [The scripts](results/many-machines) are `clock` and `share`.

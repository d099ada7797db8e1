# The fleet's CPU: a limit that we chose to miss by more than we had to

**The problem.** `fleet-peak` may take three quarters of the floor's CPU, about 20.5 cores, and took 29.

**What it is spent on.** 600 processes wake 350,000 times a second between them, and a wake-up costs 80 µs: a little over half in the
kernel, and the rest spread over a hundred functions. Each finds its caches and its branch predictor cold. So only fewer wake-ups help,
and the quiet groups have nothing to share one with unless they wait.

Single runs of 8 s on 32 vCPUs, every answer checked. The knobs are in `c485584`. Times are in ms.

| | p50 | p99 | p99.9 | segments a second | cores |
| --- | --- | --- | --- | --- | --- |
| before (two sittings) | 5.3, 4.7 | 15.2, 12.4 | 29, 24 | 680,000 | 29.5, 29.9 |
| each crate built as one unit (`9e5cfc6`) | 4.3 | 11.9 | 22 | 700,000 | 28.1 |
| **and sends wait for the next wave when waves are slow** (`e2bac71`) | 5.5 | 13.6 | 17 | 590,000 | **26.5** |
| and groups of nine are trees | 5.1 | 13.3 | 21 | 540,000 | 26.3 |
| groups of five too, with waves a fixed 6 ms apart, fat LTO and Reno | 10.1 | 17.4 | 20 | 370,000 | 24.4 |
| groups of three too | 10.2 | 17.4 | 19 | 380,000 | 24.9 |

**Chosen: the third row.** It costs a group nothing until its waves take over 1.3 ms to come round, which means busy machines or a long
path. The last rows come nearer the limit and still miss it by a fifth. For that, a group of five with a few hundred messages a second
would wait for two waves 6 ms apart, however idle the machine. It now takes 0.3 ms. Over the whole scenario the gain was smaller than in these short runs:
[the manual of the time](2027-01-05-the-first-releases-figures.md) has the figure.

**What failed.**

- I thought that halving the writes would take a third off the CPU. It took a sixth. A full machine was already batching for us, and as
  it empties, each write gets a wake-up of its own.
- Turning off address randomisation lets the processes share a branch predictor, and saved 2 cores. That is a weaker server and a
  flattered benchmark, so it is not done. Huge pages for the heap saved 1, and optimising for size nothing.
- Pinging a third as often in idle groups should take a quarter off `fleet-idle`. It made an idle group slower to notice silence, a
  story test said so, and it was dropped unmeasured.

# Slow uploaders hold up everybody's large writes

Found by a model tester, by reading. It came with [leave for large requests](2027-01-10-large-requests-take-turns.md), and 0.4.0 does not have it.

**How it shows.** Six servers on links of 2 MB/s each forward one write of 10 MB at a time, to an idle owner. There is no fault. A seventh, on a fast link, forwards writes of 300 KB. The test breaks "one client's work does not hold up the others".

| | 0.4.0 | Now |
| --- | --- | --- |
| The median write of 300 KB | under 10 ms | 5.2 s |
| Writes that end `INDOUBT` | 0 of 248 | 10 of 27 |

At 5 MB/s that median is 0.9 s. Small writes were not held up.

**Cause.** Leave is for a whole question, for as long as it is on its way, and there is 48 MiB of it. `Line::admit` stops at the first question that does not fit, so a small one waits behind it. The wait counts towards the router's 10 s. In 0.4.0 all six arrived side by side, within its 128 MiB.

**To try.** Let a question pass one that does not fit, if it is much smaller. Let questions on their way take all of the 128 MiB that replies leave, and apply a group's limit only when its owner is behind.

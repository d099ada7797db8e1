# The outside check

The simulator and the lab were written by people who knew the code. [`check/`](../check/README.md) was written, and later
reviewed, from the documents alone. This file lists its long runs, the failed ones included.

To add one: `cargo build --release --workspace && check/run full --publish --out DIR`. On eight cores it drives for 30 minutes,
judges for about four more, and records 4 GB. That rewrites the figures in [the promises](../docs/promises.md). Then add a row here.

| commit | seed | what | faults | verdict |
| --- | --- | --- | --- | --- |
| a70bcde | 422702016 | full, 30 minutes | 4,378 | **failed**: `origins`, once in 543 new epochs. The other judges and the audit held |
| a70bcde | | the same record, with the stricter judges of 66e5442 | | **failed**: that, and `connections-last`. `pipelines-in-order` had no case, as the record did not yet name connections |
| c2e9c00 | 1499533140 | the two cache fleets, 10 minutes | 655 | held, though the bug below was still there |
| 14c7568 | 664582668 | `small` and the two cache fleets, 7 minutes | 681 | held. Too short to show that the bug is gone |

## "Nothing lost", with 17 messages missing

In a group of three, s06 vanished while s07's client was slow. s05 installed the view of two, with its own messages up to
3,106 in its state, and passed barriers there. Then it was killed. s07's client had got only to 3,089, and founded the next
epoch as `nothing-lost`.

**The first diagnosis was wrong.** None of the 17 had been reported stable (the last was 3,064), and the promise then spoke only of
stable messages. So the judge was blamed, and narrowed (89d9fae). But an application naturally trusts the state that it enters a view
with, and the cache did: it could confirm a sale from that state, which a slow founder then dropped without a halt. That is a quiet
double sale, and it was reproduced. The judge was put back (1ecbb46), such a founder now says `may-have-lost` (d0457b1), the cache shows
nothing from an earlier view until a message of the new one is stable (f0c0517), and the promise says more.

The cache fleets never showed it: they cannot make the cache's application slow. The audit passed it too.
Before calling a judge too strict, ask whether an application would assume what the judge assumes.

## 153 requests lost by "a server that nobody had ended"

Here the judge was wrong, on its first use. A cache server took 3 s to exit after SIGTERM, and the judge took the fault to be over when
the driver began to wait for that. It now allows a connection to break until the server is restarted (c2e9c00, reviewed by someone else), and
holds on the same record.

## Creep

Ten servers lived for 25 minutes of the full run. Between the second and last quarters, descriptors grew by at most 1 and disk by 1 byte.
Resident memory grew by at most 3.2 MiB, against a limit of 4: one sidecar stepped from 12.8 to 15.7 MiB halfway, and ended at 16.0.
The others ended within 0.7 MiB of where they stood after five minutes, eight of the nine above it. So a leak of a MiB or two an
hour is not ruled out. No group's gauge passed 3.3 of its 8 MiB, so the run shows that the budget is kept, not what happens at its edge.

## What a second reading added

These faults would have passed, and now have judges (66e5442): refusing tied sends or barriers at will; reporting a minority or a doubt at
each flush; never following `pending` with an outcome; a `first-start` on disks that were emptied long before; keys that never expire; a halted
group that answers; pipelined commands out of order; clients dropped for no reason; a missing memory gauge; and a full run in which a judge had no case.

The judges were also tried on real servers with planted mistakes, one short run of one fleet each, at c2e9c00:

| mistake | caught by |
| --- | --- |
| the cache without its barrier | `counted-exactly-once` once, `minority-errs` twice |
| counting held as stable | `stable-means-saved`, 2,211 of 5,362 |
| a tied send goes out in the next view | `tied-sends`, 11 of 1,332 |

## The clocks of the first audit on 100 machines

[That audit](../docs/machines.md) passed only once each machine's measured offset was taken off its times. As a method this corrects the input,
and loosens nothing: a history must be on one clock, the record and the 100 ms allowance were the same, and a message that arrives intact before it was sent
can only be a clock's fault. Raising the allowance would have been a loosening.

But the result could not be verified, since the history, the offsets and the script were not kept. The offsets were measured once, afterwards, and the 77
reports at 20 ms are unexplained. And 100 ms is longer than a typical send takes to become stable, so an early "stable" would mostly have passed. That every
survivor delivered each stable message needs no clock, and stands.

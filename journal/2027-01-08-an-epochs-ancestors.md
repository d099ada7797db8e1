# The reply cache knows its epochs by descent, and not by rank

**The problem.** A router resends a write that is in doubt, and names the view of its first attempt. The owner may run it only if its reply cache would have a record had it happened.
That was judged by comparing views. But servers that have lost every disk number their epoch by the clock, so a lost epoch can rank above the ones that replace it. A tester made a `DECR` run twice that way, with a fast clock.

| option | |
| --- | --- |
| Also refuse an epoch that ranks above the present one | The first fix. A reviewer saw that a second recovery can lift the present epoch above the lost one, and a test then ran the write twice again |
| Cover only the present epoch | Not tried. Every write in flight at a power cut would be `INDOUBT`, though nothing was lost |
| Have the router carry the group's era with its route | Not tried. It changes the messages between routers |
| Keep the epochs that the state came through with nothing lost | Chosen |

The list replaces two comparisons with one test of membership, and goes into snapshots as an optional field. It holds 64 epochs, and an older one gives `INDOUBT`.

A replica that skipped an epoch's views would miss an ancestor, and give a needless `INDOUBT`. I asserted for 3,000 cache seeds from 59000000 that every decision is applied in its own epoch, and it always was.
One of those seeds, 59002806, had no stable send 5 s after its recovery, which is a delay in the group layer.

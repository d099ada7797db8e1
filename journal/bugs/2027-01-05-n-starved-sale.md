# A starved on-sale leaves buyers unanswered (open)

**How it showed.** With six servers on one core beside 16 busy loops, some of 400,000 buyers give up after a minute of asking. [Earlier builds do the same](2027-01-05-h5-fleet-never-recovers.md#attempts-to-break-the-later-changes).

**Cause.** It is not the harness's patience alone, and it is not a hang. These are single runs of a release build, on a busy machine.

| claims a second, and faults | never answered | median wait | attempts that failed |
| --- | --- | --- | --- |
| 8,000, none | none | 0.12 s | none |
| 4,000, twenty | none | 0.7 s | 0.4 million |
| 8,000, twenty | 93,730 | 33 s | 5.1 million |
| the same at 273bfce | 109,204 | 36 s | 5.9 million |

So the servers can carry the sale, and the group was whole again within 1.6 s of each fault. But each fault leaves a backlog of over a second, its buyers ask again every second, and the storm grows to some 50,000 attempts a second.
Nine in ten of the failures were timeouts, and not `BUSY`: with a quarter of a core, the servers cannot even refuse that many in time. No run sold a seat twice or lost a sale.

**Why it is open.** No fix was tried this time. [Several other ways of shedding](../cache-shedding.md) were, and were no better. What is left is to make a refusal cheaper, or for buyers to back off, as the manual asks them to.
`tests/known-issues/owners/a-starved-sale-leaves-buyers-unanswered.py` is the expected failure.

It still shows at 4ae88e49: in one run of a debug build, on a busy machine, 284,316 buyers were never answered, and no seat was sold twice or lost. No new cure was tried.

# W19, P37 and P39. Fences that were forgotten, ignored or out of date

**Found by** the simulator and model testers, in [the first fences](2027-01-09-w19-gone-servers-resume.md). Each test is a script in `tests/bugs/recovery`, and failed before its fix. The first three sold 100 of 100 seats twice.

| test | cause | fix |
| --- | --- | --- |
| `the-gone-resume-beside-outsiders-that-forgot` | A server with an empty or copied directory, or with none, consented as if it had seen no order | Its record has a *gap*, and it counts towards no quorum until it has caught up |
| `auto-init-ignores-a-fence` | A roll call did not tell of fences | It does. A server that an order passed over starts nothing until that order's roster has answered |
| `gone-servers-of-0.2.0-resume` | That release knows of no fence | A server tells it of a rival instead, which it heeds, until it is seen back in the group |
| P37, `an-outdated-fence-stops-a-restart` | Nothing lifted a fence | A server asks those that it fences, and that its file has on the roster. One that is in a running view without the mark has newer files than the order, and is fenced no more |
| P39, `a-deleted-record-still-withholds-consent` | The protocol was not told that the unreadable file had gone | It is |

The cure of P37 also cured `viewsync-sim --cache --from 3232`. By reading, a later order of the same name replaced a fence although the name had gone to other keys. Both are now kept.

## Catching up

A server closes its gap by pooling the records of four fifths of the fleet that have none, or of the whole fleet. In a new fleet the first server does that for all, in two rounds. Before then, a server still counts if it has recorded an order that the asker's view carries, or has its own log of that epoch. The consent of the whole fleet is always enough.

| rejected on paper | why |
| --- | --- |
| A record says since when it has been kept | A wrong clock would make two primaries |
| Only `init` and `force` close gaps | Replaced disks would add up, until a power cut needed `force` |
| A gap never consents, even when all answer | A fleet of three could not restart beside one empty disk |

**Cost.** A server with a new directory asks every other twice. A power cut before that may need `force`, if servers also stay dead. A deleted `known-orders.json` opens no gap, since a directory of 0.2.0 looks the same.

A model tester found that a volume which was mounted late had no gap: `a-late-volume-lacks-an-order-and-consents`. Its record is now replaced by a copy. That tester also found that a fleet of five with one dead server cannot close a gap, and so needs `force` after a power cut. That stays, since the dead one may have the only record of an order.

**The seeds** now lose a record unless it is the last, and restore disks while a gone server has its files. Those are the two faults that they had left out. A disk that is rolled back block for block loses its record unnoticed only while such servers are no quorum. Planted mistake 278 counts a gap as consent.

Seed 369 then failed. A survivor that had been rolled back resumed, since no fence named it, and the gone server took its word. A server now also hears of the fences against its roster, and is fenced by one that it should have recorded and has not: `the_gone_stay_out_beside_a_survivor_that_is_rolled_back_block_for_block`, and planted mistake 280. In that seed it also had the only record, which is the first case below.

## What no rule can cure

In each case the returning servers hear exactly what they hear in a run that must restart by itself.

| expected failure | the run that looks the same |
| --- | --- |
| `the_gone_stay_out_although_every_record_of_the_order_is_lost`: only the survivor answered the order, and it then lost its disk | There was no order, and a power cut cost one disk. The gone were off throughout, so every disk has the same bytes |
| `the_gone_stay_out_although_they_are_four_fifths_of_their_fleet`: the rest are out of reach | A power cut, after which that fifth stays dead. Any other fraction only moves the line, and none helps if the whole fleet was replaced |
| `cut-off-gone-servers-of-0.2.0-resume`: they reach nobody | No new code runs on their side, and 0.2.0 takes silence for consent |

**A test that became flaky.** `a_server_stops_asking_after_a_group_with_no_majority_when_its_clients_do` failed in a full run, and in 1 of 16 more. It killed two servers of six before the new fleet had closed its gaps, so the rest went on asking. The idle tests now wait for that first, and demand the same. The test then passed 96 runs. A model reviewer found its assertions as strict and its scope narrower: no test now shows that the asking backs off, and stops.

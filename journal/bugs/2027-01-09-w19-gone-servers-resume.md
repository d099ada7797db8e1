# W19. Servers that were called gone resumed, and sold every seat again

**Found by** a model tester, on 0.2.0.

**How it showed.** After a truthful `force --gone` or `init --absent`, the named servers returned with their disks, briefly out of reach of the others, and became a second primary.

**Cause.** A durable member took 750 ms of silence for consent, did not wait for the rest of its roster, and an order told outsiders nothing.

**Fix.** Silence is never consent. Every server that answers an order first syncs a record with a random mark and the silent servers' names. The new epoch's views carry the mark, so no clock is compared. A server with a record gives no consent to a silent one whose view lacks the mark.
A durable group with no member that stayed up needs four fifths of the first fifteen servers in a fixed order of the fleet, or of any longer prefix. So does a founder whose proof rests only on logs. A plan says when too few servers can record it. A fifth is the least that lets four servers of five restart alone.

The rule was built first and modelled afterwards, against the plan. The model's two counterexamples now hold, and it has four new planted mistakes.

**Tests.** `a-gone-rack-resumes-and-sells-for-good`, `gone-servers-resume-beside-the-forced-one`, the `fences` stories and operator tests, and planted mistakes 270 to 272. The simulator's operator now erases the gone only if the plan says that they cannot be fenced.
Three stories needed a member to resume in silence, or a fleet of four to restart with three. They now have enough outsiders, and demand the same.

**Cost.** A fleet of four or fewer needs all its servers after a power cut, or `force`. A restart beside a dead outsider no longer waits 750 ms. `bench/fleet-start` was not run.

**What is left.** Three of 1,500 fresh durable seeds failed. Each is now an expected failure. The first two were not made before either, since the gone were always erased. The third was, and is a regression from 0.2.0.

| seed | what happened | the seeds now |
| --- | --- | --- |
| 92001090 | A sole survivor was restored from before the order, and the gone returned. No disk knew of the forced epoch | Restore no disk while a gone server has its files |
| 92001385 | Two of the three servers with the record lost their disks, which left four of five without it | Keep the record on an emptied disk, if those without it would be a quorum |
| 92001423 | An order failed. Its record later kept a roster of one from restarting by itself | Still make it, so a fresh seed can fail. An excuse was added, and taken out after a review |

For the last, letting the whole fleet's answer overrule a record was rejected: it looks just like a founder that ran and then lost its disk. A server that still runs 0.2.0 heeds no record.

Afterwards 4,200 fresh durable seeds and 1,500 others ran, and not the 200,000 that were wanted. One failed, 92300270, on `epoch-keeps-applied`: the simulator restarted a gone server before the order had been carried out. The epoch reported a possible loss, and that server did not resume. The check was left as it is.

A group that is not durable has the first of those faults too: seed 369 failed when it was put back. A story of the same name in `resuming.rs` shows it.

**A model's review** found that the cures had made the simulator more lenient.

| what was lenient | now |
| --- | --- |
| A failed order wiped every record before a calm restart | The wipe is deleted |
| A record of orders outlived an old disk, and the new machine of a gone server | It is lost with them, unless those without it would be a quorum |
| The operator forced on a founder's word that it lacked consent | The simulator's own records must show a later note, too few unfenced running servers for a quorum, or one that is silent or fenced where there may be no witness |
| Dead outsiders were always revived for a founder that said it needed them | Only if no majority of the last view stayed up. They stay dead one time in five, and whenever the operator has given up on a server |
| Nothing showed that an unprovable restart's check can fail | A doctored record does |
| The story of a gone server beside an empty disk was replaced | Both are kept |

The fixed seeds and all 649 stories then passed. So did 2,000 fresh durable seeds, from 93400000. No mistake was planted to show that the operator's new check catches one.

**Seed 92300270** was the check's error. The gone server was switched on 14 ms before the epoch began, after the fences were synced, and no message had passed between it and the founder. So no founder could have kept its state, and it never voted.
The check now leaves out a server that the epoch's order calls gone, for as long as it has no consent. `a_gone_server_that_starts_during_the_order_stays_out_and_the_loss_is_reported` plays it, cut off and in reach.

**What still stands.** [The faults of 92001090 and 92001385 are back in the seeds](2027-01-09-w19-forgotten-and-outdated-fences.md). Outsiders are still healed when a founder asks for `force`, and the test for a missing witness is looser than the protocol's.

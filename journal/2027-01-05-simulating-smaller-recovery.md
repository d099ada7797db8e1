# Simulating the smaller recovery

Recovery was rewritten around one function, `judge`, and one assumption. The simulator had to follow, and a review had shown that it was too forgiving:

- Its excuse for a forgotten roster covered 992 seeds of 800,000, of which only 367 fitted the documented condition. With a mistake planted that wrote no note when a roster grew, it hid 102 failures in 10,000 seeds.
- Its oracle went by the messages that an application had taken, and not by those that it had acknowledged.
- Its operator had rules of its own, and gave false orders. Six of the 20 failing seeds were its fault.
- Four new planted mistakes survived 20,000 seeds, and a full count of the mistakes did not finish.

## The excuse

The excuse must follow from what the servers had, and not from what the protocol concluded. Three ways were considered.

| when the participants' records are read | outcome |
| --- | --- |
| When the first view is installed, as before | Files and disks may have changed since the answers were given, in either direction |
| When the founder begins its second round | Built first. A check of settings that used the same records failed 4 seeds of 20,000, two of them because a file had changed between the rounds. Making a voter refuse after a change of file did not cure that, since a file can change back, and it cost a second's timeout |
| **When each server answers the founder's ballot** | Kept. The protocol's log event names the ballot, so the simulator knows exactly who took part and what each had. The protocol is unchanged |

A note that was never written would look like a lost one. We could have kept a shadow of the notes that ought to exist. It was simpler to make that a check of its own, *noted*, which catches the planted mistake in seed 1.

## What the seeds found in the protocol

| seeds, at the time | fault | cure |
| --- | --- | --- |
| 894, and 7 more of the first 6,000 | The best state was with a server that was leaving. It would not found an epoch, the others waited for it for up to 3 s, and nobody's status named anyone | A server that is leaving and has no primary answers as one whose application has not joined, so the existing rule names it |
| 1543, 2457 | A retired server's note named a roster on which nobody was left to found an epoch. No `force` could ever go through | In that case `force` moves the group to the roster in the files, and keeps its identity. Every server that is named must still answer or be declared gone |
| 147396, about 4 in 100,000 | A majority of a decided view was looking for messages whose only holders had restarted. Until they gave up, no status named anyone | A view that looks able to go on names its restarted members, as well as its silent ones |
| 3224, 360458 | The operator's survey reached a retired server that the founder had no reason to ask. `status` concluded that the group would recover by itself, while the founder waited for `force` | `status` offers `force` if the founder itself asks for an order |

None of them broke a promise of safety. The first and third were found by the new check that no wait lacks a reason.

## What they found in the simulator

- The check of promise 5 sent its probes from any healed server. With 26 servers and a roster of one, all of them could miss (seed 380978). It now picks among the servers that have joined. The deadline is the same.
- The oracle counted the state of a slow application whose server had already left the group (seed 50379).
- The oracle missed a view whose only holder left at once and then overwrote its note. It took an earlier roster for the last, and objected when a `force` gave up a state that was off the real one (seed 582422, the only failure in 950,000). It now goes by every note that was ever written.
- The operator must take the names for `--gone` from a trial `force`, as the command does, and not from the plain verdict (seed 58207).

The oracle has one new allowance, which the models asked for. A wrong clock together with lost notes can number an epoch below an earlier one. So after a wrong clock, an epoch that says *may have lost* may start from the highest-numbered state.

## Planted mistakes

Three mistakes still survived 20,000 seeds after the oracle was sharpened, and each got a hunt of its own: a promise counted for a later ballot, a gate that opens before the last acknowledgement, and the half rule on a state that is views behind.
The first needs six steps in the right order, so random faults would not have found it. These hunts were written from the mistakes, and say little about mistakes of other kinds.

Twelve mistakes are caught by stories and not by seeds. Most break rules that matter only after a false order or a broken assumption, which seeds either avoid or excuse. One takes an epoch's origin from the survey. Since a plan names its participants' processes,
that now needs applications to restart while their processes live on, and it survived 20,000 seeds. Planting it and one other showed that two stories passed with their rule broken, because held-up frames told the founder too much. Both now lose those frames.

`cargo mutants` makes 132 mutants of `rules.rs` and `answers.rs`, of which 112 compile. The unit tests of `judge` kill 111. The last replaces `>` with `>=` in choosing between two views with the same id, which are the same view.

[testing.md](../docs/testing.md) has the present counts.

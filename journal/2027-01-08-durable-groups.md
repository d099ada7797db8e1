# Durable groups: sync before speaking

## The problem

Two crashes in a group of three halted its event, and a power cut emptied the cache. The shared case `power-cut.py` stopped at its first cut.
[Saving at a stop](2027-01-08-saving-and-resuming.md) had built the files, the loader and the larger quorum. [The model](2027-01-08-modelling-restarts.md) had settled the rules. This entry is about turning them into code.

## Where the wait goes

| option | syncs in a row, for a stable send | verdict |
| --- | --- | --- |
| Hold all of a group's output until its log is synced | one for each hop: 2 in a view of three, up to 5 in a view of 40. Reads wait for other people's writes | not built |
| A hook at each place that changes state | 1 | not built. Four parts were being rewritten at that moment, and a missed hook loses data in silence |
| **Compare the role with the log at the end of each poll.** Chunks travel at once, and only acknowledgements and votes wait | 1 | chosen |

The counts are by arithmetic. A coordinator's own promise and acceptance wait like anybody's, so `Prepare`, `Accept` and `Decided` need not, and the disks of a flush work side by side.
Its ballot need not be synced, since a restart changes the ballot's incarnation.

## Choices that removed something

- **A checkpoint's request goes before all waiting events**, and the file has those as replays. On paper, a request at the back deadlocks: votes wait for the first checkpoint, that waits behind a view's gate, and the gate needs an unwedged majority.
- **Where the log cannot follow on, it is broken off.** A learner, a founder, turning the setting on and a failed write are all that one case. A learner's checkpoint comes from its own application, and not from the donor's parts.
  That costs a second pass over the state, and keeps the log out of the transfer.
- **A ready learner does not resume as ready**, although the design says so. If a view then lacks it, the proof by two disks restarts the group.
- **Giving up a place is written only when it matters**, before confirming or learning. So a stop writes nothing at all.
- **Turning the setting off deletes the log.** The model spends it, and counts a spent log as no state, which is the same.
- **Being turned away counts as silence.** The model finds that this adds no safety while gone servers are erased.

## Asking the fleet

At first a durable member asked nobody outside its roster, as the design says. Making the cache durable then failed two of its tests: a group that was stopped while its keys were given to another came back and sold a seat again.
The assumption that its disks are erased covers that, but the default would have been less safe than before. Asking the whole fleet would take 90,000 handshakes after a power cut, and one dead server would stop every group.
So it asks eight outsiders, and whoever their files name, and waits 750 ms for silence. An objection stands until it is withdrawn.

## What the simulator found

`viewsync-sim --durable` has all the old faults. A crash keeps any prefix of the append in hand, logs are rolled back to random moments, and edits turn the setting off and on.
Once a send is stable in a durable view, a crash no longer excuses any loss. It keeps whole records: torn bytes are left to the store's own tests.

| seeds | what | cure |
| --- | --- | --- |
| about 1 in 200 | A founder that waits for its second disk and loses the others stays a primary for ever. Its sends hang, and `force` is refused. Neither the design nor the model has this | It is in a minority once no server that it could admit has asked for two seconds |
| 2520 | `force` passed over the logs of servers whose applications had not joined, and lost a committed send, saying "may have lost" | It waits for them |
| 4855 | Under safe delivery a forced founder replayed only what it knew to be committed. A log's marks lag, so it dropped a send that was on both disks | A durable founder replays all that is held |
| 1833 | An old disk beside the note of a later epoch with a roster of one said "nothing lost". That is outside the assumptions, but can be seen | The proof refuses it |
| 219, and 4 in 20,000 | News of a commit is sent as a distance below `held`, so one that was ahead of the sender's disk was never told | News says what has arrived |
| 30011547 | **A committed send was lost in silence**, with one disk. A lone founder still had the extra share of the window from its last stay, and so could seal | The share ends with the stay |
| 30025033 | A lone founder's state had a send that was in doubt. Its disk was lost, and the next epoch lacked what a reader might have seen | Its barriers wait for the second member too. The promise about a view's first state now leaves out that view |
| 30006486 | An old disk beside an illegible note said "nothing lost" | I first made the proof refuse an illegible note. The independent tester showed that one damaged disk then halts a cache, so that is undone: two bad disks are outside the assumption, and the simulator now knows it. The proof still refuses a later state that is not loaded |
| 30005195 | An old disk that resumed two views back counted as a live member, so a view of two waited for ever | It does not count |
| 30021063, 30025777 | A learner that had been evicted for lag kept a lone founder from sending for 15 s | A founder that needs it takes it at once |

Some of its demands are different for durable groups only. A member with an old log is not counted on for a majority. A lone founder is no majority for promise 5. A prompt send is allowed two syncs. The only disk of a roster is not rolled back.

Twelve planted mistakes, 200 to 211, leave out each sync and rule. Eight are caught by a story, most of which hang a disk at the step in question. Four are caught by seeds, at 175, 210, 689 and 2,065.
Two of those first seemed caught by seed 219, which failed without them too.

## Why a resumed member still takes a new name

The shared promise check counts a successor's majority by members' names, so it objects whenever a view of two resumes. Keeping the name would satisfy that judge and break another of the same check, `doubt-resolves`:
a stop ends its sends in doubt for good, which is promised only of a member that is out. It would also break the released manual's word that an excluded member comes back as a new one, on which programs that number each member's messages rely.
So the name changes, and the project's own judge counts a renamed member only if the driver saw a place on its disk at every start since, and if enough members for the larger quorum can have voted. The independent tester found the latter missing.

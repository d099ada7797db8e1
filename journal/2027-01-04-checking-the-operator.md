# The outside check gains an operator

**The problem.** The outside check held through 7,190 faults while one reload could sell a seat twice, because it never edited a file. Holding the documents
against its judges showed no judge for edits, wrong files, `init`, exit codes, two primaries, full disks, stalled processes or old frames.
The additions were written from the documents and the design, without sight of `crates/`. [Every run is listed](outside-check.md).

## Options

- *Edit the rosters of the existing eight fleets.* Not built. It would have thinned their bouts, and changed what their seeds mean.
- *Script each case with its own assertions.* Not built. Such scripts stop where their author's imagination does.
- **Two more fleets, which play the old bouts and 25 new ones in random order, before the old judges and 12 new ones.** Chosen. Findings 4, 5, 8 and 10 below each
  needed one bout to follow another.

## What assumed the old design

| before | now |
| --- | --- |
| A fleet started by itself | It must install no view and answer nothing for 1.5 s, `status` must fail, and `init` must start it |
| `first-start` was allowed after every disk was emptied | It needs that and an `init` too, and no view may come before the order |
| Every group had to form anew by itself | The same, unless the bout hit all its servers and lost half their disks. Then the operator runs the `force` that `status` prints, within the same 60 s. This is weaker, because the design is: such a group now waits on purpose |
| A client could stop only for a fault | Or because its server's file took it off the roster, which a new judge checks |

Only in the operated fleets, `bounded` allows the overshoot for all eight servers, since any of them may be in a view during a move.

## What it found

| | what happened |
| --- | --- |
| 1 | A sidecar that was restarted in the middle of a move, with a file that no longer listed it, took no part. Its group waited for it for ever |
| 2 | A member whose file no longer listed it refused sends for the wrong reason |
| 3 | A cache server whose file put it on a roster held its clients' requests for as long as the group did not agree |
| 4 | When only a retired server remembered a group, `status` blamed the network, and did not print the `force` that was needed |
| 5 | After a move, a crash and rolled-back disks, a group waited for retired servers that were running but took no part |
| 6 | A member that was being retired had a send refused, and then read one more view that listed it |
| 7 | A cache server that was not in a group answered `CLUSTERDOWN` for it long after the group had formed anew |
| 8 | Two rolled-back disks with a group's former identity were taken for a second primary, though only one state existed |
| 9 | `reload` exited with 0 while an undone move was still being reversed |
| 10 | A retired server with a note of a group's former identity was never ready |
| 11 | After the fix for 5, `status` still said that a wiped group waited for a retired server that was running, and offered only to name it as gone |
| 11 | `status` and `force` still treated a retired server that was running as absent |

None of these sold a seat twice.

## Mistakes in the check itself

- `mistaken_force` gave the cut-off server 1.5 s to notice its minority, where the promise is 5 s. It now waits for that.
- A client sent `JOIN` again after its sidecar had left on SIGTERM.
- `halted-until-resumed` took the halt of a mistakenly forced side to bind the other side, which cannot know of it. It now applies from 5 s after they meet.
- The operator did not recognise the `force` that `status` names in the middle of a sentence, and the audit did not know a full disk as a kind of fault.
- With two more fleets beside the six on two cores, the client that overloads a cache had not finished in 30 s. The likely cause is the added load, so the short form
  now runs the operated fleets after the others, which have the machine as they had it before.

The new judges fail on doctored records, but have not been tried on servers with planted mistakes. Nor have `stall` and `frozen_peers` been run against the build that had those faults.

## The first full run

At 9d0eeae, with seed 104668362, no judge of safety was broken in 7,328 faults, and no seat was sold twice. Four judges failed, in three episodes. None has been traced to its cause or mended.

| judges | what happened |
| --- | --- |
| `probes`, `exit-codes` | An edit that took s07 off a roster was undone 0.2 s later. The move back then waited for a minute, because no application had joined the group at s07. |
| `cache-keeps-going` | While s01 was harmed, the cache at s05 held 357 requests, some for over 9 s, until it was killed. |
| `slow-links` | In two groups, a link with a delay of 0.8 s still held sends up after 5 s, and neither end was dropped. The machine was heavily loaded. |

An independent review also found these parts of the check wider than they need be, and they were [narrowed later](2027-01-05-checking-recovery.md). A mistakenly forced group was exempt from `new-epochs`, `barriers` and the audit for the whole run, and from
`halted-until-resumed` on both sides. And the short form was split into two batches without replaying seed 1215173969, which had failed in one.

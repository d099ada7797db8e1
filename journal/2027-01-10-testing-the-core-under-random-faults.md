# Testing the core under random faults

A model tester played about 310 runs of 45 s on the unchanged programs, at 4ce23894, with a load and a checker of its own. **None showed a lost send or a wrong answer.** Its one find, [an old deadline](2027-01-10-a-pop-that-is-put-back-restores-an-old-deadline.md), came from reading.

| through | runs | what was checked |
| --- | --- | --- |
| The sidecar, 1 to 24 members | about 245 | Views, states, order, stable, committed, refused, tied sends, barriers, and each epoch's origin |
| The cache | 46 | Claims, lists, `WATCH`, scripts, pops, and that replicas are alike |
| Python replicas | 17 | That calls are linearizable and happen once |

The faults overlapped: kills, stops, pauses, brief turns of CPU, cuts, loss, resets, thin links, slow, hung, full, empty and old disks, power cuts, clocks, and changes of roster and settings. Many runs swapped servers between 0.4.0 and this release at each restart.
In 37 faults of a minority that lasted 8 s, no wait for a stable send came near 5 s.

Twenty-one runs ended early, so their last state was not checked:

- Eleven Python groups halted, with `apply` raising `OSError` beside a member's going. The manual allows that, but one graceful stop was enough in two of them.
- Seven cache groups stayed `degraded`, since the test had left a clock wrong.
- Two groups of two stayed `failing` after a crash in a move with the leaver's disk empty, which is H618. Both fleets had servers of 0.4.0, and no fleet without them did so.
- One ran out of time, since the machine's loop devices had hung.

## Leads

- Whether H618's cure needs only the founder to be upgraded was not established.
- A group of 22 with a budget of 1 MiB and lossy links took 18 s to be whole after a restart of all, and a cache of ten took 17 s after a kill and pauses. Both shared four busy cores.
- By reading: one write of over 350 ms before a rest makes the ring's `oldest_mark` thirty times that, so an idle server's copy of ten seconds may pass after a power cut.
- Not tried: the Go client, channels, `ASK`, `READ` with `ACK`, a change of certificates under load, and rates near 80,000 a second.

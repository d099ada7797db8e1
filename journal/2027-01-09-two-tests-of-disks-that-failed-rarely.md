# Two tests of disks that failed now and then

## `a_group_that_crashes_whole_comes_back_by_itself_from_its_checkpoints_and_logs`

It failed in 2 of 160 runs, at least once on its bound of 30 MiB for a state of 5 MB. The manual allows 75. These are 24 runs that printed their files' sizes.

| runs | checkpoint, MB | room for the next, MB | segments | MiB in all |
| --- | --- | --- | --- | --- |
| 22 | 5.0 | 10.4 | 20 | 24 |
| 2 | 7.0 | 12.4 | 20 | 28 |

Beside the state, a checkpoint has the messages that its member still holds, as when another member is behind. Each such byte counts twice, so 3 MB of them pass the bound. That is inferred from the sizes and the code: none of these runs failed.

For a while the test added twice what the checkpoint has beyond the state. Two model testers found that weaker, since it would excuse a bloated checkpoint, so it was undone. The test can still fail.

## `disks/equally-slow-disks-make-owners-take-turns`

It fails at four changes of owner. In 24 runs, three at a time on three cores that were also compiling, the owner changed twice in two runs, once in two, and never in the rest. The failure that [W110](bugs/2027-01-09-w110-one-write-damaged-on-two-disks.md) records was not repeated, and nothing was changed.

# W110: a write that was damaged on both its disks was lost in silence

**Found by** a model tester, in the cure for [W37](2027-01-09-w37-damage-taken-for-a-tear.md).

**How it showed.** Two members sold a seat and crashed. One bit of that write was flipped on each disk. The group resumed, and sold the seat again.

**Cause.** A write counted after one sync. Nothing on the disk then says whether that sync returned, so damage looked like a power cut.

**Fix.** No write counts until the end mark has followed it, by a rename and a sync of the directory. A log that falls short of its mark has lost something, and a bad batch beyond the mark was never confirmed. So a real tear now leaves no doubt, even on a roster of one, where it needed `force`.
The same rule cures [W39's](2027-01-09-w39-a-copy-votes.md) copy from the last second. The seal, `GROUP.torn` and two timers are gone.

**Options.** These are the median times of a commit of one page, in ms, from a loop of bare system calls on a crowded machine. All but the first disk are loop devices.

| | one sync | then a page that vouches for it | **then the mark** |
| --- | --- | --- | --- |
| ext4 with no journal | 0.25 | 0.44 | 0.69 |
| ext4 | 0.54 | 1.4 | 2.6 |
| ext4, six logs at once | 0.86 | 1.5 | 4.8 |
| XFS | 0.51 | 0.91 | 1.6 |
| btrfs | 2.1 | 7.3 | 6.6 |

The page is cheaper, but it can be damaged too, and a copy can be written over it. Reporting a loss whenever two logs are torn was rejected on paper, since a power cut of a busy fleet would then need an operator.

**Cost.** Two syncs in series for each commit. With syncs of 600 ms at one member, a group sold again 6.0 s after a crash, where it took 3.0. With all three that slow it made 21 sales in place of 40. A tool that walks a busy directory, such as `du` or `tar`, may complain that the mark has vanished.

**Tests.** `tests/bugs/recovery/one-write-damaged-on-two-disks-is-lost`. In the store, `a_flipped_bit_is_reported_or_harmless` now covers the last batch, and no interruption may leave a doubt.

**Failed runs.** `equally-slow-disks-make-owners-take-turns` showed [P41](2027-01-09-p41-owners-take-turns.md) again in one run of six. The earlier build's owner also moved twice with syncs of twice the length. A disk now counts as hung after three times its usual wait, and not two.
`leaving_out_any_one_sync_is_caught` found the spare copy of a last batch needless. Only a log of 0.2.0 needs it now, so the test plays those too.

**What is left.** A log that 0.2.0 was writing at the crash has no mark: `one-write-of-0.2.0-damaged-on-two-disks-is-lost`.

**Power cuts.** Five servers on ext4 went through 20 cuts that dropped every block that was not synced. None of 113,137 confirmed writes was lost. No write was torn in that test.

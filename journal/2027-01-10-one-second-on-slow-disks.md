# A copy of one second, on slow disks too

**Problem.** A copy that is put back after a power cut may pass for the original only if it is under a second old. [That had been stretched](2027-01-10-a-copy-of-one-second.md) to thirty writes
on any disk with writes of over 30 ms, for the sake of a test whose syncs take a whole second.

**Now.** Up to 350 ms a write, the mark's sync begins in time to end within the second, whether or not the disk is busy, and a write that comes later than that waits for it. A write's time
no longer includes that wait, or paying once would have made the disk seem twice as slow.

| Sync | View after a crash, 0.4.0 | With one second |
| --- | --- | --- |
| 200 ms | 0.82 s | 0.87 s |
| 440 ms | 1.79 s | 4.00 s |

Those are single runs of `a-view-takes-over-five-seconds-on-slow-disks`, on a busy machine, with the limit at 450 ms. The second row is why it is 350.

**Left.** Slower disks keep thirty writes. There every commit would need two syncs in series, which [P224](bugs/2027-01-09-p224-two-syncs-delay-a-view.md) shows to break the five seconds.

**Cost.** On a disk between 30 and 350 ms, one more sync of the directory every 0.7 s under load.

**Tests.** Two of `data_dir::ring`'s.

## A limit that could not be restored

`a_group_that_crashes_whole…` once demanded 30 MiB of files for 5 MiB of state, and now allows 45. The guess was that the crash had only come before a second checkpoint. So the test was made to overwrite until
another checkpoint had ended. The files then took 39.6 to 40.4 MiB, in four runs of four, so that guess is wrong. The likely cause is the room ahead and the spare segments, which follow the longest replay. The test is unchanged.

**One stall counted as a slow disk.** A model tester found by reading that the last write alone decided it. So after one write of 400 ms and a rest, a copy of up to 12 s could pass on a quick disk. A disk is now slow only if its last three writes were, since one stall can hold up two.
It was not staged on real programs. The test is `one_stall_lets_no_older_copy_pass_but_a_slow_disk_does`.

# Testing the ring

A test of 4846ba41 with the unchanged programs, on two cores of a busy machine. Power cuts were staged on loop devices, and slow syncs were a delay in each call. No crash, cut or failing disk alone lost a confirmed write.

## Finds

| script in `tests/bugs` | result | 0.3.0 | control | cause, by reading |
| --- | --- | --- | --- | --- |
| `an-idle-servers-old-copy-votes-after-a-power-cut` | 100 of 100 seats sold twice, in 3 runs of 3 | 0 | 0 | The cut takes the ring's mark back to the name that it had for the whole rest, so a copy of any age matches it. |
| `many-groups-in-format-7-queue-for-eight-threads` | With 60 groups and syncs of 100 ms, a graceful stop holds writes for 10 s, and 25 get `INDOUBT`. With 200 and 20 ms, 8.4 s | 1.1 s, and 2.7 | 1.0 s | Appends that have no ring share eight threads. |
| `one-busy-group-stalls-all-the-others-in-the-ring` | With 100 groups and syncs of 50 ms, quiet groups wait 8.8 s. With 100 ms, 158 get `INDOUBT`. With 20 ms, 3.3 s. With 50 groups and 10 ms, 0.44 s | 0.27 s, not run, 0.21 and 0.10 | 0.26 s | The logs are settled one by one, while the ring fills and still takes appends. |

[Five overwritten groups on a disk of the stated size](patches/long-logs-of-several-groups.patch) are only a lead. A log had no room in three runs of three, and two of those had `MISCONF`. In its one run, 0.3.0 filled the disk too but had no shortage. The disk lacks the manual's allowance for what is sent during a checkpoint. On twice the disk, the peak was 1,646 MiB for 300 of state.

## Cures

Each figure is from one run on four cores, with all three cures in place.

**The old copy.** No write is answered while the name that a cut would leave the mark is two seconds old, or forty writes' time. Under a steady load the frees keep it younger, so only the first write after a rest pays a second sync, as every write did in 0.3.0. No seat was sold twice.
A free may follow a second after the last write, so the promise now says three seconds. "About a second" was never quite true.

| not taken | why |
| --- | --- |
| Sync at the first write after each free, or with a limit of one second | A busy server would pay it every second, in its tail. |
| Judge by the pause since the last write | It misses a free that is late. |
| Move and sync the mark every second of a rest | No write would pay, but an idle server's disk would never rest. |

**Eight threads.** An append that finds them busy takes a thread that ends with it. A write takes 0.22 s, and 1.1 at the stop, as in 0.3.0. The first draft was a pool of 256 of the runtime's threads. It was dropped unrun, since the runtime keeps those, which `a-slow-moment-leaves-its-threads-behind` forbids.

**The busy group.** A free shares its logs among as many passing threads as should end it in 100 ms or four writes' time, up to 64. With 50 groups and syncs of 1 ms that is still one, so commits there meet no burst. And a ring refuses what it has no room for, which then goes to its own log. Quiet groups waited 0.49 s at most, beside 1.8 MB/s. The two parts were not timed apart.

## Runs that found nothing

Each checked every key against its last confirmed write, and that the groups came back by themselves. The first four mixed their faults with kills, stops, pauses, slow syncs and failing log writes, in four groups.

| faults | rounds | confirmed writes |
| --- | --- | --- |
| Power cuts that tear sectors on ext4, on an earlier build of the ring | 30 | 30,440 |
| `EIO`, `ENOSPC` and `EMFILE` from random calls | 23 | 19,467 |
| Full ext4 disks | 28 | 61,553 |
| Power cuts during moves to rosters of one and two, and back | 20 | 15,431 |
| Power cuts with the ring a quarter to two thirds undrained, in 30 groups | 8 | not counted |
| Kills around an upgrade from 0.3.0, an erased disk, a rollback and `format = 8` | 10 | not counted |

The first run with failing calls, on the earlier build, reported two older values. Its checker did not allow for a write that timed out and took effect later, and no server had been killed in that round. With that allowed, the same seed passed on 4846ba41. So it was probably the checker, but that was not proved.

## Leads

- A server in many groups rejoins in twice the time: 16 s against 8, with 60 groups and syncs of 50 ms. After a kill of all, 100 groups at 20 ms serve in 11.5 s against 7.0.
- By reading, a read error anywhere in the ring stops the start, although parity could repair that page.
- With many groups, the mark's sync waits for every log to settle, so a copy can pass for longer. The first and third cures bound that.
- Not tried: XFS, btrfs, removals, backups, changes of `durable`, birth times that come and go, cut links, and sidecars.

# Testing many groups

A short test of [the work on many groups](2027-01-09-many-groups.md), at e8501b90. No run lost a seat or answered wrongly. One found failed requests.
Each fleet had four cores of a busy machine, often shared with another run, and its data in memory. So the times are rough.

## The find: a reload that changes over a thousand groups fails requests

`tests/bugs/operations/a-move-of-many-groups-fails-requests` has four servers and no fault.

| groups | the reload | its seconds | longest wait | `INDOUBT` or `CLUSTERDOWN` |
| --- | --- | --- | --- | --- |
| 1,500 | moves all | 62, 91 | 11.1, 12.8 | 30, 78 |
| 1,500 | moves all from one server to another | 75 | 14.4 | 139 |
| 1,500 | changes a setting of all | 9, 10 | 7.9, 6.4 | 4, 2 |
| 1,500 | moves 20 (the control) | 5, 4 | 2.5, 2.1 | 0, 0 |
| 1,000 | moves all (the first with the load below) | 33, 19, 25 | 11.2, 7.9, 9.8 | 5, 0, 0 |
| 600 | moves all, with the load below | 18, 20 | 7.4, 7.9 | 0, 0 |

The change of a setting was meant as the control, and failed. So the cause that I read in the code is at most a part: `Cache::run` lays out every group again after each turn in which one is left.
`perf` recorded no samples, so there is no profile. Release 0.3.0 was not tried.

## What passed

- **`COUNT=1000 bench/many-groups`**, once, in seconds, with CPU seconds in brackets: first start 7.24 (20.51), with no view changes; idle 2.00 (1.63); 2,000 claims 4.48 (5.91), with a median of 1.68 ms, p99 8.37 and most 17.1;
  reload 4.02 (7.85), with a longest wait of 1.16 and no errors; after a kill 5.55 (17.42); after a stop 8.65 (25.38); 144 MiB.
- **70 scripts of `durability`, `full-disks` and `restarts`.** None failed or was skipped. Nine showed, as their marks expect.
- **The simulator**, from seed 500000: 500 plain, 500 `--durable`, 100 `--cache` and 150 `--members 11`. None failed. Runs of 500 of the last two did not end within my limit of 150 s, on a shared core.
- **Contested seats in random groups**, with `SET NX GET` through every server. The checker wanted one holder for each seat in all replies, and read every seat back at the end. No network was cut.

| groups | servers | steps | seats | wrong or lost |
| --- | --- | --- | --- | --- |
| 300 | 3 | kill, stop, pause, reload, kill all, stop all, erase | 13,570 | 0 |
| 300, syncs of 10 ms | 3 | the same | 21,798 | 0 |
| 1,000 | 3 | the same, without the stop of all | 23,812 | 0 |
| 200 | 5 | two moves, kill, kill all, stop all, a new address | 5,457 | 0 |
| 200, syncs of 10 ms | 4 | two moves | 2,076 | 0 |
| 600 | 4 | two moves | 3,447 | 0 |
| 1,000 | 4 | a move | 1,531 | 0 |

**A wrong guess.** I expected `data_dir/names.rs` to keep every name of the ring's mark. A listing every 500 ms forgets them, and 20,000 writes added at most 160 KiB.

## Leads

- A start syncs for each group in turn (`find_all`). With 100 groups and syncs of 20 ms, a restarted server was whole after 10 to 11 s, and on 0.3.0 after 6 (one run each). With 300 groups and 10 ms it took 14 to 19 s.
- `Names::check` forgets a name for a moment if another thread has just made that file, and a third could miss it. This is only from reading.
- Not tried: cuts, `init --absent` and rivals with many groups, slower inquiries beside many groups that have no primary, an upgrade with many groups, and sidecars.

# One ring for a server, and one sync for a commit

## The problem

A commit took two syncs in series, of the log and of its end mark's name, and each group paid for its own. On a cloud disk (1 ms a request, 3,000 a second, 125 MB/s) a claim's median was 13 ms.
With 50 groups it was 60, since they used all 3,000 requests. With syncs of a second a view took 7 s, and every blocking thread that a slow moment had needed stayed.

## What was built

A commit is now one write and one sync of a file that all groups share, and a rename that is not synced. Records also wait in memory, and are drained to their own logs in slices of 128 KiB.
Each sector checks itself and each write has a page of parity, so a start can tell a tear from damage. The changelog lists what that gives up. Five choices differ from the first design.

| choice | instead of | why |
| --- | --- | --- |
| A ring lasts for one process, and for no failure | Blanking torn pages and skipping a lap | One rule covers a start, a stop, a failed write and a full disk: close it, drain, leave, and delete it once no log names it. Logs then take two syncs, and report the same errors as before. It costs 8 MiB of writes at each start. |
| A log's end mark names its ring, its lane and a count | Numbers in the log's batches | The segments and the checkpoint keep their format, and a missing ring shows. |
| The ring's tail is in its own mark, and room comes back one sync later | A tail in each batch | A torn write could otherwise garble pages that a start still reads. |
| Any append may go straight to the log, and takes along all that the ring has yet to answer | A barrier that waits for the ring | Backlogs, full logs, a view of one and a closed ring are one path. The replay skips what is there twice. |
| `pwrite` and `fdatasync` with `O_DIRECT` | `O_DSYNC` | It is the same one write and one flush, and every injector of faults sees it. |

Threads are the runtime's, behind two semaphores: eight for notes and direct appends, and four for upkeep. The ring adds two writers and a drain.

## What each change gains

Milliseconds, as p50 and p99, and the median of three runs in turn with 0.3.0. Each column had six cores, and the five ran side by side. Each row adds to the one above. [The switches](patches/ring-switches.patch) made the rows.

| | 10,000 claims a second, local disk | cloud disk | 50 groups, 8,000 a second | 1,000 a second beside a flood of 24 MB/s | three members, 80,000 sends a second |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 5.2, 17 | 13.2, 21 | 60, 93 | 20, 76 | 11.0, 57 |
| the ring | 4.0, 8.6 | 6.0, 9.4 | 8.2, 17 | 11, 76 | 4.1, 47 |
| appends overlap | 3.9, 8.3 | 5.9, 9.6 | 8.5, 19 | 6.4, 62 | 3.4, 38 |
| **two writers** | 4.1, 10 | 6.4, 11 | 10.6, 30 | 7.1, 53 | 2.8, 30 |
| waves do not wait, as a trial | 4.2, 13 | 4.7, 11 | 5.5, 12 | 6.0, 54 | 2.7, 39 |

The host was busy during the ring's runs, whose processors waited 6 to 45 s in all against 1 to 6. In the worst run the bold row had 6.9 on the local disk, where 0.3.0 had 6.5, and 8.2 on the cloud disk.
In an earlier, quiet sitting the bold row's medians were 3.0, 4.9 and 8.2 in the first three columns, against 4.1, 12.6 and 60.

- The targets of 1.6 and 2.5 are missed. Rounds and a connection's batches still wait for the ones before, so one group makes only about 700 writes a second.
- The second writer gains only where appends come faster than writes. With 50 groups it raises the requests from 1,030 to 1,540 a second, and pays only once waves overlap. A third took 2,400 for 0.5 ms.
- The tails beside a flood are probably checkpoints and new segments, which were not traced. The flood wrote 79 MB/s, where it wrote 57.
- A server in 50 groups has 23 threads, where it had 74 to 93. With syncs of a second, a view takes 3.1 s.

## Wrong guesses, and what caught them

- **A write that wrapped was synced once.** The simulated disk charges for the span between a file's dirty bytes, so each lap stalled for 64 ms, and p99 was 100. Each part now has its own sync.
- **The ring was made at the first write that could use it.** With syncs of a second that took 16 s, and a view still took 7. A group's first checkpoint now asks for it.
- **A drain counted every slice as full**, although one that ends at a checkpoint's mark is short. So the ring was freed too soon. The seeded lives in `viewsync-store/tests/ring.rs` found that on their fourth seed.
- **An older hole.** The copies of a growing batch end in only two places, so a mark at its end could not tell an early copy from the last. Without birth times, a copy put back in place passed. An empty batch now follows it.
- **The simulator let an append join a sync that had begun**, so a disk of 300 ms was no longer evicted.

## Checks

170 power cuts of three disks under load, on each of ext4 and XFS, lost nothing and left no doubt. Of those 1,020 disks, 540 had unflushed writes, which were torn by sector. `tests/bugs/durability/power-cuts-under-load-lose-a-sale` stages that, with `CUTS=170`. No real power was cut.
The protocol's simulator keeps whole records, so it plays overlapping appends and not the ring. The store's own seeded lives and the tests of every disk call run the ring's bytes.

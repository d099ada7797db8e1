# W27: a restart during a failing sync ruined the log

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Servers were killed while a write hung and then failed. They resumed, and after a later remount every log had a hole.

**Cause.** The next process found the batch in the page cache, and trusted a second sync, which wrote nothing.

**Fix.** A start writes the last batch again, unless an end mark or a checkpoint shows that it was synced. A power cut could tear that write, so a spare is first synced in the room of the next checkpoint. Dropping the page cache was rejected on paper, since that is only advice to the kernel.

**Tests.** `a_batch_whose_sync_failed_as_its_process_died_leaves_no_hole` in `crates/viewsync-store/tests/log.rs`, and the tester's script.

**Cost, and what is left.** Three syncs for each log that was busy at a crash, in place of two for every log. On a full disk with no reserved room there is no spare.

**A failed run.** `leaving_out_any_one_sync_is_caught` called the spare's sync needless, since no seed lost power during a start. 240 seeds that do were added to its own.

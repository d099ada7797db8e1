# W500. `force` rewrote the note that a proof read

**Found by** `--durable --cache` 150040840 and `--durable` 150067101 at fd0a3a4f, which failed `origin`.

**How it showed.** A group stopped being durable and dropped a server, which kept its log. The two members sold more and crashed, and one came back with an old disk. The files were edited to be durable again, with the dropped server. `force` then started from that server's log, and said that nothing was lost.

**Cause.** `force` gives the newest note the files' roster and settings if that keeps a better state. The proof by two disks read that note, and so took the last view for a durable one.

**Fix.** The proof must also hold for the note as it was written. A first attempt checked only `durable`, but the proof reads the roster too.

**Test.** `logs_prove_nothing_of_a_view_that_was_not_durable`, which fails `origin` without the fix, and planted mistake 500. Its first form passed without the fix, since a server that hears of the new view deletes its log. The bug was not staged with real processes.

**Cost.** None known.

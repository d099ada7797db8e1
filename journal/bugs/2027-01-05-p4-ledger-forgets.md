# P4: the ledger forgot the records that were about to be needed

**How it showed.** With 8 MiB of old replies in the ledger, a large write whose connection broke got `INDOUBT` from an owner that had just applied it. With 65,536 records, the next view change held the writes under way for 10 s, and answered `INDOUBT`.

**Cause.** To make room for replies, the ledger dropped the largest, which could be the newest, and scanned them all to find it. To make room for records, it dropped them all on entering a view, which is just when the last view's are needed.

**Fix.** Replies are dropped oldest first, from the small or from the large, whichever take more room. Records are dropped only if they are from before the last eight views that this member has entered, and the ledger then says `Forgotten` for those views, never "not applied".
A joiner is not told of the views that pass while it catches up, so it counts all that it was given as from before its own first view.

**Tests.** `the_newest_record_is_kept_whatever_its_size` and `a_full_ledger_speaks_for_recent_views_and_never_for_one_whose_records_it_has_dropped` fail without the fix.

**Cost.** A full ledger is kept for eight views, where it was kept for one. Each batch costs an entry in an ordered map. No format changes.

## Tests that changed

- `a_ledger_that_has_started_over_speaks_for_no_earlier_view` demanded the forgetting that was the bug. The second test above replaces it, and still demands that the records go, and that their view is then not spoken for.

## Attempts to break it

An independent reviewer reran the review's two scripts, which passed, and read `Ledger::enter` for joiners, founders and epochs that are out of order. No way was found to have a dropped record called not applied.
The test that replaced `a_ledger_that_has_started_over_speaks_for_no_earlier_view` is as strict about that, and covers a joiner too.

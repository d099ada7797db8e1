# A long run of early entries froze a member that uses `owners`

**How it showed.** The review suspected it, and H15 left it untried. In a unit test, a log that was given 400,000 entries of one term before those of the term that it follows had not taken them in after 90 s.
A founder is replayed one sender after another, so it can meet that order. So can a member that lacks a stalled owner's last decisions while the successor goes on. It has not been seen with real processes.

**Cause.** After every entry, `Log::insert` searched all the entries that were waiting for an opening that it could reach.

**Fix.** It searches only after an opening or an entry that may have lengthened the log, and stops at the next term's opening, which is that term's first entry.

**Test.** `a_long_term_that_comes_before_the_last_has_ended_does_not_freeze_its_member`, in `owners/log.rs`, fails without the fix and takes a fraction of a second with it.

**Cost.** None. No format changes.

## Attempts to break it

An independent reviewer broke it with three terms. If a long term comes before both of those that it follows, the opening that the log waits for is not among the early entries, so each entry of the present term still searched all of them.
`nor_does_a_long_term_that_comes_before_the_two_that_it_follows` had not finished after 90 s. The log now notes where the next term opens as it keeps that entry, and never searches. A joiner works that out from its snapshot,
whose format is the same (`a_joiner_opens_a_term_whose_opening_was_waiting_in_its_snapshot`). Each new term still walks the early entries once.

Stopping at a term's first opening is sound, by a reading of `partition.rs`: only the successor sends one, and it sends another only if that was refused.

A second reviewer compared the log with a plain sort after every entry of 20,000 random interleavings of five terms, with terms that cut the last one short or are never reached, and with snapshots in between. They never differed.
That is now the test `any_interleaving_of_terms_gives_the_log_that_sorting_them_does_also_through_a_snapshot`.

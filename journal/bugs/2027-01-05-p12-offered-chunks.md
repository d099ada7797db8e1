# P12: offered chunks outgrew the budget

**How it showed.** The `nonsense` fuzz target found a wedged member of ten that held 3,934,972 bytes, where promise 6 allows 3,473,408.

**Cause.** Chunks that are offered with a vote were taken up to the limit for a fetch, which is twice what a view may hold.

**Fix.** An offer is taken only while it fits in what one view may hold, and the rest is dropped. Whatever the cut needs is fetched, as it would have been with no offer.

**A forged cut.** A *fetch* at first kept the larger limit, since a true cut may need two large chunks of each sender: a wedged member is not told that the first is stable. But the second proves it, because a sender seals only while
less than its share is unstable. So a member that is short of room frees what each fetched chunk shows to be stable (`stream/streams/room.rs`). Every true cut then fits in what one view may hold, and a fetch is refused beyond three windows and one
largest message for each member. `a_forged_cut_does_not_outgrow_a_small_budget` was the expected failure, with the same steps and limit. `a_true_cut_of_two_large_chunks_from_each_sender_is_fetched_within_a_small_budget` fails without the freeing.

Nothing changes at the default budget with under 48 members, unless a member holds more than a view may. Otherwise the cost falls on a joiner: one that still lacked a freed chunk, or that lacks two large chunks of nearly every sender, cannot finish its fetch, and joins again.

**Still open.** A founder's fetch keeps the larger limit. It may have been a learner, truly lack two large chunks of each sender, and need both for its replay. To refuse them would leave the group without a primary, which is worse than the overshoot.
`known_issue_a_founders_fetch_outgrows_a_small_budget` shows it.

**Tests.** `offers_without_end_are_dropped_before_they_outgrow_the_budget` failed before the fix. The fuzzer's input is kept as `fuzz/inputs/nonsense/offers-beyond-the-budget`.

**Cost.** A flush of a view whose window is full may need one more round trip.

## Tests that changed

`offers_without_end_are_malformed_before_they_outgrow_the_budget` expected the larger limit of offers. The new test demands the promised one, and `a_cut_without_end_is_malformed_before_it_outgrows_the_default_budget` makes the old demand of a fetch.

## Attempts to break it

An independent reviewer read the change and replayed the fuzzer's input, which passes. An offer that is dropped is only fetched later, so nothing is lost by it. (A founder's fetch shared that limit, and hung: see [W4](2027-01-05-w4-founder-overwrites-a-survivor.md).) The changed test is stricter for offers than the old one,
and the old demand is kept for a fetch. No new input was tried.

A second independent reviewer attacked the freeing of what a fetched chunk, or the next view, proves to be stable. A build that is not kept checked each such inference against what any member had truly known to be stable, and freed at once, whether or not it lacked room.
In 4,000 seeds all 1,022 inferences were true, or the next view was already stable, and no promise was broken. A share that is lowered or granted during the flush was only read, and no fault was found.

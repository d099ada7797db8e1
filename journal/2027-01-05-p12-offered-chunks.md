# P12: offered chunks outgrew the budget

**How it showed.** The `nonsense` fuzz target found a wedged member of ten that held 3,934,972 bytes, where promise 6 allows 3,473,408.

**Cause.** Chunks that are offered with a vote were taken up to the limit for a fetch, which is twice what a view may hold.

**Fix.** An offer is taken only while it fits in what one view may hold, and the rest is dropped. Whatever the cut needs is fetched, as it would have been with no offer.

**Still open.** A *fetch* keeps the larger limit, since a true cut may need two large chunks of each sender. So a forged cut can take twice a window, its history and a largest message for each member.
That is within promise 6 at the default budget, and beyond it when the budget is below about 0.6 MiB for each member. `known_issue_a_forged_cut_outgrows_a_small_budget` shows it.

**Tests.** `offers_without_end_are_dropped_before_they_outgrow_the_budget` failed before the fix. The fuzzer's input is kept as `fuzz/inputs/nonsense/offers-beyond-the-budget`.

**Cost.** A flush of a view whose window is full may need one more round trip.

## Tests that changed

`offers_without_end_are_malformed_before_they_outgrow_the_budget` expected the larger limit of offers. The new test demands the promised one, and `a_cut_without_end_is_malformed_before_it_outgrows_the_default_budget` makes the old demand of a fetch.

## Attempts to break it

An independent reviewer read the change and replayed the fuzzer's input, which passes. An offer that is dropped is only fetched later, so nothing is lost by it. (A founder's fetch shared that limit, and hung: see [W4](2027-01-05-w4-founder-overwrites-a-survivor.md).) The changed test is stricter for offers than the old one,
and the old demand is kept for a fetch. No new input was tried.

# H152. Each system error cost a pass over the state

**How it showed.** A model tester had twelve buyers at once rejected by a `FileNotFoundError`, among 50,000 seats. A replica with half a core fell seconds behind, and was evicted before it could say that it had failed too. That halted the group.

**Cause.** The state's digest was taken after every such failure, so the lag grew with the burst.

**Fix.** A member in doubt sends a `compare` message. At its place in the order, every member takes one digest for all the failures that lack one. The next is sent only when those are settled, so no lag builds up. The digest also covers the results since the first failure, since states that differed can meet again. A new epoch takes the digest too, as its founder may be unable to send.

**Not chosen.** A faster digest only moves the size at which it happens. Remembering the last digest fails once a sale comes between two failures.

**Test.** `clients/system-errors-in-a-large-state-halt-a-healthy-group`, which showed it before, and `test_copies_that_answered_differently_are_not_alike_although_their_states_have_met`. Two unit tests now deliver the `compare`, and demand the same.

**Cost.** One more message for each burst. One pass must still fit the manual's few hundred milliseconds, as a snapshot must.

**The first fix** let a question overtake the `compare`, so that a right copy took itself for wrong: `clients/a-question-overtakes-compare-and-a-right-replica-stops`, by a model tester. A reply now speaks only of commands before its first failure that lacks a digest.
The digest of the types also lacked the result's, so a later program halted at its replay: `clients/a-results-new-field-turns-an-old-rejection-into-a-halt`.

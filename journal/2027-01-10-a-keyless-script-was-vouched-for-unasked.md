# A script with no key was vouched for unasked

**Found by** a model tester, in [the cure for held confirmations](2027-01-10-a-held-confirmation-outlives-a-refill.md).

**How it showed.** A paused server held the reply to an `EVAL` that declared no key. Its group was lost and refilled, and the server then said `OK` for a seat that had been sold again.

**Cause.** A group vouches by reading the write's keys. With none to read, the lane let the reply go at once, even if it knew of the loss.

**Fix.** That case is gone. Such a write needs an answer from the same epoch, like any other.

**Test.** `a-paused-server-confirms-a-keyless-scripts-sale-after-a-refill`.

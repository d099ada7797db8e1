# The simulator blamed a server for a short stop of its clock

**How it showed.** Seed 9200099562 broke `minority-refuses`, with `evict_after_ms` at 50. A member left a minority on the answer of one that had crashed 238 ms before, where the oracle allows 125.

**The cause** was in the oracle. The member's clock had stood still for 129 ms of that time, so by that clock the answer was fresh, and its author had never been suspected. It cannot tell that run from one with no stop, in which the answer is as fresh as it seems.
The oracle excuses a stopped clock for that reason, but noticed only stops of over 150 ms.

## Tests that changed

For a shorter stop, the oracle now allows exactly the time that the clock lost, and only if the stop falls within the span that it checks. Nothing changes for a server whose clock has not stopped. The seed passes with the same steps.

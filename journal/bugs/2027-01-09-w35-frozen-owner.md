# W35: an owner that was frozen with its clocks ended holds early

**Found by** a model tester. Holds of 20 s, made as the owner thawed from a freeze of 20 s, went to a second buyer within 3 s.

**Cause.** Readings of the other clocks lasted for 2 s, by a clock that had stood still.

**Fix.** A batch that may set a deadline runs only on readings that were asked for after it reached the owner. Expiry still uses older ones, since after a freeze those only make it late.

**Considered and dropped.** Running at once and holding back only the answer would cost no time. But if the owner then died, the next would confirm the short deadline from the reply cache.

**Test:** `a_deadline_that_a_frozen_owner_sets_as_it_thaws_is_counted_from_the_real_time`.

**Cost,** not timed. One round trip, or two if a question is under way, for such a batch and those behind it. Every script counts as one. The owner parses each batch once more.

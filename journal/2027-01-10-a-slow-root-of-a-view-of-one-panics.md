# A slow root of a view of one or two panicked

**Found** by fresh seeds of the simulator, minutes after the rule that moves senders off a slow root was written. It was never released. Six seeds of 2,000 failed `no-crash`, with an index out of bounds in `Spread::follower`.

**Cause.** `Carrier::choose` picked the best of the first three ranks, whether or not the view had them. A rank that does not exist is never slow, so it won once every real one had called itself slow.

**Fix.** It picks among the ranks that the view has.

**Test.** `a_sender_of_a_view_of_one_or_two_chooses_a_member_however_slow_they_all_are`, in `group/spread/carrier.rs`.

# `MSETEX` at a frozen owner ended holds early

**Found by** a model tester, in the cure for W35. A hold of 20 s went to a second buyer in 0.5 s.

**Cause.** The list of commands that wait for fresh clocks left `MSETEX` out.

**Fix.** It is on the list.

**Tests:** `a_deadline_that_a_frozen_owner_sets_as_it_thaws_is_counted_from_the_real_time` tries it too, and so does the script `msetex-after-a-freeze-ends-holds-early`.

**Cost.** The same round trip as for `SET EX`.

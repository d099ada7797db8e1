# A second pop is put back in the wrong place

Found by a model tester of the fixes. 0.4.0 puts nothing back.

**How it shows.** Three pops are put back, rightly. Later one more is, and `4 5 6 7 8` becomes `5 6 4 7 8`. With pushes at the front in between, it lands in the middle of the list. The manual says "in its place".

**Cause.** `push` in `putting_back.rs` goes behind every element whose mark is older than its receipt. Marks stay for ever, so that includes elements which were back before this pop was made. Its binary search also assumes that no unmarked element is outside a marked one.

**Fix.** The marks are gone, from the lists and from the edits. The [key's loan](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md) counts what has been put back at each end, and any other change at that end clears the count. An element goes behind those that were popped before it.

**What is left.** If another client pushes or pops at that end between two returns, the second goes outermost, as a plain push would.

**Tests.** The script of this name, and the engine's `a_later_pop_goes_ahead_of_what_was_back_before_it`.

# A second pop is put back in the wrong place

Found by a model tester of the fixes. 0.4.0 puts nothing back. Open.

**How it shows.** Three pops are put back, rightly. Later one more is, and `4 5 6 7 8` becomes `5 6 4 7 8`. With pushes at the front in between, it lands in the middle of the list. The manual says "in its place".

**Cause.** `push` in `putting_back.rs` goes behind every element whose mark is older than its receipt. Marks stay for ever, so that includes elements which were back before this pop was made. Its binary search also assumes that no unmarked element is outside a marked one.

**To try.** Have the receipt carry the popped element's own mark, if it had one, and search only the marked elements at that end. Or go behind an element only if it came back after this pop.

**Test.** The script of this name, which is expected to fail.

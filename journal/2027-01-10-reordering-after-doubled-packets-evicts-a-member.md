# Reordering after doubled packets evicts a member

Found by a model tester, in [the cure for reordering](2027-01-10-reordered-packets-evict-a-healthy-member.md). 0.4.0 keeps the member.

**How it showed.** The network doubled a third of the packets to one member for a second. Four seconds later a fifth of them began to be overtaken by 20 ms. It was evicted as lossy, and stayed out.

**The cause,** by reading. Once `Tally::surplus` has reached eight it is never lowered, so the strict rule lasts as long as the connection.

**What to try.** End the strict rule after a few hundred segments with no unexplained report.

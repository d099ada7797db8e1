# Reordering after doubled packets evicts a member

Found by a model tester, in [the cure for reordering](2027-01-10-reordered-packets-evict-a-healthy-member.md). 0.4.0 keeps the member.

**How it showed.** The network doubled a third of the packets to one member for a second. Four seconds later a fifth of them began to be overtaken by 20 ms. It was evicted as lossy, and stayed out.

**The cause,** by reading. Once `Tally::surplus` has reached eight it is never lowered, so the strict rule lasts as long as the connection.

**Fix.** Under the strict rule every report adds one to the surplus, up to 16, and every 33 segments take one away. So the rule ends about 270 segments after reports have become rarer than 3%. So few cannot hide a path that loses 13%.

The kernel also reported 3 to 18% more duplicates than it had retransmitted, in 24 runs with reordering, which can begin the strict rule with no doubling at all. The allowance for that is now a quarter, and was an eighth.

**What failed.** To end the rule after 256 segments with no report at all evicted the member in one run of five. A busy machine retransmits a few segments needlessly, and my guess is that those kept the count from ever reaching 256.

**Cost.** Doubling that begins with loss hides it up to 1.25 times its rate, where it was 1.125. Reordering that begins while packets are still doubled evicts a member as before, since its reports keep the strict rule on.

**Tests.** The script of this name, and the second case of the tally's `a_report_cancels_its_retransmission_although_later_segments_were_acknowledged_first`.

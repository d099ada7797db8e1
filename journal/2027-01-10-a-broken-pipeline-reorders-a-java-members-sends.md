# A broken pipeline reordered a Java member's sends

Found by a model tester of the fixes. It was never released: the first fix of [a stall](2027-01-10-a-stall-makes-java-members-drop-their-states.md) caused it.

**How it showed.** A proxy closed the connection for sends. 213 messages were then applied after a later one that was stable, in one view. After a reset, some 230 were left out while later ones were applied.

**Cause.** The library opened another connection as the same member, while the sidecar was still working through the first. I had thought of that, and wrongly judged it no worse than a rejoin, which at least changes the sender's address and the view.

**Fix.** That change was undone. Any broken connection ends the membership again.

**Test.** `a-broken-pipeline-reorders-a-java-members-sends`, in three cases.

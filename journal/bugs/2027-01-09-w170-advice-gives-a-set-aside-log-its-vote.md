# W170. The advice of `force` gave a log that was set aside its vote back

**Found by** a model tester of the operator's tools.

**How it showed.** Two servers were called gone and erased, by deleting their notes. The survivor sold 100 seats and lost its disk. The plan of the next `force` said how to use the logs that the erased servers had set aside. After those steps the group resumed by itself, and sold all 100 again.

**Cause.** The advice came with W18's cure, where a log is set aside by mistake. But nothing shows what the group did after a state was set aside.

**Fix.** The rule of W39: a file that is put back by hand is a state, and never a vote. The steps now make `GROUP.outdated` too. That also covers the files that `remove` leaves, if a later group has the same name.

**Test.** `tests/bugs/operator/force-advises-a-set-aside-log-that-sells-again` does what the plan says. Before the fix 100 seats were sold again. After it the group halts, and none is.

**Cost.** A group that starts from such a state needs `force`, and reports a possible loss.

# "Nothing lost" must cover what a member may have answered from

**The problem.** [The outside check](outside-check.md) found one epoch in 543 that said *nothing lost* and lacked 17 messages. None had
been reported stable, so no promise as written was broken. But it could sell a seat twice:

1. `c` sells a seat and crashes. `a` applies the sale, and `b`'s slow application has yet to.
2. `a` enters the view {a, b}, passes a barrier, and tells the buyer that the seat is theirs.
3. `a` crashes. `b` founds an epoch, drops what its application had not taken, and says that nothing was lost.

A million simulated seeds and the Spin model had passed, because they too asked only about stable messages. I had assumed, as any user
would, that what comes before a view is settled. Once told to look, the simulator finds it in one seed of 10,000.

**Options**, weighed on paper.

- *Hold each view at its gate until everyone has finished the last.* The strongest, but one slow member would keep all the others
  from hearing of the view that evicts it.
- *Make a barrier wait for the same.* It protects only applications that use one.
- *Have the founder's application finish its backlog first.* Nothing would be lost, but a slow application could keep the group
  down for minutes.
- **Say *may have lost*** unless the founder's application has taken everything from before the last view (`d0457b1`). It costs
  nothing unless a majority dies while the survivor is a view behind, and it protects every application.

The cache does not rely on that alone. It shows nothing inherited until a message of the new view is stable (`f0c0517`).

**Held by** a story, the simulator's `origin` check, planted mistake 16, and `nothing_seen_is_lost` in `spec/chain.pml`.

# What a sender is told about a committed send

**The problem.** A send now has two stages, and the second can fail to come after the first has. A sender that loses its majority cannot learn that its send became stable,
though it may already know that the send is committed. Until now it said "in doubt" of every sealed send.

| Option | Why, or why not |
|---|---|
| A fourth `Outcome`, `Committed`, in place of `InDoubt` | Every caller that matches on an outcome would have to think again. The cache takes "not in doubt" to mean "applied here or never will be", and would sell a seat twice. |
| No outcome for a committed send until it is stable | A member in a minority would leave sends unanswered for good. |
| **The outcome still speaks only of stability, and committed is a separate fact that never changes** | Nothing that waits for stable changes. A caller that waits for committed is answered once, and never hears of a later doubt. |

So `Receipt::committed` is a second thing to await, and the sidecar's `committed` is an event of its own and not an `outcome`. `Outbox::settle` reports committed first, so stable cannot overtake it.

**The hot path.** Sends that travel together still share one allocation. It has gained a flag and a second list of wakers, so that a commit does not wake those who wait for stable.
The node gives one more action for each chunk. We did not time this apart from the new spreading.

## Checking it

The oracle cannot tell which view a committed send is in until somebody delivers it, and nobody may. It therefore checks two bounds: the view after the one that delivers it has it,
and so does any view that has dropped its sender.

Eight planted mistakes (71 to 78) are about committed sends. The two in which a founder fetches too little were missed by 20,000 seeds while a commit still needed every member, as they had to be.
A hunt now aims at them. One member misses a commit, and half of the view restarts as the others wedge. A witness that reports only what its application has taken was still missed in 8,000 seeds,
until the hunt also slowed the applications. It is then caught by 6 of 8,000.

`cargo mutants` made 61 mutants of the outbox's reports and of forming anew, and ran the stories on them. Seven survived. Six were in counters, in the count of bytes, and in ending a stay, and the stories now hold those.
The seventh showed that it does not matter whether a member that is no witness keeps its chunks, so that rule was deleted.

**A wrong guess.** The story of flow control first expected any sender to run an eighth of the budget past a paused member. Only one that was busy before the pause does.
A quiet one has its equal part of half the window: 2.7 MiB among three members with the default budget. The story now holds both figures.

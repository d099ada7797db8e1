# A smaller recovery

**The problem.** At 20cf238 some commands that `status` printed sold a seat twice. A review played 21 cases of lost disks, stale files and orders against real servers, and most of them ended with two primaries or a wait that named nobody.
The cause was the way in which recovery had been built. It had grown to 26 rules, one finding at a time, and the new faults lay between them. The operator's commands worked the same things out again by other rules, and so advised what the servers would not have allowed.

## The options

| | for | against |
| --- | --- | --- |
| A guard for each case | Small steps | That is how the 26 rules arose. Each guard was a new place for the next fault |
| Never recover without an operator, as etcd does | One rule, and no assumption about disks | `force` after most double reboots. A habit of `force` is the greater danger, since it is the one command that can make two primaries |
| Keep the roster in an outside store | No assumption about disks either | Another system to run, which must itself be up after a power cut |
| **Remove the causes** | Six rules and one assumption | A stale file can hold up a recovery |

Only the last was built. The others are not trade-offs that a measurement would settle.

## What went

- **The rules about whose file or note counts.** Any note, view or file names servers, and everyone named is waited for.
- **Orders that were gossiped, added up and left lingering.** An order is now a plan for one founder, who goes on only if its own survey gives exactly that plan. Comparing whole plans replaced each separate check that an order was still what the operator had meant.
- **The mark on a server that had confirmed a founder.** The plan names each participant's process, and an absent server must be stopped.
- **Identity as a credential**, with its strangers and the answer that a group merely exists. It kept out the very servers that knew most.
- **The vote between identities.** Epochs are numbered by the wall clock, so the later life wins. The identity is kept for one test: state is never overwritten by another identity's.
- **The commands' own reasoning.** `status`, `init` and `force` call `Answers::judge`, as the servers do. [That has its own entry](2027-01-05-orders-as-plans.md), as does [the end of the cache's polling](2027-01-05-cache-without-polling.md).

The code is in three parts. `answers.rs` has the facts that follow from the standings, `rules.rs` has one function for each rule, and `plan.rs` has what comes out.

## What we kept, and why

- **The shrink to one server.** Dropping it would have saved one function of eight lines, and taken away a promise: that an edit with no crash loses nothing, whatever it does to the roster.
- **`auto_init` listens to its neighbours** before it starts a group. Without that, a blank server on a roster of one would start a second group at once, beside the running one that its file no longer names.
- **A recovery waits for applications that have not joined yet**, unless it is forced. Without that, a rolling restart of sidecars could begin an epoch with one member, which is safe but has no slack.
- **The proof of a split names two servers.** Rule 3 then waits for both sides, even if they share no server.

## What we guessed wrong

- The first draft waited for an operator only if two identities had state on the *chosen* roster. [The model](2027-01-05-modelling-smaller-recovery.md) showed that a mistaken `init` on other servers then won silently.
- "Some server still names the roster that last ran" is not the assumption. It must be the roster of the last view that was *decided*, and the participants may name it between them.
- "A wrong clock may cost a wait, and never an answer" is too strong. With lost notes as well, it can make a recovery prefer an older state.
- We expected that `force` could always go through. [The simulator](2027-01-05-simulating-smaller-recovery.md) found a retired server whose note named a roster with nobody left on it.
- We expected the protocol's own code to shrink a good deal. It hardly did, because the reasons for a wait, which the commands used to work out, now live beside the rules.

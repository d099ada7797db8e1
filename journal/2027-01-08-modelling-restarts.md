# Modelling restarts, with moves, `force` and spent files

**The problem.** The design for saved and durable groups came with a search of its own, of one fixed roster. It left out asking before voting, the wait for the fleet, spent files and servers that return after a `force`.
Those are where the first design's faults had been. So [spec/restarts](../spec/README.md#restarts) models them, and the rules below are numbered as there.

## The tool

| option | for | against |
| --- | --- | --- |
| Spin, like the other nine models | one tool | No symmetry between servers, and no cheap way to ask "is there a way back from here?" at every state. Not tried |
| A search of our own, like the design's | 79 s for the largest case, as its results give it | A queue, a set and traces to maintain |
| **Stateright** | a library's search and traces, in a 50-line adapter | 133 s for that case, of 31 million states. Its symmetry reduction is only for depth-first search, which gives long traces |

The last objection goes away if the state's `Hash` ignores which server has which name, since Stateright knows states only by their hashes.

All 54 searches of the design give the same verdict here, and most have about as many states: 8,648,763 against 8,748,183 for three servers with one old disk.
The way back is judged more strictly. The design's model let a member install a view that was decided although nobody knew it. This one does not, which is how it found the fifth item below.

## What the design lacked

Each is a shortest counterexample, and is now a planted mistake. `one --mistake NAME`, with the options in checks.txt, prints it.

| mistake | the trace | the rule that cures it |
| --- | --- | --- |
| `backs-resumed-founder` | a stops, its disk is copied, and it founds an epoch with b and c. It sends alone, and is restored. b and c still back "a", so it founds again with nothing lost. **A stable send is lost.** | A witness backs a process, not a name |
| `yields-to-own-view` | a restarts, finds b and c in a primary, and gives up its place, as rule 3 said. They begin to drop it, and are stopped. **Clean stops need an operator.** | Keep a place in a view that still lists it |
| `any-memory-vouches` | The view is ab, on roster abcd. `force --gone a,b` founds at d, and c confirms. a and b return, see that c's state stayed in memory, and resume. **Two primaries.** | A survivor ends the wait only if it has confirmed no founder |
| `force-trusts-files` | The group is forced onto c. a returns, and `force --gone b` says nothing lost, so it never asks about c. **Two primaries.** | Such an order names every silent server |
| `forgets-decision` | a has resumed. b and c accept a view of ab, and only c hears that it was decided. It stops. **Clean stops need an operator.** | A dropped member saves that decision |
| `skips-confirmed` | ab admit c, and only c installs that. All three found an epoch at c. a and b have now forgotten their votes, and found another on roster ab. **Two primaries, with no bad disk.** | A confirmation names its epoch's roster |
| `quit-forgets-vote` | ab admit c. a gives up its place, b and c commit a send, and b is wiped. a and b found without c. **A committed send is lost.** | The names outlive the place |
| `blank-successor` | Likewise, but c answers, and is wiped too. | "At most one has no state" is counted over all the rosters together |
| `overlooks-lone-founder` | ab shrink to a roster of a, which sends and is wiped. b knows only roster ab, and founds. **A stable send is lost.** The same follows if `durable` was turned off. | Rule 7 does not apply once anyone has confirmed a founder that may send alone |
| `founder-in-noted-view` | b has a note of the next view and has not installed it, and a is wiped. No state is "in the newest view". **One empty disk needs an operator.** | The founder has the newest *state* |
| `only-noted-roster` | With that cure alone: a and b commit a send, the next view retires b, and a is wiped. a and c are the whole noted roster. **A committed send is lost.** | Wait for the rosters of both the state and the note |
| `spent-counts` | `durable` is turned off, a send becomes stable, and it is turned on. a crashes back to its spent log, and b's log is damaged. **The send is lost.** | A spent file is no state for rule 7 |

**Needless, given the assumptions:** rule 3 and the wait for the fleet. With the gone erased, the search holds without them. They matter only when the gone return with their files.
A group that does not log then keeps one primary on any network. A durable one does only if it was forced onto its own roster, and the gone can reach that.

**The assumptions need more words than the design gave them.** A roster of one has no slack for an old disk. And for a durable group, a retired server's disk still counts:
ab move to bcd, a is restored, b is wiped, and the two found a second primary that says that nothing was lost.

## Wrong guesses

- For the roster of one, I first had a server count as stateless once it had confirmed a founder on another roster. That missed the founder which may send alone because `durable` is off, and a group that grows from one server.
- I then had only rule 7 wait for accepted and confirmed rosters. The search made the same second primary by way of "may have lost". Naming them in every recovery is one rule in place of two, and it holds.
- A spent log at first forgot what its server had confirmed. That was the model's own fault, but the code could make it too.

## What this means for today's code

Rules 1 and 7 are requirements for durable groups, which are not built. The last seven rows above are theirs, and so is this: when `durable` is turned off, the log is spent and the new note is synced before the member speaks.

**I wrongly reported that `skips-confirmed` also makes two primaries in the released code, with no bad disk.** The model lets a view be decided with nobody knowing. In the code the coordinator knows, and writes a note.
A story that took that note away did not get there either, since the joiner told the other member of the decision, and the epoch went on.

**Its neighbour `skips-successor` was real**, with one restored disk. ab admit c, and b accepts and is cut off. The group moves on to cd. a is restored from before the move, and both get their old files back.
b's vote was the only record of the move, and named nobody, so a and b formed a second primary. A standing now names the servers that an accepted successor adds.
`an_acceptor_of_a_move_founds_nothing_beside_a_restored_server` failed before that. It also failed with my first cure, which read the names from the member's vote: c told b that it was out, and b forgot them.
That is `quit-forgets-vote`, which I had planted in the model myself. The history now keeps them until it hears of a later view.
The cost is that a dead newcomer holds up such a recovery even after the files have dropped it, until `force` names it.
A server that slept through the whole move has no vote, so [the assumption about moves](../docs/promises.md#somebody-remembers-a-move) stays.

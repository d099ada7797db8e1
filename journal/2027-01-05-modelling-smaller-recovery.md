# What the models found in the smaller rules for a new epoch

**The problem.** Recovery had grown to 26 rules, and new faults lay between them. The replacement waits for every server that any answer names,
makes an order a plan for one founder, and numbers epochs from the clock. It was meant to rest on one sentence: *some server that takes part still names
the roster on which the group last ran.* We changed [reconfiguration.pml](../spec/reconfiguration.pml) and [forming.pml](../spec/forming.pml) while the
code was being written, to find out whether that sentence is true. [spec/README.md](../spec/README.md) has the sizes; the numbers from before are at 20cf238.

## The assumption

Three readings were searched, with three servers and disks that lose notes or bring old ones back.

| The participants name | Result |
|---|---|
| All but one server on the last view's roster | Two primaries. The unnamed server may be the only member of its view. |
| The roster of the last view that a majority installed | A false "nothing lost", which takes three epochs to show |
| **Every server on the roster of the last view that was decided** | Holds: 42,299,329 states with three epochs, 5,163,833 with restored disks and orders |

The second is the natural reading of "last ran", and we tried it first. It passed every search with two epochs. But b, alone in a first view on the roster {a,b}, admits c,
and only c installs the view {b,c}. Then b restarts and loses that note. a and b form anew, and later forget that too. c is half of {b,c}, so it proves that view the last, and says that nothing was lost.

So the sentence is: *whenever a group starts a new epoch, the servers that take part still name, between them, in their notes, views or files, every server on the roster of its last view.*
No one server has to name them all. The half rule does not need it. `init` and `force` do, even on disks that lose nothing: the group may have moved while the only server that is left was cut off.
Under it, a server that an order calls gone need only be stopped, and may come back later with its disk.

## What else did not hold

**Two `init`s, each true when it was given, made two primaries** (`CUT_OFF=1`). a confirms b's `init` without c, then takes part in an `init` with c and without b, and b founds late.
The old rules stopped this with a mark on every server that had confirmed a founder. We could have kept that mark. Instead an absent server must be *stopped*, as a gone one must, and then both flags mean the same.
The majority that `init` needs only limits the harm when that word is false.

**States of two identities on disjoint rosters** (`rivals_on_any_roster`; found by hand). The draft waited for an operator only if both were on the chosen roster. Otherwise the later epoch won, which is the mistaken `init`.
Now any participant that holds another identity's state, and is on its own roster or the chosen one, makes the group wait.

**A wrong clock can cost more than a wait** (`PROBE=4`). If every participant has also lost its notes of the last epoch, the new one may be numbered below it. A server that was dropped from that epoch
without knowing still has its state, and is the founder next time. That epoch says that data may have been lost. No search found that a clock makes two primaries, or a false "nothing lost".

## What went

Nine rules about whose note or file counts became four plain ones: notes, views and files name servers, and so do the answers of those they name. The two rules about having confirmed a founder went too.
A plan lists its participants' processes, and that cures a case which the old model listed as beyond any rule: two `init`s with a restart in between.

Four rules that used to be needed no longer are, under the assumption and with two epochs: that two members approve a change, the exception to that, that a roster is remembered by a majority of notes,
and that a server takes no smaller roster from one that has left. They only make the assumption harder to break.

## What we guessed wrong

- Two epochs were too few, for the second time.
- We expected the race between two `init`s to need five servers, as it did before. Three are enough.
- Letting a running server lack its note, and letting any server answer, made the searches with lost notes about four times larger. Several with four and five servers were made smaller for that reason.

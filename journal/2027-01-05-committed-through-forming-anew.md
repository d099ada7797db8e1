# Keeping committed sends when a group forms anew

**The problem.** A send is *committed* once a majority of its view holds it. A flush keeps it, since the cut is the most that any of a majority holds
([flush.pml](../spec/flush.pml), `COMMIT=1`). Forming anew did not: the founder dropped the chunks that it held and had not delivered, and it may never have held them.
"Nothing lost" would have been false with only two members. [salvage.pml](../spec/salvage.pml) compares three cures.

All rest on one fact. A majority and a half of the same view share a member, so some witness holds each committed chunk.

| The founder's application is given | It says "nothing lost" if | Safe, 4 members | Says "may have lost" although half are witnesses |
|---|---|---|---|
| What the founder holds | that covers what every witness holds | yes, 5,889,681 states | From two members up, even in a planned shrink to one server |
| The same | that covers what a majority can have held | yes, 5,889,681 states | From three members up; never with two |
| **All that any witness holds, which the founder fetches** | it had reached the last view, as before | yes, 6,046,381 states | Never |

We chose to fetch. The cheaper rules lose "nothing lost" whenever another witness is a chunk ahead of the founder, which is likely under load, and a cache halts on that.
Fetching is also a rule that the protocol already has: the second round is a flush whose reporters are the witnesses.

## What the model showed

- **A witness must say what it holds when it confirms**, not in the first round. Until it confirms it goes on acknowledging, and can complete a majority for a chunk that it did not report.
- **The founder may deliver those chunks only after the second round, and only if the witnesses prove that the view was the last.** Otherwise it may deliver a chunk that a successor's cut leaves out, which breaks safe delivery.
- That proof does the work of the barrier at the view's gate, so a founder whose application waits there can be given the chunks too.
- Members keep a chunk until it is stable, not until it is committed, and go on keeping it when they give the view up.

## How the application gets them

The model first handed the founder's application the last view, and then delivered the chunks in it. But the founder has given that view up in the second round, and its application has
been told `Excluded`, perhaps several attempts ago. A delivery after that would break a promise that checkers hold us to, and holding `Excluded` back would leave sends unanswered while an attempt hangs.
So the chunks come as `Replay`, which every application already applies outside any view. Neither the cache, the lab nor the examples had to change. The price is a new order of events: `Excluded`, `Replay`, `View`.

The fetch does not use the flush's `Repair`, which searches for holders and spreads a long cut over its senders. The founder has just been told who holds what, so it asks one witness at a time.
A witness that dies costs the attempt, a second later. `judge` and the plan did not change, so "nothing lost" is said in exactly the cases in which it was before.

Four members with two senders did not finish in eight minutes. Two senders were searched with three members.

# A simulator that follows the protocol step by step

**The problem.** A million clean seeds said less than they seemed to. Of the nineteen planted mistakes, eight failed only one or two
seeds in 10,000, and two failed none. A review planted eight more, and three of those, which the Spin models show to be real, failed no
seed in 100,000. The goal was that seeds alone catch every one within 20,000, at least ten times, so that a change to the protocol,
which reshuffles every seed, does not lose the catch.

The missed schedules have three or four steps, each at an exact moment. To show that the lowest ballot must not be taken up, a
coordinator must be cut off with its proposal on the wire, a rival must be cut off as it decides, and the first must come back.
Faults that are drawn independently of each other, even at marks, almost never line up like that. And a crash or a reset lost only a
random tail of what was on its way, so a dead coordinator's decision usually arrived after all.

**Options.** The figures are seeds that failed, for the mistakes that were hardest to catch.

| | lowest ballot | acceptor as witness | witness of two founders | joiner keeps no base | barrier while wedged | dropped member forgets |
| --- | --- | --- | --- | --- | --- | --- |
| 1. Whole tails lost, and random moves at random marks, from a small set for each bout (of 5,000) | 1 | 1 | 0 | 0 | 0 | 0 |
| 2. The same moves, mostly in the order of a theme (first try) | 27 of 852 | 26 of 1,128 | 25 of 1,998 | 4 of 5,000 | 25 of 4,913 | 25 of 4,043 |

We chose the second. A theme is an outline of one hard case, such as rival coordinators, in three to six steps. The seed chooses the
servers, the timing, one of a few moves at each step, and whether a cut delays or loses, and often adds steps of its own. The first
option remains as the quarter of hunts that are improvised. Drawing only themes that fit the size of the view, with more weight on the
joiners' theme, raised the fourth column to 14 of 6,000. [The table of mistakes](../docs/testing.md#planted-bugs) has the full counts.

**The limit of this.** The themes were written with the planted mistakes in view. So the counts show that the simulator reaches these
cases often, and not that it would find a mistake of a new kind as easily. Option 1's row is the better guide to that.

**What we guessed wrong.**

- We expected lost tails and swarm testing to be enough. They were not: see the first row.
- One mistake, a lost wake-up in a grid, breaks no promise at all, since a timer starts the next round 25 ms later. It needed a new
  check, *prompt*. Its first version failed on the correct code, because it began to time a send while the surge's backlog was still
  draining. It now waits until every earlier send has its answer.

**What it found.** Losing whole tails changed the network's random draws, and a story about slow links began to fail. It had been
passing on a tie. A member that withdrew an accusation told only whoever was then first in line to coordinate, which was the accused
itself. The stand-in, who had been told of the accusation, heard at the next broadcast, in the same microsecond in which it would
act. Now both are told, and `an_accusation_is_taken_back_from_the_member_that_would_have_acted_on_it` holds that.

# Shares, and a learner that cannot keep up

## Running past a straggler

**The problem.** A sender could have 512 KiB unstable. `hot-churn`'s busiest sender fills that in 160 ms, so commits would have stopped inside every pause that the group is meant to sit out.

| option | why not, or why |
| --- | --- |
| Equal shares of the whole window | With 40 members that is 410 KiB each, which is less than before |
| Let anyone send while the window has room at the sender | Senders see different totals, so together they can overshoot by a round trip's worth each. Promise 6 allows one message each |
| A pool at each receiver, which drops what does not fit | It needs a way to ask again, and a rule for whose chunks go first. That is a second repair |
| **Half equal, and half granted on request** | Kept. Any one member's grants fit the window, and a sender uses the least of them. So the bound needs no agreement |

Only the last was built, since the first two break a limit by arithmetic.

Large shares alone would have made overload worse, with seconds of queue in place of 512 KiB. So the old limit stays, but is counted from what a *majority* has delivered.

**What it cost.** Flat out, a member of three takes 25 MiB where it took 12. A grant needs every member's answer and ends with the view, so a sender that *becomes* busy during a pause has only its equal share. A joiner has no share until everyone has taken its view, as before.

## A learner that cannot keep up

**The problem.** An old story failed as soon as the rows were in: twenty members send 23 MB a second over paths whose connections carry 13, and a joiner must get in. The tree could never carry more than its root's connections, so a feed, which is one connection, always kept up.
The rows can, and the donor gave up on the learner for ever.

| option | why not, or why |
| --- | --- |
| Feed the learner over the grid | It has no rank until it is admitted, and its state must be exactly its donor's |
| Always deliver at the learner's pace | One paused or distant joiner would hold up every send, which is what this design is meant to end |
| **Slow down only for a feed that is losing, yet carries a third of the traffic** | Kept. The story passes unchanged. Two more show that a much slower learner slows nobody, and that one which then pauses costs what a paused member does |

The donor first goes at half the learner's rate, so that the backlog drains without a stall. A plain stop until it had drained would have been a stall of 300 ms in that story.

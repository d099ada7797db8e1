# A slow snapshot evicts its donor (open)

A second attempt at [H243](bugs/2027-01-09-h243-a-long-capture.md). It works, and was not kept, because it weakens promise 5.

**No rule can spare the first donor.** The Java, Python and Go clients capture a whole state before they send any of it. So for its first 5 s a capture of 6 s is the same as a hang, in everything that any server sees. A rule that keeps the one keeps the other. The two stories in `lag.rs` ask for just that: eviction at 4 s, and none at 6.

**The attempt** ends the cascade instead. A capture that has *ended* was no hang. Its server tells the roster how long it took, in an optional field of its standing, and each then allows a quarter more than the longest that it has heard of, up to 37 s. [The patch](patches/captures-that-have-ended-set-the-allowance.patch) has about 30 lines and a story.

These are single runs of `progress/one-restart-evicts-donor-after-donor`, with seven members and one restart, on a busy machine.

| `CAPTURE` | build | healthy members evicted | smallest view | whole after |
| --- | --- | --- | --- | --- |
| 5 s | as it is | 14 | 2 | 54 s |
| 5 s | the patch | 1 | 5 | 9 s |
| 10 s | as it is | 11 | 2 | not in 80 s |
| 10 s | the patch | 2 | 4 | 27 s |

**Why it was not kept.** A client that is paused in a capture and then wakes looks like a slow one too. In the patch's story one stands still for 10 s and is evicted after 3.5. The next that hangs in a capture is kept for 13 s, and nothing is stable meanwhile. Promise 5 allows five. The patch also never forgets, and no seeds were run with it.

If the promise were to exclude a hang in a capture after a longer capture has ended, this is the cure to take.

| other option | why it was not built |
| --- | --- |
| Count each part that is written as progress | It helps only an application that streams its state before its next event, which none of ours does. A slow learner would then stall the group for the whole transfer |
| A command that says "still capturing" | It is a new feature, and a timer's thread would say so of a hang too |
| The evicted donor finishes its snapshot for the learner | Others must retain all that follows it, and the donor needs a snapshot itself unless it may return quickly |

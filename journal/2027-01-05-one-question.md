# A failure detector with one question

**The problem.** Failure detection had about seventeen mechanisms, each added for one finding, and eight had no test. A silent member stalled its group for 690 ms.

**The idea.** Silence used to run from the last frame heard, which needed heartbeats, and a rule for each way in which a member can be heard and yet be useless. Now it runs from a question, and only a timely answer ends it.

| what there was | what does its work |
| --- | --- |
| pings to neighbours, opinions on alert, probes and echoes in a minority, a roll call, asking twice, asking before a join | the question |
| an alert with its own lifetime, review timer, listening time and "uneasy" members | the alarm, which is a question that is passed on |
| asking whether the others hear this member | a mute member gets no answers |
| a member that reports itself as far from a majority | its answers come too late |
| slow links, timing every link of a busy view, counting traffic to know that it is busy | relays |
| broken links, the search for a best-connected set, "shaky" members, two waits, a coordinator that stands down, a provisional verdict | relays, and the rule below |
| not waiting twice for a slow coordinator | it is found silent |

**What relays cannot mend.** Two members may have no peer in common. Any two with direct paths to a majority do, so a member that lacks those, and stays out of touch with another, is dropped as silent. Without
this rule nothing becomes stable, and no view changes.

**Ask before wedging.** A coordinator waits until it has just heard from all who are to stay. After a crash everyone has just told it so, and this costs no round trip.

**What went wrong.**

- A retraction was told only to the first in line. Once the alarm had ended, the second acted on the old accusation. It now goes to everyone.
- With answers alone, a member whose answer was queued behind its data was dropped at 200 ms. Data now earns up to 500 ms, which a deaf member that keeps sending gets too.
- A group whose members were all 300 ms apart could never leave a minority (seed 12967). See [patience](2027-01-05-patience.md).

**Two faults that were cured on the way.** A member that was behind when its stay ended was kept out until it became quicker, though it might only have been paused. That now takes an eviction for lagging.
And the time that a view waited for its note counted as the application's lag.

**Each rule that stays** was switched off in turn, and a story then failed: the ring, the alarm for a change that is held up, the wait of a returning majority, the rule above and its wait, repeating a question to a member that has just installed
the view, an installer's answers, data as a sign of life, restarting the clocks after a stall, asking before wedging, the rescue dial and its condition, the wait of an offer, and each kind of patience.
One that failed nothing was removed: waiting longer to seek a peer whose host had answered a dial.

**Size.** Failure detection had 18 timeouts, and has 8, beside 5 for patience. Counting the relays, `link/` and `failure/` together have more lines than before, not fewer.

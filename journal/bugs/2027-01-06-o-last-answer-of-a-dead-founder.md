# A dead founder's last answer was taken for a second primary

**How it showed.** The simulator's seed 9441016385 keeps every promise, but two of its servers report two primaries although no order was false. A developer found it in the seeded runs.
Server a founds an epoch alone and crashes. A `force --gone a` follows 7 ms later, and c founds the next epoch. Server d abandons its attempt to learn from c, and reports a split. Server b does so when c crashes.

**Cause.** An answer counts for five beats from its arrival, unless a refused dial shows that its author has crashed. The last answer of a shows a live primary of one, and slow paths keep the refusal from b and d.
While c answers, its view is the newest. Without c, the newest is that of a, whom the order called gone. That is just what a server would see after a false order.

**Effect.** Nothing is lost, and no wrong answer is given. The report ends when the server meets a primary of neither epoch. In the seed, a second `force --gone a` brings the group back.

**An attempt that failed.** A server that began to learn forgot the answers of those whom the view had called gone. The seed then reported no split, but an answer that is still on its way does the same harm, and the change also throws away evidence of an order that was false.
It was not kept. To tell the two apart, an answer would have to name the inquiry that it answers, which is a change of the format.

**Test.** `known_issue_a_dead_founders_last_answer_is_no_second_history` holds the answer up until after the order. It fails with that attempt and without it.

**Since cured.** See [false reports of a second history](2027-01-09-p300-false-second-histories.md).

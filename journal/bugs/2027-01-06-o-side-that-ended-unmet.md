# A side that ended before the two had met told nobody (partly open)

**How it showed.** An independent tester of the operator's tools forced one server of three by mistake, sold 40 seats there, and [discarded that side](2027-01-06-n-discarding-an-unmet-side.md) before it had met the other, which sold the seats again.
A mere crash of that server did the same. It came back with its note, rejoined, and overwrote the only sign that there had been a second primary.

**Cause.** A note alone counted for nothing. But an epoch begins only when those before it can pass no more barriers, so a note of a later epoch than a live primary's is half of the proof of a split.

**Fix.** A server with such a note, which the primary's roster lists, does not learn from that primary. It sends the members the claim that the lost side would have sent. If they then pass a barrier they stop, as for any split,
and the group forms anew and says that data may have been lost, which halts a cache. A primary that is merely out of date passes no barrier. One that called the server gone is exempt, since it began without that note. No message or format is new.

**Tests.** `a_forced_side_that_crashed_before_they_met_has_the_other_say_that_data_may_be_lost` in the simulator, and `a_side_halts_when_a_server_of_a_forced_side_that_crashed_returns` on real processes. Both fail without the fix.

**Cost.** The note is compared by its epoch's number, which comes from a clock. If a wrong clock numbered an epoch above a later one that never heard of it, a server that joins with that note halts the group once, with nothing missing.
That takes a server which is put on the roster while it is down, or an order against it that has been forgotten: see `a_note_from_a_wrong_clock_does_not_stop_a_group_that_called_its_server_gone`.

**Who tried to break it.** An independent tester of the fixes gave real caches notes that were not their own, and showed that [one from another cluster](2027-01-06-o-note-of-another-cluster.md) halts a healthy group.
The fix held for a forced side of two, one that had moved, one that was stopped with SIGTERM, and a return while one link was still cut. Seats were sold twice when the old side had formed anew since, which is listed as open below.

**What no fix can do.** If the sides exchange nothing between the order and the end of one, and that side's notes are then deleted, every server and every disk is exactly as in a run with no order, in which the same servers were cut off and rebuilt.
There the group must go on, since it has lost only a minority, so it goes on here too. For the same reason it must serve until a server with a note returns, and may sell seats again until then.
`known_issue_a_side_halts_although_the_other_ended_before_they_met` deletes the notes, and still fails.

**What else is open, and was not built.**

- The sides of that test could have talked for a moment, and do not, because neither names the other. A forced side could call those that it called gone. It would then dial dead servers for good, and gain nothing while the links are cut.
- A note counts for nothing off the roster, since no outsider may stop a group, or if the old side has formed anew since, and so has the higher number.
- If it is the old side that ended, its notes are those that a truthful order leaves. They do not say when their server last sold, and to make them say so would take a write to disk before each answer.

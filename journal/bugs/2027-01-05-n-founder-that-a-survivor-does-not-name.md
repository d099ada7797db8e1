# A group never formed anew, if its founder and a survivor did not name each other

**How it showed.** Seed 8100049032 had no view five seconds after everything was healed, and would never have had one. A newcomer had learnt a state, the files were changed again, and the majority was lost.
The newcomer was to found the next epoch. Every `force` was taken, and timed out.

**The cause.** With no primary in sight, a server votes for a founder that it does not name. But it answered a fetch only from a server that it names, so it said what it held and then never handed that over.
The reverse hung too, with no order involved: a founder ignored the chunks that it had asked of a learner which it did not name.

**The fix.** A server that has no place, and sees no primary, also answers the fetch of the founder that it has confirmed. A founder takes chunks from the survivor that it has asked.

**Tests.** The stories `a_founder_fetches_from_a_survivor_whose_rosters_do_not_name_it` and `a_founder_fetches_from_a_learner_that_its_rosters_do_not_name` fail without the fix. The seed recovers in 200 ms.

**The cost.** A server on no roster that lies its way into a recovery can now read or supply the last view's chunks there. That is within what [the security document](../../docs/security.md#servers-on-no-roster) already says of a server that can reach no primary.
Nothing changes for one that can. Since then, [a survivor that has a state no longer votes for such a founder](2027-01-05-s4-outsider-stops-a-group.md#a-server-with-a-state-votes-for-no-caller).

## Attempts to break it

An independent reviewer read the fix, and played both stories 480 times with a further fault, at 40 moments in the 150 ms after the survivor had confirmed. The connection was severed, either side was paused or restarted, or the survivor was cut off for two seconds.
No promise was broken, and with an operator to give any `force` the group always formed and took sends. In six runs a learner that no roster named was cut off before the fetch, and the group went on without a send that only it had, and that was not stable. No rule waits for such a server.
A lying server was not played.

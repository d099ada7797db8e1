# W337. The only right replica leaves with a confirmed command

**How it showed.** A model tester mixed local errors in `apply` with kills, closes and pauses. In 45 of 53 halts a confirmed sale was missing, also where the right replica had only closed or paused. No loss was silent.

**Cause.** A replica acknowledges a command at which it failed, so the command is stable with one right copy. When that member comes back it takes the view's state.

**Fix.** No call is answered while a member of the view may lack a command up to its own. A replica in doubt warns all members by `CALL` before it acknowledges the command, so a sender knows of every doubt by the time its send is stable. It then asks until the doubters have settled or left, and sends nothing new meanwhile.

The warning waits at most 200 ms, since a client of 0.2.0 never replies and a member may be paused. A sender that missed it has therefore waited that long for its send. So one whose send took over 150 ms asks everybody. That rests only on the clocks' rates.

A wrong copy now holds up the whole group, [which stops a view of two](2027-01-09-h482-an-error-in-a-view-of-two.md). The first fix also kept a warning after its member had left, so a client of 0.2.0 at that server stopped the others. A model tester showed that with `clients/an-old-warning-stops-a-right-replica-beside-0.2.0`.

| Considered, and not built | Why not |
| --- | --- |
| Ask every member after every command. | It doubles every call's rounds, and waits out a timeout beside 0.2.0. |
| Answer once a majority has the command. | Two quick restarts could still leave the wrong copy as the founder. |
| `close` waits until nobody is in doubt. | It covers no crash or pause. |
| The others replay their logs. | It covers only durable groups, and only passing errors. |

A copy that cannot read a command holds nobody up, since a group never goes on from it. A member that is silent and has never warned is taken for a client of 0.2.0. So a doubter whose requests and replies are all lost, while its acknowledgements arrive, is still missed.

**Test.** `clients/the-only-right-replica-leaves-with-a-sale`, `clients/the-only-right-go-replica-leaves-with-a-sale` and `clients/a-paused-replica-misses-the-warnings-and-confirms-a-sale`. All three showed it before.

**Cost.** In three alternating runs of three Python replicas on a busy machine, the median call took 11.4 ms and a rejection for an `OSError` 34 ms, both as before. The 99th percentile of such rejections went from 46–50 ms to 47–65. One more connection for each replica. A wrong copy that cannot leave, because another member is away or runs 0.2.0, stops all calls until it is restarted.

# Keys expire by the group's time

## The problem

An owner compared deadlines with its own wall clock. A case on real processes restarted one of three servers an hour fast, and 314 of 900 ten-minute holds went to a second buyer. `status` said `ok`.
Two demands pull against each other. No one wrong clock may end a hold early, and while clocks agree, two outside checks want every key to expire within 2 ms of its time, through pauses and slow paths.

## The options

Only the last was built. The others were dropped on argument, so they have no numbers.

| option | why not |
| --- | --- |
| Send durations, and time them on each member's monotonic clock | Never early, but every delivery, join and hour on disk lengthens a hold. That misses the 2 ms after any change of owner |
| Evict a server whose clock is off | It needs the same comparison, and turns a wrong clock into a lost replica |
| Broadcast readings, and take their medians | A reading is late by its delivery, so the median is late although all clocks agree. A group of 40 would deliver 1,600 readings a round |
| **Ask, and treat each answer as an interval** | Chosen |

## What was built, and why

- **An interval.** The other clock said its answer at some time in the round trip. If this server's clock lies in that interval, the two are taken to agree exactly. So agreeing clocks behave as before, on a path of any speed.
- **Four other members, not all.** Five clocks outvote two. Asking all would be 1,560 questions a second in a group of 40, and this is 160.
- **A missing reading is infinitely wide.** The medians then say by themselves when enough is known. A request that needs the time is turned back until then, as one that did not fit in its batch already was. There is no rule for starts or view changes.
- **Views of one and two ask the roster.** A founder is alone in its first view, and with a fast clock it would have swept every hold before anyone joined.
- **A jump spoils readings.** My first guess was to advance readings by `CLOCK_MONOTONIC_RAW`, and so ride out a jump. But a wall clock that jumps forward looks just like a monotonic clock that stood still in a suspend,
  and then every reading is slow together. So a difference of over 100 ms discards them. A smaller one widens them, or a clock that is being slewed by a twelfth would never have a reading.
- **One slow answer is asked again.** A peer that was paused for 6 s gives an interval in which a clock that is 5 s fast "agrees".
- **A server that is alone ignores jumps.** The first version took a thousandth of the elapsed time off each jump, as drift. A unit test showed that to be 300 ms early after a pause of five minutes, so a jump now counts whole.

## What it costs

These are from debug builds on three cores, with a group of three and a million keys, half of them with deadlines. Each is one run.

| | before | after |
| --- | --- | --- |
| TCP segments in ten idle seconds | 85 | 76 |
| the first `GET` of an expiring key after 22 idle seconds | 0.5 ms | 3.1 ms |
| the next | 0.4 ms | 0.5 ms |

An idle member does ask once in five minutes, or a clock that drifts would show only once the sale had begun.

## How it was tried

The case now gives 0 of 900. In the independent check of the promises, `expiry` and `expires-on-time` held for 10,620 keys.

A script then stopped and restarted random sets of members, up to all, 72 times in six runs. Buyers took holds of 50 ms to 4 s and counted down. None of 93,000 holds ended early, and none of 2.4 million `DECR`s was lost or counted twice.

| runs | one clock | the latest that a hold was seen after its time |
| --- | --- | --- |
| two | right | never |
| one, with views of three or more | an hour off, either way, and changed at each restart | never |
| three, with views down to two | the same | 0.2 s, 28 s and 85 s. Those runs ended before an hour was up |

## What is left

- **Between two clocks a hold can be late by their whole difference, for good.** That includes a rolling restart of a group of three with one fast clock. The time as it was last known could break the tie, but it
  runs on this machine, so a machine that was frozen with both its clocks would have two votes. It would be sound only while the two clocks differ by what they did when a third last settled it.
- A machine that is frozen with both its clocks, and not evicted, trusts its readings for one more second. To close that, the decision's own round trip would have to carry the time.
- A new process that can ask nobody believes its clock.
- A server that is in no group compares its clock with none. No answer rests on it.

# A Redisson client with many locks loses them

Found by a model tester of the fixes. [The cure of W628](2027-01-10-two-redisson-clients-hold-one-lock.md) caused it, and 0.4.0 with one group does not have it. Open.

**How it shows.** One group, no fault, and Redisson 4.8.0 with its default settings. A client holds many locks, which lapse after 30 s. It is not told, and another client takes them.

| Round trip between members | Locks held | Lost |
| --- | --- | --- |
| 1 ms | 10,000 | 7,011 |
| 4 ms | 5,000 | 2,895, but none on 0.4.0 or with one tag |
| 10 ms | 3,000 | 2,233, but none on 0.4.0 |

**Cause.** After `CROSSSLOT` to its probe, the watchdog sends one script for each slot, and waits for each reply. Otherwise one script renews a hundred locks. Each is a write, which takes a whole round, so a pass outlasts the 20 s that a lock has left.

**To try.** Let the probe pass, and run that one renewal script in each group, as `MGET` is. Or refuse the probe only in a fleet that is managed or has several groups, and state the limit there.

**Test.** The script of this name, which is expected to fail.

# Twelve failing seeds, traced

Eight are from [the last campaign](2027-01-08-fresh-seeds-3.md), and four from fresh seeds with `--cache`. Each of the first three fixes has a scripted test that failed before it.

## A false "nothing lost": durable 48055547

Both logs of two were lost, and `force` began an epoch. Its founder crashed with a note of that epoch and no log. The other server then came back with a far older disk, and founded on the proof by two disks.
The last entry put that down to the assumption, and meant to have the simulator avoid it. But the evidence was in the answers.
A server syncs its confirmation of a founder, so a log that has not confirmed the noted epoch is either an old copy or was left out by `force`. The proof now refuses both, and the group waits for `force`. The planted bug is 252.

| option | verdict |
| --- | --- |
| Count a disk as sound in the simulator only once it has a log | No. It would hide this case, and the documents say "until it has been in a new view", as the simulator does |
| Refuse whenever one disk is damaged, since another may be old | No. Old, damaged and sound look exactly like sound, damaged and sound when the first two committed a send. So no group could restart by itself with one bad disk |
| Refuse where the answers show the age | Chosen. It costs no restart that has only one bad disk |

That was not enough, as a reviewer showed. Give the `force`, and cut the power as its founder installs the view: the old log has now confirmed the noted epoch, and proved that nothing was lost.
So a confirmation of a founder that reports a possible loss now rules out the proof, as that of a sole survivor already did. The cost is a second `force` if the first is cut short. The planted bug is 253.

Where nothing shows its age, one old disk **beside** an empty or damaged one is still outside the promises, which say so. One of either kind, alone, is within them.

## Three delays, fixed

| seed | cause | fix |
| --- | --- | --- |
| durable 48040367, 48050491: no reason for a wait | A resumed member's promise waited for a hung disk. Only chunks counted as waiting for the disk, so it reported no lag | Votes count too, and `status` names the member as lagging |
| durable 48009300: 5.0 s | An old disk searched for a cut that nobody had. Recovery waited 3 s for a leaver, whose reconnection gave the search 2 s more | A member whose log lacks freed chunks does not count towards a live majority. The seed takes 3.1 s |
| total order 49063344: over 5 s | Two survivors were 296 ms apart. Each took itself for cut off and redialled. A new connection forgot the round trip, so it was replaced after 100 ms, with the votes on it | It keeps the last round trip until its first pong. The seed takes 2.4 s |

I could not script the last one: 100 timings of the same faults all finished within 2.3 s. A unit test holds the rule.
For the second, a shorter wait after a reconnection would have passed the seed too, and would only have moved a timer.

## Three delays, left as known issues

Total order had no part in the first two.

| seed | cause | why it stays |
| --- | --- | --- |
| total order 49027029 | The first in rank was 561 ms away, which is too near to be evicted. Views came within 1.9 s, but two in a row kept sends waiting | It is beyond the stated range. In a sweep, one view change took up to 5.0 s with total order and 4.9 s without |
| total order 49053372 | A joiner took 379 ms for each event, and was excused while its donor was slow too. A donor that waits for a joiner is idle, so it cannot see that it has recovered | To end the excuse would keep joiners out of an overloaded group |
| durable cache 54504001, 54509741 | A durable founder commits nothing until a second server has its state. That was 70 KB in small parts, through a budget of some tens of KiB | The copy takes as long as it takes |

Cache seed 54501565 met the documented wait for a joiner with no disk. That now has an expected failure too.

## Two errors in the checks

- **Total order 49005721, settings in doubt.** A server answered one ballot twice, with two fleet files, having left the group in between. Only its last answer can be confirmed, and the check took both. It now takes the last, and still demands equality.
- **Cache 54400258, bounded.** A joiner whose disk fails may hold its snapshot in memory. The check allowed twice the ballast for that, and a cache's snapshot also has its keys. It now allows twice the largest snapshot written. Runs with no cache are judged as before.

# The tests that changed since 0.3.0

A model that wrote none of the changes read them, so every verdict here is model-labelled. It compared each Rust test's body and the list of scripts with acb43d2d's, and read the changes to the simulator's checks, up to a2958820.
The 388 ported scripts were not read one by one. Their evidence is in [the rig's entry](2027-01-09-one-rig.md).

## A double sale

69740a11 deleted `keeps_fences`, as code for 0.2.0. It was also false of every silent server, and `is_fenced` relied on that. Every order then counted as fenced, so `force` refused none, and a replaced fleet sold its seats again.
A script and a test of the commands both cover this, but no unit test did. `is_fenced` now says what it means, and has two.

That commit's other deletions were searched for terms with two duties. There was one more, and 681e3ab5 had put it back: `Rivals::orders` is `None` for an unreadable record too.
`Roll::fences` was also `None` for an empty roll, but `objection` refuses that earlier. A declined census now fails its round, which is the safe side.

With the cure, 92 scripts about orders, gone servers and the last release were played. 91 passed, counting two open known issues. `known-a14-a-call-runs-afresh-beside-its-repair` was rightly refused: it does erase the gone, and now says so.

## Weaker, and mended

| change | what it could hide | mend |
| --- | --- | --- |
| The simulator's time to copy | Up to 35 s were allowed while a lone founder fed nobody, and they outlived a restart of the clock | They accrue only while somebody is learning, and restart with the clock. The seven seeds that led to the allowance still pass |
| The known issue of a cut relay link, with heavier traffic | It expects a failure, which repairs from the traffic alone would have supplied | It first demands no repair without the cut |
| `old_founder.py` lost its check of the record | Its edit could miss, and the script pass untriggered | It checks what it is about to edit |
| `force-undoes-a-change-to-halt-and-sells-seats-twice`, itself unchanged | Any refusal passes it, and there is now a new kind | It passes `--erased`, which is true there |

## Weaker on purpose

| change | verdict |
| --- | --- |
| Time to copy, what is left of it | Promise 5 is unchecked for a lone durable founder's copy at budgets below 1 MiB, which no fleet file can set. A copy that never ends still fails |
| Absent is excused | Narrow: the server was passed over, started after the order, and has no vote. A false claim of no loss still fails `origin` |
| The operator repeats an unfinished `force`, also if only the founder recorded it. Two stories, a script and the model of records demand a second `force` | The price of irrevocable orders. Each demands that nobody resumes first, and then every sale. The excuse needs a record of an order on some disk |
| A second restore keeps a gap | It removes a fault that broke the promises' assumption. The one story that needed it now does it itself |
| Stories of false orders that delete the record first | The old assertions stand without the record, and new ones with it |

## As strict as before

| change | why |
| --- | --- |
| `--erased` in 13 scripts, two helpers and the outside check | It lifts only the new refusal, and they erase nothing more, so they play what they did. Other scripts still demand that a fenced order needs no such word |
| Scripts in memory | The scripts about disks were there already, or mount their own. A search of the others' stories for a window that a slow sync holds open found none but the four that keep a disk. Those scripts no longer exercise a real file system in passing |
| Sleeps that became waits, and half a second after `up()` | They are in the setup, and a wait that runs out fails the run. The waits for a `force` allow 20 s where the sleeps gave 2, but no verdict was about that |
| Refills through members | An outsider is now refused. That refusal comes last, and `deliver` asserts that it was not the reason |
| Go's time zones | Mixed zones are refused at `Join`, which one script demands |
| Damage to a log beside a ring, and `every_disk_call` | The damage must still be noticed. The latter is stricter |
| The store's tests of migration, formats moved up by one, `--max-clients 2048`, renamed stated limits | The same assertions, or more |
| 47 scripts and some unit tests of 0.2.0 | Their code is gone. `the-gone-resume-beside-outsiders-rebuilt-on-0.2.0` is one, and `the-gone-resume-beside-rebuilt-outsiders` plays its story on 0.3.0 |

Nobody had listed about a dozen unit tests that only follow a changed signature, and assert what they did. Nor that `tests/known-issues-listed.sh` now lets a row say that no test shows it.

## Planted mistakes

All 221 patches apply. That does not show that each compiles. Nineteen were run before the ring and the new waves, and each was caught.

| mistake | caught by |
| --- | --- |
| 210, an old disk founds | Seed 647, `origin` |
| 47, an epoch by the clock alone | Seed 17, `recovery` |
| 45, a founder by name | Seed 268, `epoch-keeps-stable`, which is the check that excuses the absent |
| 209, two empty disks | Seed 393, `origin` |
| 121, 208, 29, 49, 70, 133, 250, 257, 272, 275, 278, 280 and the three `orders-*` | Their stories |

At a2958820, seeds caught 47, 45, 210 and 209 again, and also 12, 28, 32 and 72. Each of those seeds passes with no mistake.

## Open: a needless halt

`--from 770 --members 2 --durable` at a2958820, one of 4,000 such seeds, stops a healthy group as two primaries. It loses nothing, and was seen only in the simulator.
An `init` passes over b. A later `force`, which b answers, inherits b among its silent, and is overtaken by a resume. The group moves onto b alone before any keeper has looked at it, so `is_defied_by` takes b for a side that the order passed over.
The likely cure is to judge that by an order's own silent servers. It changes the stored record and a rule of safety, and was not tried.

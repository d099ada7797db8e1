# A recorded order is irrevocable

**The problem.** `--durable` seed 160226002 lost stable sends in silence under a truthful operator. A `force` succeeded. Its founder's disk was rolled back, two more were recorded and not finished, and the last other keeper lost its record. The founder then held two orders against the gone server, called both failed, and resumed the old epoch with it.

**The rule.** An order holds from the moment that it is recorded. The founder's part in the record, its two syncs and the hold on its first view are deleted: about 250 lines.

| option | result |
| --- | --- |
| Keep every mark in the simulator's own account, so that it never deals this hand | The seed passes, and the product still loses the sends |
| Believe a failure only if more servers agree | That was the rule already ([W401](bugs/2027-01-09-w401-a-founders-word-alone.md)). The failure was true, and the record was still the only trace of an earlier order |
| Never believe one | Chosen. The price is [P200](bugs/2027-01-09-p200-a-failed-order.md) again: an unfinished `force` must be repeated, and the second reports a possible loss |

**The upgrade.** A stored `"part": "failed"` is an unknown field now, so the order holds. If the group ran afterwards, its keepers saw that and gave it a pass, so nothing changes. Format 7 requires the flag on the wire, so it is sent as false.

**The model** could not show the bug, since it assumed a record of every order. It now assumes one of that order or of a later one against the same servers. That holds, and the old rule fails it in nine steps (`failure-revokes`). My first try assumed only a record of the last order. That also held, but only because the model records orders that pass nobody over, which the code does not.

**The simulator's operator** gives `force` only if it can see for itself why consent is withheld. It knew only of orders against the founder, so it waited for ever in `--without-stops` 13 and `--durable` 160192344. It now also counts an order against the founder's roster that began no epoch.

## A false order is reported while a record survives

A keeper that found the passed-over servers running used to give them a pass, since the order might have failed. That was [N4](bugs/2027-01-09-n4-a-false-order.md)'s silence. It now sends them the existing word of a split, which builds of 0.3.0 understand too. It names the order's side if that is in sight, so both stop. The servers that an order chose ask the silent until each has said that it has no state in memory, so sides now meet after a false `--absent` as well.

The design said that irrevocability was enough. It is not, since three honest runs look the same to a keeper:

| honest run | what tells it apart |
| --- | --- |
| The order was not finished, and the gone resumed on the word of a member that stayed up | The view has a member that answered the order |
| The keeper missed a later `force` that brought the gone back | That order called the chosen gone, or its epoch is later by the clock |
| A peer with a stolen key made the order up | Only an order from the operator's own request counts |

I found no way round the clock. After `force --absent` in both directions the two records mirror each other. A wrong clock can only hide a false order, as before, or cause a needless halt, and that takes a keeper that missed the second order. A needless halt is also possible in the first run, if the keeper was down throughout and that member is out when it returns.

A stopped side gets no pass, so it usually needs `force`. To give one would be safe only if every member had synced the split.

**What stays an assumption.** A side that is cut off sells until it hears. Only leases could stop that, and they would rest safety on clocks. If no first-hand record survives, nothing differs from a pause.

## `CANNOT BE FENCED` refuses

`force` now stops there unless it is given `--erased`. `init` does not, since `--absent` already says that those servers have no such group. The test cannot see the gone's fleet file, and takes any server that remembers no group to be missing from it. So a `force` of a durable group onto unused spares is refused even if the gone's file lists them. The plan said the same before, and the manual demanded the erasure.

## A roster of one is not refused

The design proposed to refuse a durable cache roster of one unless the file accepts that a rolled-back disk loses sales. That would stop every lone server at its upgrade, and the cure would be a line in the file, after which the same disk loses the same sales. A witness would have to see every write, and is then a second member. So it stays an assumption.

## A `force` that the outside check called needless

`check/run` seed 179439970 at acb43d2d saw a group ask for `force` although its whole roster was up with its notes. A move was adding s12, which was cut off. Two members crashed with that name on their disks, the move was abandoned, and they restarted under a file without s12. A server that an unfinished move may have added must have a note too, and s12 had none, which is also how it would look had it been admitted and lost its disk.

I repeated that on four real servers, and got the same advice. Without the abandoned move the group recovered by itself, and so it did if the members heard of the second edit before they crashed. The first run's files are gone, so the match rests on its list of faults. The wait is right, and the manual now says so. The check knows only a bout's first and last rosters, so it can raise this alarm again.

## Two restores hid a lost record

A reshuffled `--durable --cache` seed claimed no loss after a `force`. The simulator spoils a disk once for each group. The first time it left a gap, as the assumptions demand, and the second wiped that gap, so five of six servers lacked the record unawares. [An earlier seed](2027-01-09-one-rule-for-consent.md) had shown the same. A rollback now keeps a gap.

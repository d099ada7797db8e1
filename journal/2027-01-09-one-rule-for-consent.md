# One rule for the fleet's consent

**The problem.** The records of orders had grown a rule for each bug. Some let the gone resume (W100, W104), and the others held up healthy groups (P37, P38, P105 to P107). The two lists pulled against each other: to distrust a record of 0.2.0 gives every upgraded server a gap, and one dead server kept a gap open for ever.

**The rule.** A fence, a gap and a note of a rival each say that something may have happened at one moment. Each holds against every epoch but those that are known to be later. A server knows that of an order that it records afterwards, and of an epoch that it afterwards sees a majority running in. If that epoch ran then, any earlier order had failed or is behind it.

A server now reports its doubts with their passes, and the asker judges. So what one server knows of an order holds for all its records, and the asker's own record counts like any other.

| deleted | why it could go |
| --- | --- |
| A fence is lifted for one server that says it is running | A sleeper that had just woken could say so |
| A later order replaces an earlier one, and `follows` it | The later mark is a pass. Replacing would let a failed order take a real one with it |
| `fences_of_fellows`, and the exemption of a server that remembers the order | An order holds against the whole roster, and its founder tells if it failed |
| A fellow with a log of the epoch has forgotten nothing, and nor has the asker | Neither is true of an old log. They get passes like the rest |
| A used directory with no record is whole, and 0.2.0 is a case apart | Both are gaps |

| rejected on paper | why |
| --- | --- |
| Every server with a gap looks at every group | 600 servers would all connect to all. The one that asks for the rest looks for them, between its two rounds |
| Members tell the fleet that they run | The same cost at every new epoch, and members of 0.2.0 would not |
| Tell an upgraded directory from a rebuilt one by its age | It compares clocks |
| A sighting closes the gap | The gone would pass too. The model shows it as `sight-closes-gap` |

**The model** is `spec/restarts/src/records`, and was written beside the code. Its first two counterexamples were errors in its own demand for progress. It missed that the asker counted itself in spite of a gap, because it rolled a log back only together with the record. Reading seed 120001846 of `--durable` led to that, and the model now has the fault.

**What is left.** An epoch that nobody saw cannot pass. So a server that gets its gap, or comes back with a rival's note, only while the group is down still holds it up. It hears the same as it would beside the gone, as `an-old-absence-hides-a-later-rival` shows for a note. A pass lasts for sixteen later epochs, and is renewed at each start of its keeper.

**The simulator's `epoch-justified`** skipped any member that awaited consent when an ordered epoch began. It now skips only one that an order has passed over since that member's epoch. That order need not be the newest epoch's: in `--durable` seed 131003520 the check counted two gone servers that were still fenced.

**Runs.** 12,000 fresh durable seeds and 5,000 others passed, from 121000000. Of 8,000 earlier ones, two durable seeds failed, and both did before this change too.

| seed | what happened |
| --- | --- |
| 120001850 | A recovery took just over 5 s, after two attempts to found timed out. It still fails |
| 120001846 | An old epoch resumed after a `force` that only two servers of five had recorded, and one of them was then rolled back twice. The second rollback took its gap too, so four of five lacked the record unawares. The promises exclude that, but the simulator's guard looks only at the orders that a server still has. It was left so, and later changes dealt the seed anew |

**A model tester's leads**. The first two were real: [W400](bugs/2027-01-09-w400-an-order-during-a-rollback.md) and [W401](bugs/2027-01-09-w401-a-founders-word-alone.md). The third now has a test, which needs `force`.

- A server that answers a `force` while it is rolled back to 0.2.0 records nothing, and its record looks whole once it is upgraded again. The plan counts it as unaware, so it says `CANNOT BE FENCED` if that matters.
- An order's `chosen` is empty if it inherits its whole roster as silent. Its failure then rests on the founder's word alone, which a rolled-back disk could make false.
- `the_state_of_another_identity_is_never_overwritten` is narrower than it was. If a record of the false order survives, the kept side no longer recovers by itself, and no test shows what it then needs.

No planted mistake guards the rule that a sighting takes a majority.

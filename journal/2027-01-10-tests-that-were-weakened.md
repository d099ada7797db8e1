# Tests that were weakened after a failure

A review listed fifteen. These are the rows that needed no change to the product. The rest are with their bugs: the audit's scripts, eras in `--moves`, hang-ups, a copy's second and the 30 MiB.

| What | Why it had been weakened | Now |
| --- | --- | --- |
| Soaks that look for lost data | They are long, and draw random faults | CI plays `a-crowd-on-fronts…` (44 s) and `a-large-durable-group…` (49 s), and also `an-order-of-the-last-release…`, which sells seats again. The first two passed on quiet cores, and with 30 and 50% taken |
| `large-forwarded-writes…` | It fails on a slow machine, and did so in three runs of three on three cores | It stays an expected failure. `large-forwarded-writes-are-answered-truly` has its load in CI, and demands what holds at any speed: true answers, no crash, bounded memory, and service afterwards. **Only a unit test guards that such writes finish** |
| A hang of 240 s | Six scripts were slow | 115 s, and each slow one names its own limit |
| `buyers-who-retry…`, `buyers-who-hang-up…` | The host takes CPU away | Each is also a soak with no scaling. Both passed |
| `epoch-justified` | Servers that an earlier order had fenced were counted at a later epoch | A member is excused only by the order that ended its own epoch, or by the new epoch's. To allow only the latter would bring back that false alarm. 2,000 durable seeds pass |
| `moves-gives-with-a-backlog` | It had come to name unit tests | It names the seeds of `--moves`. 75 of the first 150 catch it, and none fails without it |
| A router with neither a group nor the record | Its test went when unclaimed pieces got a home | `a_router_that_lacks_a_group_and_the_record_refuses_a_listing`. It fails if listings skip a group that the file lacks |

Two ways to fail by chance were closed before the soaks returned, though neither had been seen. The crowd's clients accept a connection that is closed with `BUSY`, after which nothing has an effect. The large group's judge skips a last line that its own kill has torn.

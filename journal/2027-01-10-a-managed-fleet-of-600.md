# A managed fleet of 600

**The question.** A managed fleet had never run at the brief's size. On six cores a model tester saw 600 servers starve: `init` failed, and healing never ended. Was that the product, or the six cores?

**The run.** `bench/managed-fleet` gives each server a network namespace, so that a dead machine is silent. It has three racks, TLS, tokens, the default eviction after 200 ms, and data in memory. Buyers at every server make about 2,600 claims a second. [Every report](results/2027-01-10-managed-fleet.txt) is kept.

**Mostly it was the six cores.** On 32, release 0.4.0 passes too. In none of eleven runs was a seat sold twice or lost, a healthy member replaced, or an operator needed.

| On a warm machine | 0.4.0, two runs | Now, four runs |
| --- | --- | --- |
| Start, until `status` is content | 18, 25 s | 18 to 27 s, and 35 in a fifth |
| 30 servers lost, until all 50 places are filled | 39, 45 s | 29, 33, 38, 48 s |
| CPU meanwhile, above the calm rate | 370, 400 core-seconds | 190, 190, 200, 270 |
| A rack dark for 40 s: failed claims | 10, 14 | 0 |
| Its p99 | 806, 856 ms | 266 to 461 ms |
| `create --tag` | 2.8, 3.2 s | 2.8 to 7.1 s |
| A power cut, until `status` is content | 10, 11 s | 12 to 15 s |
| Healthy members evicted | 0 | 0, 0, 0, 1 |

The host took from 1 to 828 CPU-seconds from a run, so the times are rough. The slowest of each row, and the eviction, are from the worst such run, but for the start. The return from a power cut is a second or two slower, which may be the new back-off.

## Evictions

Three of the eleven runs evicted healthy members. With 19 servers to a core, any burst in all of them at once can keep one from running for 200 ms.

- **The first run on each of two fresh machines evicted one member just after the groups were founded**, when every server writes its ring and logs. The next two runs on the second machine did not, and their starts used a third less CPU. The guess is that a virtual machine's first touch of memory is slow. With memory touched beforehand, none of seven starts evicted anybody. That fits the guess, and does not prove it.
- The second of those runs also evicted two members as all 600 started at once.
- One was evicted during healing, in the run from which the host took an eighth of the CPU.

Nothing was changed for these. Three of the product's last four full runs evicted nobody.

## The suspects

| Suspect | What was found | What was done |
| --- | --- | --- |
| Every server rebuilds the fleet at each edit | True. Healing makes several versions a second. At 200 servers, following them was a third of all CPU. It is spread thin: the application's plan, TOML, the record's clones, and the router's layout. | A version that only moves others' groups waits until the last one's cost is 1% of the time, and 3 s at most. Runs 1 and 2 differ by this and the next row: 440 core-seconds above the calm rate, and 220. |
| Callers of the controller do not back off | By the code, each unheard server made about 18 TLS handshakes every two seconds, 13 of them in search of a newer copy. Handshakes were most of the operator thread's time during `init`. | That search waits a random time of up to 30 ms for each server, and is dropped if a controller has answered. Calls to the directory spread over up to 4 s. Neither was measured alone, and the start gained nothing that shows. |
| `init` gives up | It took 15 to 32 s, and never failed. Its last wait was 15 s at any size. | That now has 100 ms more for each server. |
| Parked servers redial in a storm | With `--phases revive`, 30 return with everybody else. That took 17 to 24 s, where a plain power cut takes 12, and twice the CPU. Their dials were not told apart from the edits that unpark them. | Nothing. Members learn from those calls that a server which they lack may be running their group, so slowing them needs more care. |

**Not built:** following an edit in time proportional to the edit. It would cure the square, where pacing only divides it, but it needs five layers to take differences. With a machine for each server, the cost is now about 1% of a core while the fleet heals.

**A wrong guess.** The roll call at the end of `init` sometimes took 13 s, which looked like a 10 s timeout. A trace at 240 servers showed them all answering in 3 s, and the groups taking 5 s more. That is probably the router's allowance for questions, which shrinks while servers are late.

**Open.** A calm fleet uses 12 cores, and its p99 of about 200 ms includes each server's first search for each group. `revive` has 7 to 28 failed claims, which may all be at parked servers, since these buyers ignore `/readyz`. Real disks and large states were not tried.

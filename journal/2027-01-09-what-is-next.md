# What is built of 0.4.0, and what is next

Each part has its own entry, with its figures. This lists what is missing or unshown, so that nobody takes it for done.

| Part | Built | Missing or unshown |
| --- | --- | --- |
| Wrong answers | Irrevocable orders, one ranking of founders, `--erased`, clients' reads, the end of 0.2.0, `migrate` | A false side goes unnoticed if 0.3.0 recorded the order. The two releases rank founders differently during a roll, by reading. One cure of listings has no test |
| Disks | The ring, overlapping appends, paced checkpoints | Stable on a majority of disks, several batches for each connection, a bound on a log, and 200,000 seeds. A claim's median is 4.1 and 6.4 ms, against 1.6 and 2.5. The simulator does not play the ring's bytes |
| Networks | The emulator, lossy members, zones, socket options | Datagrams, the kernel's word on dead machines, starved members, `slow-links`. 1% loss took 1.2 s at p99.9 in the last run. The Rust emulator has not been compared with the C one at 40 members |
| Overload | Turns, `--max-clients` | Five times the load kept 77%, against 90%. Unpipelined TLS lost 14% before a retuning that was not timed. Marks and fronts |
| The directory | Its model and its crate, which no program uses | [The wiring](2027-01-09-the-fleet-directory.md) is a patch. Three of its checks were loosened by their author alone |
| Many groups | No work that walks every group | 1,000 restart in 5.6 s after a kill and 8.7 after a stop, on busy cores, against 5. A reload that moves that many fails requests |
| Keys | The cluster port, `DUMP` and `RESTORE` | A forwarded request can overtake one that got `MOVED`. [Pieces](2027-01-09-the-cluster-port.md#pieces) are a patch |
| Tests | One rig, marks in the tests | Most sleeps remain. `tests/security` and `tests/known-issues` keep their own test beds |

The other deployed scenarios, in single runs with all of this merged but the last cures for lossy members:

| Scenario | p50, p99 and p99.9 to stable, in ms | Against its limits |
| --- | --- | --- |
| `deployed-lossy-member` | 9.5, 283, 557 | They hold: a stall of 574 ms, and two views |
| `deployed-loss`, 16 s | 158, 746, 1,081 | Far short of 25. [Probably the spacing of waves](2027-01-09-waves-follow-zones.md) |
| `deployed-slow-disk`, 16 s | 16, 401, never | The member is evicted |
| `deployed-small-groups`, 16 s with no fault | 7.7, 15, 22 | Short of 5 and 15, and 12 cores against 8 |
| `deployed-power` | not run | That machine had no `nft` |

**No new tester has tried the cures for the testers' finds**, in orders, listings, turns, the ring and lossy members. Tests that changed after [the review](2027-01-09-the-changed-tests.md) have had no second reader:
`every-server-of-an-old-file-was-absent`, the store's test of a full ring, those of listings on the cluster port, and `a-slow-moment-leaves-its-threads-behind`, which has its four cores back because it leaves up to 43 threads when it is starved.

**One promise is wider than was planned.** A copy that is put back in place after a power cut passes for the original if it is up to about three seconds old, and not one.

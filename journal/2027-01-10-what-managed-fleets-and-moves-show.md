# What managed fleets and moves have shown

This goes through all that the two designs had to show. A bare name is a script in `tests/bugs/managed`. "Stories" and "seeds" run the real state machines with no I/O.

## A managed fleet

| To show | Shown? | By what |
| --- | --- | --- |
| A fleet rolls from 0.3.0 under load and is adopted, with no failed request | Yes | `an-upgraded-fleet-is-adopted`, which now goes on to a split and a power cut, and reads back every sale |
| With the directory dead a power cut needs no operator, and `adopt` restores an erased one | Yes | `a-power-cut-with-the-directory-dead`, `adopt-restores-an-erased-directory` |
| A thousand creations and removals under crashes | Once | `creations-under-crashes` with `ROUNDS=1000`. The tests run 100 |
| A fleet grows tenfold beside dead servers | With one dead | `a-fleet-grows-tenfold-beside-a-dead-server` |
| Every script about gone servers passes in a managed fleet | **No** | Four were played. About thirty copy files, and were never ported |
| A dead server is replaced, and a silent rack or half of the fleet is not | Yes | The story below. Half of the fleet only in the directory's stories |
| Replaced servers return during a power cut | Yes | `replaced-servers-return-in-a-power-cut` |
| The models' mistakes are caught | In part | 45 are planted in the directory's code, and stories or its own seeds caught each when it was planted. The directory and the protocol have never run together under seeds |
| The review's faults 6 to 9, 11, 12 and 15 are tests | Yes | In order: `scaled-in-servers-do-not-stop-a-restart`, `the-last-of-three-recovers`, `a-removal-waits-for-a-dead-site`, `one-setting-freezes-no-fleet`, `a-move-to-a-server-that-cannot-join-is-called-off`, two stories of adoptions, and `a-key-is-issued-ahead-and-revoked` |
| Under an on-sale it doubles, loses a machine, loses a zone for 40 s and shrinks, with a power cut after each | Yes, under a light load | `a-fleet-heals-under-an-on-sale`. The tests cut the zone for 25 s, and `CASE=long` for 40 |
| A fleet of three takes no more steps to start or recover | To start | `one-command-recovers`. A recovery is one command, but [always ends in a refill](2027-01-10-recover-resumes-nothing.md), where 0.3.0's manual allowed a bare `RESUME` |
| `status`, `apply` and `create` within 2 s at 6,000 servers | **No** | [`status` misses, and the others take about 2 s at 2,400](2027-01-10-moves-under-load.md#6000-servers) |
| A thousand groups restart within 5 s | **In part** | [4.5 s after a kill, and 7.3 s after a stop](2027-01-10-a-copy-of-one-second.md), in one run |
| Its stored state opens | Yes | `format-8-managed` in `tests/stored-formats.sh` has `fleet.record`, the directory's log, streams, and moves in both checkpoints and logs |

### Four faults of a fixed fleet

`routine-changes-leave-no-trap` plays all four in a managed one.

| Fault | In a managed fleet | In a fixed one |
| --- | --- | --- |
| Beside a catch-all, a removed group's keys get `CLUSTERDOWN` | **They still do.** `remove` now says so before it asks, and names `merge`, which hands them over. To refuse would stop the removal of a group that never started. A new group with that prefix can be merged later | Unchanged, and in the manual |
| A repeated `remove` fails | Cured | Cured |
| Retired servers must be named in a `force` | Not while the directory runs. With it down they still count, but `recover` at a terminal names them itself, and says that they are retired. To trust a copy that nobody vouches for would loosen a check of `force` to save one option | Refused, with the option to add |
| Changing every peer address stalls a rollout | Refused, with the way to do it | `check` and `reload` say so. `check --offline` has no earlier file to compare |

## Moving keys

| To show | Shown? | By what |
| --- | --- | --- |
| A hot event is split off and merged back under load, within 60 s, beside Valkey | Yes, **but p99.9 was 31 ms in one run of three** | [`bench/moving-keys`](2027-01-10-moves-under-load.md) |
| A crash or a power cut at every step keeps histories linearizable | At the source and the target | The simulator's stories put a fault at each millisecond. The directory is a stand-in there, which goes back at every step. Real directories are killed at random times by `keys-move-through-crashes` |
| No hold ends early | Only by the replica's tests | A target whose clock is ahead, and a step in its time. No real move has had wrong clocks |
| The models' mistakes are caught | **In part** | 38 are planted, and many are caught by a crate's tests and not by seeds. Six had not been run when this was written. No model has the audit |
| The review's faults 1 to 3, 5, 10, 13 and 14 are tests | Yes | The replica's and the mover's tests, `tests/cache-cluster`, and `backups/a-backup-during-moves-restores-every-seat` |
| Its fault 4, a member that reads after the gift | Not by a test of its own | The story `another_member_of_the_source_stalls_at_every_step` is the nearest |
| Six stock cluster clients follow an owner and a move | Yes | `tests/cache-libraries.sh`, for a whole piece with no cut |
| Spring Session, Redisson and `redis-benchmark --cluster` | Yes | The same, and `tests/cache-cluster.sh` |
| One large hash moves under load, and the pause is within three writes and 2 ms | **No** | Sorting a hash of a million fields stalls its source for 150 ms. `bench/move-pause` has had no quiet run |
| Subscribers miss nothing | They are disconnected, as the review allows | `keys-move-while-they-sell` |

Every tester of recoveries and moves has sold a seat twice, [most lately](2027-01-10-recovery-after-a-move.md) in three ways. Expect more where an adoption, a loss and a move meet.

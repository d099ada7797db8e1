# A last review of changed tests

A fault test may be replaced only by one as strict, and every test of lost data stays in CI. This review reads every change to a test, rig, lane or simulator check from d9f1d3ce to 64d90d75, and all 48 soaks. The verdicts are model-labelled, by a model that wrote none of the changes.

Scripts ran on the programs of 26571e2c, on two cores of a crowded machine. Rust tests were read, and not run.

## Weaker without reason, and mended

| Test | What was lost | Mend |
| --- | --- | --- |
| `survivors-pin-the-allocators-pages` | It had become a soak. But it reads back every key after real servers have compacted their memory, so it tests for lost data | Back in CI. It passed in 28 s |
| `a-waiting-consumer-sleeps-through-a-rewind` | It became a soak as an expected failure, and stayed one after its cure. It guards an entry that was never delivered. It also took any reply for that entry, even an error | Back in CI, and it demands the entry. It passes, and fails on d0918d9b with 1 consumer of 400 |
| `buyers-who-retry…` | One normal second in all would pass a group that recovers and then relapses | If the servers have over 90% of their core at the end, service must be normal then, as before |
| `large-forwarded-writes…` | It became a soak while it failed on a busy host, for a weakness of the product that no page listed. Here 35 of its 40 writes got `INDOUBT`, and 5 `CLUSTERDOWN` | [The known issues](../docs/known-issues.md) list it. The script is unchanged, and **the weakness is not cured** |

## Weaker by a decision

| Test | What it no longer sees |
| --- | --- |
| The other 45 soaks | Eleven are expected failures. The rest judge a wait, a refusal, an eviction or a size, and none a lost write or a wrong value. CI does not see those regressions |
| `buyers-who-retry…`, `buyers-who-hang-up…` | Their rates are scaled by the CPU that the host leaves, so they are the same only on a quiet host. After a flood, the load is at most half of what the flood answered. That half of the flood's answers must be in time is new, and stricter |
| `one-command-on-a-large-sorted-set…` | It counts the owner's CPU, so it would miss a thread that is blocked. Its bug was one of computing. It measured 59 and 125 ms. Nobody has put the bug back under this judge |
| The rig's hang, from 115 s to 240 or 300 | A script that is merely slow. The waits inside the scripts are unchanged |
| `refill_and_resume` | A refusal for "yet to be told", for up to 20 s, which is now right after an adoption |
| The comparison with Redis | `MEMORY USAGE` need only be positive where Redis's is, and two private commands are left out. All three are new |
| The outside check's order and late writes | In the new managed fleets they are judged for each key or channel, since keys change groups. The older fleets are judged as before |

## As strict, or stricter

| Test | Why |
| --- | --- |
| `surge.rs` | Both old deadlines stand. Lossy seeds meet them again while datagrams are lost, though 260 ms more makes that a loose bound |
| The two scripts on waiters that hang up | They now see that the `BLPOP` was read, which their sleeps had assumed. The promise excepts a command that is already on its way. One lost job still fails them. Both passed, and were not replayed without their cure |
| `clients-that-reconnect…` | Eight times the CPU that the handshakes need is about the old 40 s, and the server now has one core. It used 9.4 s for a need of 8.2. It misses the removal of the order or the throttle, which unit tests guard |
| `a-view-change-in-one-group…` | The backlog has the same bytes, and the verdict is the same |
| `python-endless-doubts-starve-a-sale` | It stands in for a soak. It passed, and with the bug put back all three replicas gave `InDoubt` |
| `a-rush-of-clients…`, `news_that_is_too_large…`, two tests of `operate`, `an-early-resume…` | Each now waits for a state or repeats a refused step, and its verdict is unchanged |
| `slowlog-misses-slow-listings` | 100 ms in place of 400, but with the bug there is no entry at all |
| `ring.rs`, `a-stale-file-changes-nothing`, `handover.rs`, the counts in `datagrams/tests.rs`, three planted mistakes | They follow a new size, wording or type, and assert as much |
| `an-upgraded-fleet-is-adopted`, `stored-formats.sh`, the stories of two hubs and of a watched key, the directory's model, the engine's replication, `--moves` | Each checks more, or has its old strength back |
| Lanes | Those of real servers have more cores for each test. A simulation that fails beside the builds still fails the run |

## Tests that are new since d0918d9b

None asserts nothing. Three asserted too little, and are mended. Each still fails without its cure. The programs at hand lacked those cures, so the passing side was checked only against the source.

- `import-takes-half-an-append-only-file` and `import-trusts-a-replica-that-is-cut-off` took any failure of `import` for the right refusal. They now demand its reason.
- `import-is-shed-under-a-deadline` trusted the exit status. It now counts the keys too.

`recover-revives-a-merged-group` must run `recover` before a server is given the record, and passes if it loses that race.

## What a slow or noisy machine can fail

| Test | In CI | Why |
| --- | --- | --- |
| `buyers-who-retry…` | no | **It failed its one run here**, for keeping 37% with 90% of the core. It had recovered after 1.0 s, with 92% in time. It wants four cores and had two. Probably the buyers were starved, which its scaling does not see |
| `large-forwarded-writes…` | no | Above |
| `news_that_is_too_large…` | yes | Its write of 10 MB must fit in 80 ms at least once, and `INDOUBT` is not repeated |
| `import-is-shed-under-a-deadline` | yes | One of three imports must get through a deadline of 200 ms. Not seen to fail with its cure |
| `a-move-that-keeps-dead-servers…`, `routine-changes-leave-no-trap` | yes | Several view changes must fit in fixed waits of 30 or 40 s. Not seen to fail |

## Later changes

These are the changes to tests from 64d90d75 to 18cfee8f, without those of the review above. The verdicts are model-labelled, by a model that wrote none of the changes. Everything was read, and nothing was run.

| Test | Verdict | Why |
| --- | --- | --- |
| `a_group_that_crashes_whole…` | **Weaker without reason** | 30 MiB was wrong, since one run took 31.4 and the manual allows 75. But 45 is room for the whole log, so it passes a log that is never freed. The new comparison with the files tests only the report. To wait for a checkpoint after the overwrites, and keep 30, would be as strict |
| `large-forwarded-writes…` | **Weaker without reason** | As an expected failure it fails no run, even on a quiet machine, so only a unit test guards P30's cure. Starvation is not shown to be the whole cause: on the same cores 30 of 40 writes failed, and with 0.3.0 only 5 of 160. It should be an ordinary soak again |
| `a-half-closed-worker…` | Weaker by a decision | It demanded both replies. The manual now says that such a client may get none, so it demands that no job is taken in silence. The `SET` behind the pop is no longer judged |
| `the-remedy-for-lost-keys…` | Weaker by a decision | `status` prints no steps, so it follows the known issue's, and each must succeed. It would miss unsafe steps that were printed again |
| `import-trusts-a-replica-that-is-cut-off` | Weaker by a decision | Every replica is refused, so its control no longer demands an import |
| `an-audit-overlooks-a-stopped-group` | As strict | It accepts one named refusal, and then demands a recovery. Without that refusal it plays as before |
| `an-audit-gives-seats-to-a-group-that-carries-on` | Stricter | It also fails if seats are served nowhere while `status` succeeds |
| `a-second-audit…`, the rig's `directory()`, two tests of blocking, `build-next` | As strict | Only their staging changed |
| The testers' other nine scripts, a story of zones, two soaks | As strict | They are unchanged, or new. The soaks look for lost data, and CI does not play them |

Reading the product gave these leads. None has been shown on running servers.

- **`force` can take a group that carries on for one that halts.** A group counts as halting if its first settings or its present ones say so. That is the safe side for the audit, but not for `check_strays`. A group that was changed to `carry_on` is forced beside a running one that the record lacks, and both may serve the same keys.
- **The audit can still give away a reused prefix.** It looks for reuse only if the old holder is unsure. If that is sure, carries on and has dropped the keys, an heir gets them beside their new group. If it is a group that halts, they are wrongly reported lost. Nor is a new group protected while it is halted.
- **`force` lends the record only after its order**, and ignores a failure to lend it. So an empty owner could still take `RESUME` in between.
- **A look at a socket can go stale.** `Presence::Seen` is cleared only when a pop gets as far as being sent. If its key is then refused or must be looked up, that pop or the next goes out with no new look.
- **The steps for lost keys can delete a healthy group.** They say to `remove` any group that the record lacks, with no copy first. In the script's `silent` case, that group has the only live copy of its seats.

Afterwards, the test of a group that crashes whole was made to demand that its first segment is freed. Its bound stays at 45 MiB, since no further checkpoint is due after the overwrites. A forced group is now judged by its present settings, and a look at a socket lasts for one command. The soak of large forwarded writes stays an expected failure, since it does fail.

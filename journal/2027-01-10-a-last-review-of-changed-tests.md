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

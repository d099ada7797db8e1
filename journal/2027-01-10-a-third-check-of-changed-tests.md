# A third check of changed tests

A model reviewer who wrote none of the code read each existing test, model and promise that changed from 4ce23894 to 738fc247. Rust tests and models were read, and not run.

## Unmarked, although the symptom remains

| What | Finding | Now |
| --- | --- | --- |
| A throttled server | Every write still gets `INDOUBT`, after 10 s instead of 1.6. The script counts only those before 9 s, and the promise gained a sentence. That meets the cache's own rule for `INDOUBT`, but answers no write. | Its row is back. `a-server-that-stays-throttled-confirms-no-write` showed 3 of 3 in doubt. |
| A member that missed `durable` | The promise was softened: no log yet counts as an empty disk. The first `apply` fails, but a repeat exits with 0, and one lost disk then needs `force`. The script wakes the member before it repeats. | A row, and `a-repeated-apply-calls-a-group-durable-too-soon`. `create` and `split` have no script. |
| Redisson's cluster subscribers | The script moved to the client port, and neither cluster case was in `# cases:`. So nothing played the cure on real programs, or the limit. | `CASE=plain` is played. It showed before the cure, and in none of three runs after. `redisson-drops-a-sharded-topic-whose-slot-moves` is a stated limit, and a soak. |
| A pop that is put back | It is still lost if an owner runs 0.4.0, or is replaced before its first round. The manual says so, but the row had gone. | A row, from the author's account. It was not staged. |
| `placing_seeds.rs` | Four seeds in 1,000 fail, before and after, and only the journal said so. | A row. It still wants a test that is expected to fail. |

Each new script passes with `CONTROL=1`.

## Looser, with a stated reason

- `placing_seeds.rs` lets a group move beside one that has had `replace_after_s`. That is the cure, and the manual says it, but nothing bounds how many moves overlap.
- `shares.rs` lets four joiners send beside stuck applications, where it let one. It asserts the exact bytes.
- `groups.rs`, `operate/managed.rs` and the model let `force` start a group that was never seen to start. It still never starts by itself.
- `channels.rs` passes if the snapshot is withdrawn first. `channel_snapshots.rs` has the other order.
- The manual now lets a stalled member hold requests up for 0.35 s if clocks differ, and until its eviction if they differ by a second. It lets messages wait for 0.5 s, and allows 160 MiB more for news. Jedis and Lettuce need more settings.

## As strict

The other changed tests are, or are stricter. These rewritten scripts still show their bugs on the programs from before the cures: `a-pop-is-not-put-back…`, `a-pause-under-an-old-owner…`, `a-directory-of-the-last-release…`, `old-servers-vouch…`, `another-groups-outage-gives…` and `redisson-loses-many-locks…`. So does `a-member-that-missed-durable…`. Only their default cases were played. `remove-destroys-keys…` has a new setup, and was played only after its cure.

## CI

Three scripts left `soaks.txt`, and no existing one entered it. With Redis 7.0, the scripts for the exported stream and the imported hash are always skipped. All four cases pass with 8.8.0. The engine's unit tests have both formats, but nothing that runs with 7.0 checks that `export` picks another packing. `tests/bugs.sh` does not ask for `btrfs-progs`, so the btrfs script is skipped too, and only its rule's unit test runs.

The two sentences that had been added to the promises, for a throttled server and for a member with no log, were taken out again. Both bugs are known issues.

# Tests that failed by chance

**The problem.** CI refused two of four submissions, and a failed script is no longer played again. CI's logs were not seen, so each suspect was run under `tests/lib/busy-host`, on three cores, beside compilers. A model did this work.

## The suspects

| Test | Cause | Now |
| --- | --- | --- |
| `news_that_is_too_large…` | A server that pauses four times during one write answers `INDOUBT`. Read in the code, and not reproduced | It sends the write again, and allows one more gap for each doubt |
| `roll.sh/1` | Its buyers took a wait of 1 s for a failure. With 35% of the cores taken twice over, the roll from 0.3.0 passed, but its slowest claim took 1.07 s in all | A request fails on any error, or at the promised 5 s. `roll-promptly.sh` keeps 1 s as a soak |
| `import-is-shed-under-a-deadline` | None: `import` turns the deadline off. Its three runs were a replay | One run. It passed with 40% taken |
| `a-move-that-keeps-dead-servers…` | It looked once more after its wait had succeeded, and a later move could spoil that. It also passed if the dead were replaced before its command. Not seen to fail | The wait is the verdict, and a late command is a miss |
| `routine-changes-leave-no-trap` | None found. It took 30 s with 40% taken, and each of its waits is for a state | Unchanged |
| `the_copies_of_a_command…` | It copies 720 MB, which takes 5 s of CPU, and a command is held for 10 s. Starved, it took 10 to 15 s, and 93 of 120 got `BUSY`. Copies that start late then get `CLUSTERDOWN` | That is allowed once 10 s have passed. The bound on memory is unchanged |
| `an_idle_server_holds…` | A server whose peer is 50 ms late calls other groups' servers for a relay, and those connections last 5 s or more. One stall in the test's 2.5 s failed it | It waits for 5 s on end with no spare connection |
| `dead-peers-replies-are-kept` | A sleep of 5 s, for the joiners' history to go | It waits until `status` shows that it has |
| `layout::a_new_group_starts…`, `layout::a_silent_group…` | Not chance. They wait for states, and passed in under a second on starved cores | Unchanged |
| `buyers-who-retry…` | It judges speed | It stays a soak |
| `recover-revives-a-merged-group` | It passed if it lost its race | That is a miss |

## The older scripts

Every `need` in those that CI plays was read. Eleven scripts now call a missed window a `hit`, and eight wait for a state at which they had looked once.

The 238 that use least CPU then ran once with 35% of the cores taken. Three failed.

| Script | Cause | Now |
| --- | --- | --- |
| `flushed-script-comes-back` | Keys return to their first owner only after 5 s with no gap of 60 ms, which took 26 s | It pauses the successor, so that they are taken back |
| `a-full-disk-cannot-rename…` | The runner had begun to set an empty `CASE`, which hid the defaults of three scripts | They take that for the default |
| `a-flush-fetches-its-cut…` | An open bug that needs a view to take 5 s | It is marked as showing by chance, like the other open bugs that rest on a time, an eviction or a size |

**Wrong guess.** That `hit` would be the common need. No script missed its window in that run.

**What is left.** The older scripts that use most CPU, and those of replicas and stock clients, were read but not run on a busy host. A large request can pass its 80 ms there, which once stopped `each-group-keeps…`. A script that counts evictions still fails if the host holds a core for 200 ms.

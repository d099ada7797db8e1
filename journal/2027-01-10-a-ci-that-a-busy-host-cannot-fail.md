# Making CI depend less on its host

**The problem.** Of the last six whole runs of CI, five failed, each in one to five lanes and nearly always in different ones. The host takes about a fifth of the CPU that we use, in bursts. Mending each test that had failed had not lowered the rate, since the next run found another.

**The method.** `tests/lib/busy-host` takes a share of each core away with real-time bursts of 15 ms on average, and 150 at most. The lanes of real processes ran once each under it, at 25 to 35%, beside compilers. That is harsher than CI.

| ran | failed | cause | change |
| --- | --- | --- | --- |
| the cache's 267 tests | `an_idle_server_holds_no_more_connections…` | Not traced. Probably 24 starved servers kept asking for relays | Its lane has twice the cores for each test. It has never failed in CI |
| `operate`'s 138 | `a_server_that_restarts_with_a_file_that_has_dropped_it…` | It read `status` before two clients had joined | It waits for them |
| `sockets` and `sidecar`, 202 | none | | |
| the 91 scripts that are timed or new | `a-front-tells-late-of-a-waiter…`, 4 jobs of 400 | It took 20 ms of sleep to mean that the server had read a `BLPOP` | It sees that first. Then 0 of 400 |
| | `python-steady-permission-errors…` | Below | |
| the other scripts' lanes | `sidecar-examples.sh` | **The Python example.** It sent no `Content-Length`, so an answer that a kill cut short looked whole and empty | It sends one |
| | `large-packets.sh` | A stalled relay is doubted, and the direct path tried for 0.1 s, as designed | Four cores in place of two |

Three more had failed in CI itself.

- **`roll.sh/1`** rolled to a build with no optimisation at all, whose median wait was 108 ms even when it passed. That build is now optimised like the tests', beside the other builds.
- **`news_that_is_too_large…`** made a write of 9 MB, which a slow machine may refuse for its time. It now repeats that, as its neighbours already did.
- **`the_copies_of_a_command…`** got `CLUSTERDOWN` after 10 s, in a lane that ran twelve tests on six cores. Only the cores have changed. It passed under `busy-host`.

The next whole run found one more, on a calm host. `a_group_that_crashes_whole…` demanded under 30 MiB of files for a state of 5, and got 31.4. Twelve more samples had 23.7 to 30.2, so it failed about one run in ten. The checkpoint that it waits for can be an earlier one, and the manual allows 75. Its bound is now the 45 that the whole log and its reserve can take, and it also demands that `status` agree with the files. One pass under `busy-host` cannot find a fault that rare.

## Three rules

- **Soaks leave CI.** Eight of the ten scripts that had lately failed on a busy machine guard a wait, an eviction or a size. The 48 such scripts that take over 15 s, with the long ones that are expected to fail, now need `./test --all`. They include `buyers-who-retry…`, which failed the last CI, and which was mended too. The cost is that CI no longer sees those regressions.
- **Simulations run beside the builds.** They took 4,800 s of CPU while real servers ran, and the builds end on a few cores.
- **A hang is four minutes.** Six scripts had taken 75 to 108 s of their 115.

**Not chosen.** To play a failed test again, even only when the host's count of stolen time is high. That hides real faults, and the example's was one.

## The Python replica under steady doubts

The script sends 100 calls a second to each replica, each on a thread, and nine in ten are refused with `PermissionError`. Even when it passes, each replica's interpreter is saturated, with 235 threads, and a slower machine falls behind for good.

I guessed at a herd: every waiting call wakes at each batch, and takes the minimum of all doubts. [A line in which only the first call watches](patches/python-calls-wait-in-line.patch) took the slowest call from 1.7 s to 1.3 in single runs, and twice the rate still collapsed. The profile was then flat, so it was not kept.

That script is now a soak. `python-endless-doubts-starve-a-sale` guards its bug in CI with buyers who hardly wait, so no queue can build. With the bug put back it failed three runs of three, and without it passed three of three at 35%.

## Tests that were restored

Of [the review's list](2027-01-10-a-review-of-changed-tests.md): the story of two hubs runs with the rule for dead machines on, the `--moves` workload has its old chances of a move and a cancel, and the engine's run of replication is a third longer.

# CI in lanes, and a release build that stays as it is

**The problem.** CI took 28 minutes on 32 cores, and a release build was reported to take 25 minutes of CPU.

**Where the time went.** Everything ran in turn, and most of it waits on real timeouts. These are single runs of 9cd1684's tests, on
six cores of a machine whose other cores were busy.

| | cores | seconds | seconds of CPU |
| --- | --- | --- | --- |
| the release build | 6 | 196 | 1,005 |
| building the tests, beside another build | 6 | 318 | 1,148 |
| `check.sh`, whole | 2 | 481 | 717 |
| the server's `operate` tests | 4 | 270 | 256 |
| the cache's tests | 4 | 236 | 240 |
| `cache-onsale.sh` | 2 | 146 | 85 |
| `known-issues.sh`, `spec.sh`, `fuzz.sh` | 4 | 132, 111, 101 | 257, 433, 358 |
| `seats-example.sh` | 2 | 107 | 197 |
| the other 22 Rust test binaries, in all | 4 | 323 | 524 |
| the other seven scripts, in all | 2 | 204 | 167 |

**Chosen: lanes.** Each test binary, script and lint runs on cores of its own, the longest first. No test's limits, load or timing changed.

- `check.sh` ran four batches in turn so as to fit two cores. Each batch is now a lane, with a seed of its own, and the longest takes 221 s where the whole took 481.
- `seats-example.sh` built its example with `-p viewsync`, which selects other features than the workspace's and so rebuilt the library. With `--workspace` it takes 2 s, from 107.
- The fuzz targets and the lints build in folders of their own, since cargo's lock held other lanes up: the doc tests took 55 s for 4 s of CPU.

`cargo nextest` was not tried. It would be one more tool to install, and would not keep the scripts and the Rust tests off each other's cores.

## The release build

| | seconds of CPU | cores that a small fleet uses |
| --- | --- | --- |
| **thin LTO, one codegen unit (kept)** | 1,005 | 1.38, 1.41 |
| `lto = "off"`, one unit | 753 | 1.48 |
| as kept, with no line tables for dependencies, and `opt-level = "s"` for `viewsync-ops` and about a dozen cold libraries (clap, hyper, toml, X.509) | 1,006 | not run |

The fleet was 30 servers in nine groups at 1,500 messages a second, on two cores for 4 s, under `bench/compare`. Three runs are thin evidence, but
they suggest that dropping LTO costs about 6% of the product's CPU, to save a quarter of the build. Neither change was kept. More codegen units were not tried again, since
[one unit was measured to save CPU](fleet-cpu.md).

**Wrong guesses.**

- I expected LTO to be most of the build, and cold code to be cheap to skip. It is a quarter, and the second saved nothing.
- The first comparison put 120 servers on six cores. They were saturated with either build (5.7 to 5.8 cores with LTO, and 5.2 to 5.7 without), and p50 ranged from 2.5 to 21 ms,
  so it settled nothing. If anything it favoured no LTO, so a measurement on a quiet machine is worth making.
- The plan was one profile without LTO for tests and scripts. But the two builds run side by side, and the scripts then test the programs that users get.

`default-members` stays unset. The documents expect the lab and the on-sale from a plain `cargo build --release`, and leaving out only the simulator would drop it from a plain `cargo test` too.

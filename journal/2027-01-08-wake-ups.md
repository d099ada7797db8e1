# What a wake-up costs in the driver, and what the compiler can save

**The problem.** A wake-up costs the product 90 to 160 µs, and bare code 50. In a profile of 20 members, no function of ours has more than 1%, so there is no hot spot to remove.

**Method.** The variants ran side by side in the lab, on four cores of a busy machine, three times for 3 s. Cells are cores.

## One timer

The driver used tokio's timer for deadlines, and a timerfd for naps. It now uses the timerfd for both, and moves it whenever the deadline moves.

| | 30 idle members | 9 members, 250 msg/s | 12 members, 2,000 msg/s |
| --- | --- | --- | --- |
| tokio's timer | 0.093, 0.089, 0.094 | 0.364, 0.406, 0.354 | 0.879, 0.831, 0.844 |
| **a timerfd, always moved** | 0.081, 0.076, 0.080 | 0.339, 0.363, 0.314 | 0.869, 0.879, 0.880 |
| … not put off if it is due within 20 ms | 0.090, 0.078, 0.082 | 0.356, 0.378, 0.360 | 0.902, 0.869, 0.908 |
| … rounded up to a millisecond | 0.103, 0.069, 0.069 | 0.328, 0.367, 0.334 | 0.864, 0.884, 0.887 |

So it saves 14% when idle and 10% in a light group. A busier group took 3% more, with a median 7% lower. On 32 cores, 40 members at 80,000 msg/s took 10.9, 12.4 and 10.9 cores
in place of 10.2, 10.8 and 10.3, and at 400,000 nothing changed. The likely cause is that the data path's short timeouts now fire on time, which was not checked.
I had expected the extra system calls to be the cost, but avoiding them made it worse.

## Build settings

| | 9 members, 250 msg/s | 3 members, 5,000 msg/s | 12 members, 2,000 msg/s |
| --- | --- | --- | --- |
| **thin LTO, one codegen unit** | 0.193, 0.230, 0.259 | 0.768, 0.786, 0.741 | 1.088, 1.098, 1.095 |
| fat LTO | 0.190, 0.227, 0.254 | 0.756, 0.778, 0.743 | 1.081, 1.083, 1.095 |
| thin LTO, guided by a profile | 0.162, 0.191, 0.215 | 0.664, 0.690, 0.652 | 0.992, 0.998, 0.983 |

Fat LTO saves 1%, which is not worth its builds. **A profile saves 9 to 17%**, and 11 to 20% of the median latency. The first column's scenario was one of the three that it was trained on.
It is not the default, because a checked-in profile fits only one compiler and one state of the source, and the toolchain is not pinned. It suits a release job:

1. Build with `RUSTFLAGS=-Cprofile-generate=DIR` and an explicit `--target`, and run some scenarios.
2. Merge `DIR` with an `llvm-profdata` of rustc's own LLVM version, and build with `-Cprofile-use=FILE`.

The lab kills its servers, so they write no profile unless they call `__llvm_profile_write_file` as they finish. My first try missed that, trained only the supervisor, and cost 3% more than no profile.

## The library and the sidecar, by size

`cargo bench -p viewsync` without TLS, and `redis-benchmark` against `viewsync dev` with a client that acknowledges at each of three servers. Two runs each on four cores. The rest of the machine was busier in the second.

| | library, msg/s | sidecar, sends/s |
| --- | --- | --- |
| 3 members, one small message at a time | 76, 81 µs each | 327, 279 µs each |
| 3 members, small messages, many in flight | 12.5, 4.7 million | 156,000, 213,000 |
| 3 members, 10,000 bytes | 499,000, 128,000 | 41,000, 28,000 |
| 3 members, 250,000 bytes | 12,400, 5,600 | 2,500, 1,300 |
| 40 members, small messages, many in flight | 445,000, 265,000 | not run |
| 40 members, 250,000 bytes | 481, 170 | not run |

In the library every member sends, and in the sidecar one. The library moves 1.7 to 10 GB/s between servers at every size once enough is in flight.
The worst gap is the sidecar's small sends, at 6.4 µs of CPU each. Much of that is in `viewsync-resp`: a write for every 19 commands, and a semaphore, a channel and a boxed future for each. That was left to the rewrite of its connection loop.

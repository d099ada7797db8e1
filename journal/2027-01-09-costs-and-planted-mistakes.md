# What the cures cost, and which planted mistakes are still caught

This is only a record: nothing was tuned. "Before" is 106a1f9c (0.2.0). Each figure is the median of three runs, with
their range. The two builds ran in turn, with no warm-up.

## A fleet's start

`bench/fleet-start target/release kill`: 600 servers, on a virtual machine of 32 cores that ran nothing else. "After" is
eb9b3e90. Both are release builds with `CARGO_PROFILE_RELEASE_LTO=off` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`.

| seconds | before | after |
| --- | --- | --- |
| first start, until every group sells | 4.31 (2.45 to 6.22) | 6.45 (4.57 to 7.51) |
| first start, until every server is ready | 4.48 (3.49 to 6.38) | 6.62 (4.78 to 7.74) |
| after a kill of all, until every group sells | 1.71 (1.54 to 2.09) | 5.74 (4.29 to 6.07) |
| after a kill of all, until every server is ready | 3.43 (3.41 to 3.45) | 6.04 (4.58 to 6.53) |
| CPU time of the whole run | 232 (186 to 283) | 397 (327 to 443) |

**After a kill of the whole fleet, it takes about three times as long until every group sells.** The cause was not
sought. The first starts' ranges overlap. The host was busy in three runs: the cores waited for 36 s in all in one run
before, and for 47 s and 98 s in two after. In the quiet pair, the times to sell after a kill were 2.09 s and 4.29 s.

That run was also meant to time claims and `hot-silent`, and did neither. The machine had no `nft`, and the part for claims
timed out with no output, probably for want of `redis-cli`. **`hot-silent` was not compared.**

## Claims through a durable group

These were timed instead on eight cores of a shared machine, whose load average fell from 27 to 10 meanwhile, so they
are rough. Both sides are programs that had been built earlier. "After" was built at 07:32 UTC, and its commit was not
recorded. That is after a08e1a3f and 02d01229, which make deadlines and scripts wait for clocks, and before 7c92e15f.

The group is that of `tests/lib/cache.sh`: three servers on loopback, with their data in a temporary folder. The load is
`redis-benchmark -r 1000000000` at the owner, with 1,500, 40,000 and 200,000 requests for the three loads, so each row
lasts for only a second or two.

- plain: `SET k__rand_int__ ann NX`
- deadline: the same with `EX 600`
- script: `EVAL "return redis.call('SET', KEYS[1], ARGV[1], 'NX')" 1 k__rand_int__ ann`

| claim | connections × pipeline | thousands a second, before | after | p50 in ms, before | after | p99 in ms, before | after |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 1 × 1 | 1.38 (1.34 to 1.48) | 1.23 (1.19 to 1.27) | 0.69 (0.66 to 0.72) | 0.80 (0.78 to 0.81) | 1.01 (0.94 to 1.21) | 1.07 (1.01 to 1.09) |
| plain | 50 × 1 | 28.4 (27.1 to 30.4) | 25.1 (25.0 to 25.3) | 1.66 (1.56 to 1.73) | 1.90 (1.90 to 1.93) | 2.65 (2.12 to 2.73) | 2.38 (2.33 to 2.62) |
| plain | 8 × 64 | 232 (222 to 263) | 216 (208 to 216) | 2.10 (1.87 to 2.14) | 2.31 (2.28 to 2.36) | 3.52 (2.90 to 3.91) | 3.41 (3.21 to 4.06) |
| deadline | 1 × 1 | 1.32 (1.27 to 1.46) | 0.99 (0.97 to 1.14) | 0.72 (0.66 to 0.74) | 0.93 (0.85 to 0.99) | 1.14 (0.86 to 1.23) | 1.22 (1.06 to 3.32) |
| deadline | 50 × 1 | 28.0 (27.9 to 30.0) | 22.8 (21.3 to 23.1) | 1.69 (1.59 to 1.70) | 2.07 (2.06 to 2.10) | 2.34 (1.99 to 2.42) | 3.30 (3.11 to 4.62) |
| deadline | 8 × 64 | 213 (188 to 230) | 175 (170 to 180) | 2.25 (2.13 to 2.60) | 2.77 (2.65 to 2.90) | 4.32 (3.83 to 4.61) | 4.72 (4.46 to 5.14) |
| script | 1 × 1 | 1.40 (1.32 to 1.43) | 1.03 (0.96 to 1.10) | 0.69 (0.68 to 0.73) | 0.95 (0.90 to 1.02) | 0.94 (0.94 to 1.01) | 1.21 (1.15 to 1.25) |
| script | 50 × 1 | 26.3 (24.9 to 28.8) | 24.1 (23.9 to 24.7) | 1.80 (1.64 to 1.90) | 1.97 (1.95 to 2.00) | 2.50 (2.12 to 2.66) | 2.72 (2.47 to 2.91) |
| script | 8 × 64 | 95 (94 to 101) | 92 (74 to 93) | 5.09 (5.00 to 5.34) | 5.47 (5.42 to 5.95) | 6.15 (5.48 to 10.69) | 6.64 (6.42 to 11.99) |

Plain claims lost 7 to 12% of their rate, claims with a deadline 18 to 25%, and scripts 3 to 26%. A lone plain claim takes
0.1 ms longer, and a lone claim that waits for clocks 0.2 to 0.3 ms longer. Loopback hides what a real network adds to that wait.

## Planted mistakes

`crates/viewsync-sim/mistakes/run --first` ran all 187: the cache's 16 at 804faf34, and the rest at eb9b3e90.
**184 were caught as they stood.** The other three:

- **`50-one-note-is-enough` is missed.** Its story passes with the mistake, as do all 37 whose names have "sleeper", "note",
  "wiped", "empty" or "replaced". Seeds were given 70 s, build included, and reached no verdict. Either another rule now
  covers the story's case and this one needs a new story, or this one is redundant. Which is not known.
- **`48-epoch-without-the-clock` was missed** by `a_retired_servers_note_of_a_forgotten_epoch_is_simply_older`. Without the
  clock, the forgotten epoch and the next both have round 2, and their nonces happen to order them as that story wants.
  The patch now names `a_note_from_a_wrong_clock_costs_a_wait_and_not_the_only_state`, which wants the other order and
  catches it. No test changed. Forcing three epochs in the forgotten life did not make the first story catch it.
- **`cache-read-without-follower`** was first "caught" by seed 3232, which fails without it too. Run on from there, it is caught by
  seed 4180 (`cache-reads-the-latest`), which passes without it.

A catch counts only if the same run passes without the mistake. So the catching seeds were replayed on a clean build of
their commit, and the named stories at 804faf34. All pass but these:

- **`viewsync-sim --cache --from 3232` fails at 804faf34**, with `restarts: after 120 s, c is not a primary member`. The
  cause was not sought. The cache's seeds 0 to 999 pass.
- The cache's seed 6 fails at eb9b3e90, which is why the cache's mistakes were run again at 804faf34.

Mistakes 25, 45 to 49, 57, 158 and 252, and `tests/upgrade/next-format.patch`, fail `git apply --check`. Their runners use
`patch`, which applies them all, so their hunks were left alone.

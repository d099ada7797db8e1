# A plan for lateness

Two bugs are open. On slow machines the main job evicts healthy members (H601). On narrow links one crash fills the uplinks for good (H602). Two more concern lossy members (P601, P602). This is the plan for all four, and no product code has changed yet.

Each claim is marked **[M]** if it was measured on real processes, in earlier entries or by a model tester, **[S]** if it was simulated for this entry, and **[R]** if it was only read or reckoned.
Paths are under `crates/viewsync-proto/src`, and lines are those of 73ef9f96. The trials used [a patch of switches](patches/lateness-knobs.patch), which is no finished code. Times are in ms.

## Start here

```sh
git apply journal/patches/lateness-knobs.patch     # switches, and the trials. Never commit it
cargo build --release -p viewsync-sim --example lateness
K=      target/release/examples/lateness narrow    # H602: 100% full for good. About 4 s of CPU
K=ZpQOD target/release/examples/lateness narrow    # back to 28% full
K=      target/release/examples/lateness uneven pace=125 s=4    # H601: evictions. About 30 s
cargo test -p viewsync-sim --test stories uplinks  # H602 as an expected failure. It needs no patch
```

`STORY_SEED` throws other dice. `narrow` takes `fault=0` (a crash), `1` (a zone is cut off), `2` (a pause) or `9` (none), with `ms=` and `mbit=`. `uneven` takes `slow=0` (none), `1` (leaves) or `2` (roots and relays), with `pace=` in µs an event and `sync=`. `marks=1` counts every step of the protocol.

**What the trials found [S]**

1. **Three rules together cure H602 at the script's load**: a zone keeps its relays, padded pings are rationed, and a queue counts as lateness. No set without the first ever recovered.
2. **Padded pings are as large a load as the data.** The collapsed group sends 3,500 a second, which is 5.8 MB/s beside a payload of 0.45. With members behind in a view of 40, they are 10,000 to 17,000 a second.
3. **Today's measure of lateness misses a full uplink**, so the rules that already send less under load do not engage.
4. **It is not the whole cure.** With uplinks half full, a crash still collapses the group. H601 is staged, and only eased.

## What sends more when somebody is late [R]

A *copy* is all the traffic that a root carries. The wave's timeout is three rounds, and at least 2.5, plus ten times the lateness (`group/spread/batching.rs:151`). Rows 1 to 10 are under `group/spread`.

| | mechanism | where | trigger and timer | what it adds |
| --- | --- | --- | --- | --- |
| 1 | Direct writes | `routes.rs:167,190,202` | One wave's timeout. It lasts until an answer is that quick | A copy from the root for each late member, **with no bound**. A late relay makes its whole branch late |
| 2 | The same, for the starved | `starved.rs:29`, `routes.rs:186` | Lateness of 20 plus twice the median, reviewed every 50 | A copy each, for up to a third of the view |
| 3 | The same, as a view begins | `mod.rs:437`, `root.rs:293` | It has not greeted yet, or is ahead of a new root in rank | A copy each, of the backlog |
| 4 | Other relays | `routes.rs:171,200` | Still silent after 8, doubling to 500. Kept for 1,000 | A copy by way of any relay, **in any zone**, so it may cross twice |
| 5 | Branches dealt afresh | `routes.rs:194`, `../relays.rs:29` | Any change in who is late | New parents for members that were on time, and so row 6 |
| 6 | Gaps | `follower.rs:89`, `tree.rs:131` | A new way overtakes the old one. No timer | All that was still on the old way, again |
| 7 | Repeated waves | `root.rs:229` | Any one member's timer runs out | A frame to everyone, and an answer from each |
| 8 | Other roots | `carrier.rs:98`, `mod.rs:513,525` | No commit for two timeouts and two intervals, doubling. A root is shunned for only 50 | Its chunks are posted again. After three roots **it becomes one** (`carrier.rs:86`), with its own rows 1 to 7 |
| 9 | Heavy senders | `mod.rs:394` | A backlog of 384 KiB | Another root |
| 10 | Salvage | `salvage.rs:48`, `root.rs:272` | Waves name a member as late. 16, doubling to 128 | A question from each member, and replies of up to 64 KiB |
| 11 | Probes | `group/failure/probes.rs:68,90,114`, `detector.rs:469` | A chunk held up for 25, an answer 50 late, or any application 100 behind. Every 50 to 100 | After 250 of alarm, **everyone asks everyone** |
| 12 | Padded pings | `probes.rs:150`, `link/heartbeat.rs:24,129,148` | With each probe, every 50 for a pair. Rationed only by the server's own lateness | 1,536 bytes each way. All pairs of 40 can reach 96 MB/s |
| 13 | Pings about lateness | `link/heartbeat.rs:43,197,200` | Lateness has doubled or halved, or a pong surprises | A ping to every peer, again as lateness fades |
| 14 | Relayed links | `link/relay.rs:75,233` | A pong is 50 late. Three are asked, and then all | A ping from each, a handshake, and that link's traffic twice |
| 15 | Fresh dials | `link/heartbeat.rs:53`, `link/timeouts.rs:54`, `group/spread/mod.rs:202` | Most peers silent for 100, or one for 1,000 | A handshake, and row 6 |
| 16 | Tests of loss | `link/loss.rs:140,181`, `group/failure/detector.rs:152` | 4% loss, or another member's word | 128 packets each way, from each member. **It has a budget already** (`loss.rs:33`) |
| 17 | Parity | `link/datagrams/trigger.rs:25`, `parity.rs:21` | One loss in 10,000 segments, which a full queue causes | At least one shard for each block, so a small frame doubles |
| 18 | Eviction | `group/failure/verdict.rs:44` | See H601 | Two views, rows 3 and 8 for each, and perhaps a snapshot |

Five tests now decide whether somebody is slow, and they disagree: `Links::is_starved`, `Starved::review`, `PeerLateness::at`, `Health::shares_stalls` and `Links::is_swamped`.

## How they feed each other in H602

The simulator now has a queue of 100 ms for each zone's uplink. It drops nothing, so rows 16 and 17 are absent, and it models no CPU or TLS. Yet it agrees with the script:

| 18 members, three uplinks of 20 Mbit/s | real processes [M] | simulated [S] |
| --- | --- | --- |
| the busiest uplink, before and after | 30%, and 93 to 100% | 29%, and 100% in nine runs of nine |
| late members, other relays, gaps, relayed links | 290, 784, 186, 260 in 30 s | 359, 2,174, 53, 236 in 15 s |
| bytes that cross, for each of payload | | 2.6 before, and 12 to 16 after |

The order of these steps is reckoned, and the counts are simulated.

1. A view change or a return puts tens of kilobytes in the queue at once. That takes 10 to 20 ms, and the wave's timeout is 2.5.
2. A far zone has one relay, so all six are late together. Six copies cross to it where one did (1). For both far zones that is about 175% of the root's uplink. **From here on it cannot drain**, since nobody is on time again.
3. Commits wait in the same queue. Every member has a chunk at the start of a view, so all turn to other roots, and then become roots (8): 104 turns in 10 s.
4. Probes are late, the alarm lasts, and all ask all with padded pings (11, 12). That fills the other uplinks too. Late pongs bring relayed links over the same queues (14).
5. Timeouts run out, members are evicted, and each view begins at step 1.

`Slowness::record_answer` needs two late pongs in a row from different peers, and a quick one from the same zone resets it. Three switches that act above 5 ms of lateness changed nothing at all in the run with a crash.

## The trials [S]

Each is a crash, a cut of 100 ms and a pause of 1 s, with three seeds. A run has recovered if, from 6 to 10 s after the fault, p99.9 is under 100.

| switch | what it does |
| --- | --- |
| `Z` | Branches are dealt once for a view, as if all were on time. A late member stays in its branch, and is not waited for. A relay is replaced from its own branch, after two timeouts of silence |
| `D` | Beside that, one silent member in each branch may be written to directly, while its relay is on time |
| `p` | A pair pads at most one ping a second |
| `Q` | The delay that a quarter of the peers' pongs share counts as this server's lateness |
| `O` | A sender that all three shared roots have failed returns to the first, and does not become a root |
| `A` | A sender stays for up to 500 with a root whose waves still come |

| switches | recovered, of 9 | p99 in the 5 s from a crash | from a pause |
| --- | --- | --- | --- |
| none | 0 | never | never |
| `pQAO` | 0 | never | never |
| `ZQAO` | 8 | 44 to 304 | 385 to 2,202 |
| `ZpAO` | 8 | 34 to 61 | 200 to 204 |
| `ZpQ` | 9 | 12 to 207 | 201 to 277 |
| `ZpQA` | 9 | 193 to 257 | 201 to 285 |
| `ZpQO` | 9 | 12 to 64 | 200 to 204 |
| **`ZpQOD`** | 9, and 15 of 15 with fresh seeds | 12 to 64 | 200 to 268 |
| `ZpQAO`, with uplinks half full | 6. **No crash did** | never | 990 to 1,114 |

`Z`, `p` and `Q` each failed alone, with one seed. The cut evicts two to six members of its zone even when the group recovers, and their sends fail. I take that for the rule on dead machines.

**Wrong guesses.**

- **That row 1 is the whole bug.** With `Z` alone, 15 copies still crossed.
- **To turn repairs off.** With no salvage, no relayed links and patient senders, but without `Z`, it still collapsed.
- **Longer waits for a zone that is late together** (`W`), and `A`. Neither gained.
- **To pad less only after a late pong** (`P`). Alone, it hardly lessened the padding. An answer to a padded ping is padded, and the other direction's pongs are quick, which may be why.
- **To replace a relay after one timeout** (`1`). Crossings rose from 2.8 to 3.5.
- **`O` as written.** If the first root is slow, senders go round and round: 515 turns in 3 s, and a median of 32 against 21. It must fall back on a root that is fit.

With uplinks half full, 5 to 9 copies still cross, with or without relayed links. That fits three shared roots at once, and the cut's fetches, but was not traced. One run of 15 recovered, with senders that wait 500.

**What `ZpQOD` breaks.** Of 779 stories 774 pass, and one had no result. Two known issues no longer show: H602, and `sends_are_stable_in_time_beside_a_distant_member_with_one_cut_link`, which may be luck. No seeds were run with the switches. Two stories fail, and must pass as they are:

- With `Q`, `slow_paths_are_gone_around_just_after_the_whole_network_was_slow`. Lateness outlasts its cause, and puts off the relay. So the common state must end as soon as the pongs are quick.
- With `p`, `light_loss_delays_sends_and_shows_only_in_the_retransmissions_of_its_path`, whose sends are then quicker than it expects. That was not traced. Padded pings are also what shows loss on an idle path, which P601 needs.

## Why H601 evicts

Nine of ten evictions on 40 machines were for lag [M]. The rule is in `group/failure/lag.rs:98-106`: behind by 100 for 400 on end, and then either 500 behind or with the window full. A starved server gets 2,000 more.

These are 40 durable members with 16 MB/s of traffic, of which five are frozen for half of the time [S]. They run for 5 to 7 s, with one seed unless three are given. `G` drops the test for a stall from `is_starved`.

| the five also have | evicted | with `G` | median, p99 |
| --- | --- | --- | --- |
| nothing else wrong | 0 | | 21, 58 |
| an application that needs 88% of their time | 0 | | 76, 207 |
| one that needs all of it | 2, 1, 2 | 0, 0, 2 | 108 to 153, over 400 |
| syncs of 30 | 1 | | 42, 395 |
| syncs of 120 | 5 | 5 | |

| likely cause, in order | for | against |
| --- | --- | --- |
| **A. A full window stands in for the lag limit.** A sender's own share is 205 KiB in a view of 40, and *any* sender at half of its share counts (`group/stream/shares.rs:78`). So the limit can be 100, and not 500 | [R]. Slow syncs evict [S]. Evictions came 2 s after the load began, when shares may not have grown yet, and none if the freezing began 8 s later [M] | No eviction has been traced to this branch. **Log which branch fires, first** |
| **B. A slow machine does not count as starved.** That needs a stall of over 50 within 4 s (`link/timeouts.rs:62`). With bursts of 10 on average, a quarter of such spans or more have none. A slow disk never counts | `G` saved the members in two runs of three [S] | It does nothing for disks |
| **C. Repairs take the time that it lacks.** One member that is behind has all ask all, and gaps send it data twice | 10,000 to 17,000 padded frames a second, against 600 to 2,000 while none is behind [S]. Starved members once got 9 to 55% twice [M] | The simulator charges no CPU, so it cannot show the harm |
| **D. A checkpoint takes its disk** | The disks go first under load, and a checkpoint takes 50 of 125 MB/s [M] | A capture is excused already. Members that wrote one were last no more often than others, on calm machines [M] |
| **E. It really cannot keep up** | The worst machine had 15% idle [M] | The median machine was half idle, and a quarter of the load evicted nobody in its one run [M] |

Freezing alone evicts on real processes [M] and not in the simulator, so the missing part is CPU or the checkpoint: C or D. One traced run tells them apart. At each change of `Lag`, log the lag, `is_the_disks`, `is_window_full`, `is_starved`, whether a checkpoint is being written, and the bytes received twice.

## The one state, and the one rule

This is a design [R], but for the parts that have a switch above.

```rust
/// slowness.rs. Each server works it out alone, and safety rests on none of it.
pub(crate) enum Pressure {
    Calm,
    /// This server's processor, or its disk, is short.
    Own,
    /// A quarter of its peers are late, and two at least.
    Common,
}

fn pressure(&self) -> Pressure;          // Context and Links
fn lateness(&self) -> Duration;          // as today, and what every timeout follows
fn is_slow(self) -> bool;                // Health: this one peer stands out
fn may_repair(&mut self, bytes) -> bool; // one budget for the server
```

- **Inputs.** Own timers, as today. For each peer, the lesser of its last two round trips less its fastest, and its own word. The quarter is taken over peers that were pinged within 2 s (`Q`). The disk's wait is the one new input.
- **Thresholds.** A state begins at 5 (`BORNE_LATENESS`) and ends at half of that. A peer is slow at 5 plus twice the median, where today it takes 20 (`T`, below). No stall is needed (`G`).
- **Memory.** Lateness halves in a second. Once a state has begun three times within 30 s it is *chronic*: lateness halves in 10 s, only rises are told, and TCP's timers are the kernel's. That is [Quiet](2027-01-10-pacing-by-the-members.md), which gained only as a whole [M]. The counts are guesses.

**The rule: a way that is slow is kept, and only one that is silent is replaced. Under pressure a repair may move load, and may not add any.**

| | always | under pressure |
| --- | --- | --- |
| Ways into a zone (1 to 7) | As many as when calm, and one spare for each branch (`Z`, `D`). Never through a third zone | The spare needs the budget |
| Roots (8, 9) | A sender of a large view moves to the first fit root, and becomes one only if none is heard at all | A backlog makes no root |
| Salvage (10) | Only for a silent member that was a root | From the budget |
| Probes (11) | Lag is told to the first three in rank, who ask the rest. It never has all ask all | Their interval follows lateness, as today |
| Padding (12, 13) | One ping a second for a pair (`p`), and a connection's first | From the budget |
| Relayed links, dials, tests, parity (14 to 17) | As today | For silence only, and from the budget. No trial of datagrams begins |

The budget is `tests_paid_at` of `link/loss.rs`, made general. Begin with a burst of 64 KiB and a tenth of what the server has lately sent. Dead paths must still be gone around within promise 5, so bare pings and one seek are free.

**Lag.** A full window counts only while it holds a sender back. A member that is slow by its processor or its disk, and whose lag is not growing, gets the longer time. It puts off its checkpoint while its log has room, and is no donor. `Hung` and the window do not change, so one that stops leaves as soon as today, and memory stays bounded.
A slow member that stays holds up every stable send, so `deployed-slow-disk` and `slow-member` bound how far this may go.

**Deleted:** `spread/starved.rs`, `STARVED_LATENESS`, `is_starved`, `is_swamped`, `shares_stalls`, `PeerLateness::is_habit`, `Slowness::answer` with its second ping, `Route::{detours, detour_until}`, `DETOUR_LASTS`, `ROOT_SHUNNED_FOR`, `LARGE_FOR`, `GENTLE_FOR`, and the special cases in `overdue_after`.

**Rolling from 0.4.0.** Nothing here needs a new format, and the patch changes no frame.

- Waves are postcard, so `Header` and `Branch` can gain no field. `Branch::late` already means "pass it on, and do not wait", and an old relay obeys it.
- A ping's number must go on meaning lateness. An old peer takes 20 or more for starvation, and writes to that server directly. So tell peers the server's own lateness, and not the common one. **`Q` as written gets this wrong.**
- `HealthReport` is a CBOR map, and can gain an optional field. `Lag` can gain no variant. A member judges its own lag, so a new one gains among old ones.
- Keep `FIRST_ROOT` and the three shared roots, since old members greet and choose by rank. Old servers still repair as they did, so H602 is cured only once all have rolled.

## Roots and relays off slow machines

These have ranks 0, 1, 23, 37 and 39 frozen, with one seed, from 2 s into the load [S]. `F` has senders shun a root that is slow.

| switches | late members | other relays | gaps | turns to another root | copies that cross | median, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| none, for 2 s | 114 | 579 | 252 | 196 | 7.8 | 20, 57 |
| `F` | 187 | 593 | 333 | 165 | 7.8 | 20, 59 |
| `T` | 0 | 30 | 15 | 0 | 7.8 | 20, 57 |
| `TF` | 0 | 0 | 0 | 0 | 7.3 | 20, 58 |
| `ZpQDTFG`, for 3 s | 1 | 13 | 7 | 0 | **5.1** | 21, 58 |
| no slow member | 0 | 0 | 0 | 0 | 5.1 | 7, 9 |

**Today's threshold of 20 misses these machines**, and 5 finds them. The times do not move, since a stable send waits for the frozen anyway. The gain is in work, which only real processes can price.
In the first 2 s the last set was worse, with a p99 of 101 against 63: an idle machine has few timers, so nobody yet knows that it is slow.

- **Relays** are the root's own choice. Take the first of each branch that is not slow, and keep it until it is slow or silent. The flush shares `Relays`, so it must get the same choice.
- **Roots.** Each sender takes the first of ranks 0 to 2 that is not slow, and keeps it for 10 s. Senders must agree, or there are several roots. So go by the root's own word: a slow root names itself in `Header::late`. Old senders ignore that (`carrier.rs:70`), but check that it starts no salvage.
- Do not reorder ranks, which also decide the coordinator and the sequencer. To place roots by hand gained nothing clear on rented machines [M].

## Readmission on the evidence that evicts [R]

**P601.** A majority's paths evict (`group/failure/verdict.rs:40`), and one donor's path readmits (`group/join/donor.rs:359`, `group/dispatch.rs:263`). The donor is chosen from the same zone (`group/seeker.rs:90`).
Write the test once, as "a majority of the view has no sound path to it". The learner can apply it alone, since its estimate for each path covers both directions and outlasts connections. It keeps testing its paths to the members, and does not ask to learn while the test holds, unless the view needs it (`minds_path_to`).
That needs no frame. Two traps: an estimate halves in 30 s without traffic, so untested must not pass for sound. And a server that restarts knows nothing, so keep the donor's check.

**P602.** `crates/viewsync/src/net/socket.rs:158` subtracts every duplicate that the peer reports, the network's own too. `link/loss.rs:109` and `link/datagrams/trigger.rs:51` keep the surplus for good.
Count in one place, for both. A duplicate may cancel only a retransmission of the last two samples, and the surplus is dropped. Duplicates at 50% could still cancel loss at 13% within a sample. So while they outnumber retransmissions, subtract none.

## Six pieces of work

Piece 1 lands the four functions above first, as thin covers of today's tests, so that the rest can begin at once. It alone edits `timing.rs` and `group/context.rs`, and deletes what is unused at the end.

| | files | work | done when |
| --- | --- | --- | --- |
| 1. The state | `slowness.rs`, `timing.rs`, `group/context.rs`, `link/{health,timeouts,heartbeat,relay,search}.rs` | `p` at once. Then `Q`, `T`, `G`, the budget, and the chronic state | The stories of paths, black holes and starvation pass |
| 2. Ways | `group/spread/{routes,root,tree,follower,starved}.rs`, `group/relays.rs` | `Z` and `D`, rows 3 and 7, and relays that are not slow | With 1, the mark is off the story and the script |
| 3. Roots | `group/spread/{mod,carrier,salvage,batching}.rs` | `O`, `F`, rows 9 and 10. Then the bisection of `hiccups` | `narrow mbit=12` recovers from a crash |
| 4. Lag | `group/failure/`, `group/stream/shares.rs`, `group/app/inbox.rs`, and the start of a checkpoint | Trace H601 on real processes. Then A, B, D and row 11 | The uneven scenarios evict nobody |
| 5. Loss | `link/{loss,quality}.rs`, `link/datagrams/`, `group/join/`, `group/{seeker,dispatch}.rs`, `crates/viewsync/src/net/socket.rs` | P602, P601, rows 16 and 17, and plain TCP when chronic | Both scripts pass |
| 6. Figures | `scenarios/`, `docs/`, `group/app/barrier.rs` | The old build's figures and the trace's patch first. Then gates that ask after 2 ms, and the runs on many machines | The table of where the time goes |

Land in the order 1, 2, 3, and the others as they come. Pieces 4 and 6 both need the whole machine to be quiet, so give 4 the first ten minutes, before the builds begin.
Twenty-one planted mistakes in `crates/viewsync-sim/mistakes` patch these parts, 13 of them under `spread`. They must still apply, and still be caught.

## The figures to show

The times are the scenarios' own, with about 15 s added to each for its start and its check [R]. Each needs 32 quiet cores, and six runs: three in turn with 73ef9f96.

| figure | command | one run | six |
| --- | --- | --- | --- |
| Uneven machines and narrow links | `judge uneven`, with the lab under `uneven-lab` | 3.5 min | 20 min |
| H602 | `tests/bugs/progress/one-crash-fills-the-links-between-zones-for-good`, and with `CASE=blip` | 80 s, on four cores | |
| P601, P602 | `a-member-that-is-lossy-beyond-its-rack-comes-and-goes-for-ever` and `duplicated-packets-hide-a-lossy-member`, beside it | 90 s and 40 s | |
| The calm figure | `scenarios/judge deployed deployed-churn` | 1.5 min | 10 min |
| All of `deployed` | `scenarios/judge deployed` | 8 min | 46 min |
| No worse | `scenarios/judge works`, which has `hot-churn` | 8 to 10 min | 46 to 60 min |
| | `scenarios/judge stragglers` | 5 min | 30 min |
| Against 0.3.0 | `target/release/viewsync-lab run scenarios/hot-400k.toml`, and `hiccups.toml` | 1.5 and 1 min | 15 min |
| 200,000 seeds | `target/release/viewsync-sim --from N --seeds 50000`: plain, `--lossy`, `--durable`, and both | 22 to 35 ms of CPU a seed [M], so 100 core-minutes | |
| Large views | The same with `--members 18`. Only 3 seeds in 100 have eight members or more | Not timed | |
| Where the time goes | [Its entry](2027-01-10-where-the-time-goes.md) has the patch and the command | 3 min | before and after |

**That is nearly three hours of a quiet machine**, so take the old build's runs early, and use a second machine. The uneven and narrow scenarios, their limits and `uneven-lab` are not in the repository yet, and should be. No seed has narrow uplinks.

## What the runs on many machines lack [R]

[The lab's manual](../docs/lab.md#on-many-machines) has the commands. For all three, the repository has no script that sets the clocks, runs both builds in turn, cuts the power and writes `outside.toml`. Rehearse one on three machines.

| machines | run | last cost [M] | what is missing |
| --- | --- | --- | --- |
| 40 of four cores | `deployed-churn` | 36 core-hours | A copy of the scenario without `[network]` and `[disk]`, which `share` refuses. The echo and sync that give that sitting's limit. Piece 4's trace. Packets of 60,000 bytes |
| 100 of two cores | [The on-sale](../docs/machines.md#the-caches-peak-on-100-machines), between runs with `--floor 100` | 76 | The chronic state. The bare servers vary by three times, so it takes three runs of each |
| 1,000 of one core | `tenfold`, at 2,000 sends a second for each copy, with 50 machines cut | 417 with its rehearsals, of which 235 to start | One copy on 100 machines with the same build, for the ratios of 1.25 (50 core-hours). Clocks set just before, since [an error of 125 failed the last check](2027-01-08-ten-tidewells.md). Time to drain. The machines took 12 minutes to start |

Machines that stall for a second will still be evicted there, since [they look dead](2027-01-10-a-third-of-a-core.md). Nothing in this plan cures that.

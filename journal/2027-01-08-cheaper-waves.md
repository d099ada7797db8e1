# Cheaper waves: where the cycles go, and what was won back

**The problem.** `fleet-peak` took 28 cores against a limit of 20, and the fleet at a quarter of the rate 18 to 20 against 13. `hot-churn` and `hot-400k` missed their tails.

**Method.** "32 cores" means release builds on a quiet machine, with the scenarios cut to 4 s and no faults, and one run for each variant, chosen by a switch. The vCPUs waited 0.2 to 13 s for the host in each minute.
Like runs differ by about 3% in CPU and 25% in p99.9. "Side by side" means 36 servers at 2,000 msg/s, or one group of 30 at 6,000, with two or three variants at once on five cores and no LTO. That repeats within 1 or 2%.
Times are p50 / p99 / p99.9 in ms.

## Where the cycles go

| on 32 cores, with a beat of 8 ms | cores | wake-ups a second | µs for each |
| --- | --- | --- | --- |
| `fleet-peak`: the bare prototype | 12.3 | 273,000 | 45 |
| … the product, at the start | 28.3 | 301,000 | 94 |
| a quarter of the rate: bare | 6.2 | 147,000 | 42 |
| … the product | 17.6 | 178,000 | 99 |

**So the count of wake-ups was at the roofline already, and the gap is in what one costs.** In a profile of 60 servers, the kernel has 47%, tokio 7.5%, the lab's application 4.5%, and libc's clocks and system calls 4%.
That leaves 37% for the protocol, the driver and their allocations, in which no file has 2%. Single-stepping a server showed about 2,000 cache lines of code on 185 pages, and 1,700 different jumps, over all kinds of wake-up.
Fixed addresses, which let processes share the branch predictor, save 15%. Huge pages for the heap save nothing. So the code is cold, more than the data.

By a trace of system calls, a wake-up that writes nothing takes 30 to 50 µs, and one that answers a wave 110. A root's wake-ups are the cheapest, since it is warm. That is why removing them gains so little.

## What was kept

| change | by itself |
| --- | --- |
| The driver sets its timer only after the tasks that it woke have run. And a send that joins an open chunk causes no poll | 3% side by side, and 16.2 cores to 15.7 at 400,000 msg/s. Nothing at 80,000 |
| A poll looks only at followers that have work, and a root counts a stream again only when a threshold is crossed | 2% side by side. The first alone: 9.2 cores to 8.9 at 80,000 |
| The short poll (`group/steady.rs`) | 2 to 4% side by side, and 1% at 80,000 |
| A longer beat for light traffic | With 11 ms, 8% side by side. With it and the first row, `fleet-peak` went from 28.3 cores to 26.2 at the same p99, and a quarter of it from 17.6 to 14.3. **A light group's median rises by 1 to 2 ms** |
| A light root writes to everyone itself | 3% side by side, 7% in the group of 30, and 26.4 cores to 25.9 in `fleet-peak` |
| Sends are posted at once, and not by a timer just before the beat | `fleet-peak` from 7.5 / 16.6 / 21.2 to 7.0 / 14.6 / 17.2, on the same CPU. A late timer had missed the wave. The interval of 0.5 ms that now bounds a root's work was not in that trial |
| In heavy traffic everyone answers the root | At 80,000, from 2.8 / 4.4 / 5.8 to 2.5 / 3.7 / 4.8, on 3% less CPU. At 400,000, from 4.1 / 7.7 / 11.9 to 3.9 / 6.7 / 8.7. **It takes 56% more packets**, since TCP's acknowledgements have no answer to ride on |
| A heavy and quick wave is one frame, of up to 256 KiB | At 400,000, from 3.9 / 6.7 / 8.7 to 3.4 / 6.2 / 8.4 |

A lone sender, such as the cache's owner, keeps the tree, because packets are dear between machines. By the same trace, a durable member takes two wake-ups and one write for each wave, which is its floor, and now sets no timer.

## What lost

| trial | result |
| --- | --- |
| **Chains** ([patch](2027-01-08-cheaper-waves-chains.patch), against 200f0c4c, with its switches). The wave and the answers pass from member to member in one write, so 40 members take 45 frames in place of 78 | `fleet-peak` took 26.2 cores with them and without. Each connection then carries one way, so TCP sent its own acknowledgements. Turning the chains round at each wave cured that, and saved 1 to 2%. At 80,000 msg/s, chains of 2, 3, 4 and 7 took 8.0, 7.9, 7.2 and 5.9 cores in place of 9.3, with medians of 2.9, 3.2, 4.3 and 6.8 in place of 2.8 |
| **Passing on the same bytes** ([patch](2027-01-08-cheaper-waves-same-bytes.patch)). A wave's chunks are encoded once for all children | 8.97 cores against 8.89 at 80,000, and 15.54 against 15.51 at 400,000, with the same times. The second copy of warm bytes is nearly free. So **copying at one root was not what hurt `hot-400k`**: on a quiet host its p99.9 was 10 to 15 ms before any change. Several shared roots were therefore not built |
| A beat that grows with the server's lateness (`l` in the first patch) | Nothing in `fleet-peak`. With 150 servers on five cores, p99 was 178 and 130 ms with it, and 70 without |
| Posting every chunk in heavy traffic too (`n`) | 2.6 / 3.8 / 4.6 on 10.1 cores at 80,000, but 5.5 / 12.7 / 23.6 on 19.4 at 400,000 |
| Half the beat in heavy traffic; eight or ten relays | 0.2 ms off the median for up to 6% more CPU; a worse p99 |
| Prefetching the streams' logs; an allocation for each chunk in place of blocks | Nothing, side by side |

## What was not built

- **The sleeping root.** In the bare prototype it saves 45,000 wake-ups a second, and 1.1 to 1.4 cores of `fleet-peak` (two runs each), which is 5% of ours. The prototype has a connection for each group.
  Ours also carry votes, pings, barriers and other groups, which would all wait for the beat. `SO_RCVLOWAT` with every other frame padded would get round that, at the price of a rule in every layer.
- **Storing and acknowledging whole waves.** The streams, the tally, the inbox and the codec are 9% of the fleet's profile together, and each sender's chunk must still be logged, cut and delivered. Half of that might be saved.
- **A profile-guided build by default.** A checked-in profile fits one compiler and one state of the source, and code that the training missed is optimised for size. [The recipe](2027-01-08-wake-ups.md#build-settings) stands.
- Under `auto_init` a tokio timer is always pending, so each sleep starts a kernel timer. That costs 1.5%, but any real application has timers of its own.

## Three repairs found on the way

- **Senders posted to a paused root that they knew to be paused.** The last of the three shared roots was never shunned. That was the unexplained 48 ms of [the salvage](2027-01-08-what-a-silent-root-left.md).
  A sender now shuns any root that its own waves have failed to reach by two ways. Forgiving the first two roots in that case was tried first, and failed when they too were still marked as late.
- **The salvage now works under safe delivery.** A root adds a silent member's unstable chunks to its own waves, which counts who holds them. Three planted mistakes cover the salvage and the followers' rest.
- **A root spread 700 KB that was stable already** (seed 14 with 16 members). Their sender had turned to another root, and only senders hear an outcome, so the old posts filled thin paths for over 100 ms.
  Roots and relays now leave out a large backlog that another root's waves have brought them, and a member that lacks it reports a gap.

## Wrong guesses

- That frames were the cost. 15% fewer packets saved 1%.
- That a root's wake-ups cost as much as a leaf's. 9% fewer wake-ups saved 3%.
- That a build with `lto = "off"` would do for a profile. It also turns off inlining between a crate's own units, and shows `Ranks::first` as a function.

## Against the limits

The whole scenarios ran once each at 765d72af, which also has the relayed ballots. "Before" is from [the last entry](2027-01-08-any-member-as-root.md), on other days.
Two later changes were not timed apart: a view keeps the last one's beat, where a light group had run 40 ms with none, and its senders ask for their shares at different moments.

| scenario; host wait | figure | before | now | limit | the roofline |
| --- | --- | --- | --- | --- | --- |
| `hot-churn`; 3 s | p99, p99.9 | 3.4 to 3.9, 5.6 to 6.9 | **3.6, 5.5** | 3.22, 4 | the floor's p99 was 2.8, with no faults and no timer for each send |
| | stall; cores | 13 to 19; 8.7 to 9.0 | **12.7; 8.77** | 10; 8.61 | the floor took 6.9 cores |
| `hot-400k`; 30 s | p99.9; stall | 90 to 188, starved | **27.6; 54** | 12; 25 | 8.4 and 5 in 4 s with no faults, on a quiet host |
| | cores; rejoin | 15, starved | **15.2**; 678 | 14; 2,000 | timer calls, which are mostly the lab's, and the lab's checks take about a tenth each, and copying a seventh |
| `fleet-peak`; 43 s | p99, p99.9; stall | 26 to 40, 61 to 91; 129 to 183 | **19.7, 43; 85** | 15, 30; 60 | bare: 11.4, 12.5 |
| | cores | 28 to 29 | **25.9** | 20 | bare: 10.7 to 11.0 |
| `fleet-quarter`; 1 s | p99; cores | 33; 20, starved | 12.2; **13.7** | 15; 13 | bare: 9.0; 6.2 |
| `fleet-idle`; 0.1 s | cores | 0.64 | 0.62 | 0.7 | |

`small-hiccups` met its limits too. In shorter runs the slowest sends of `hot-400k` and `fleet-peak` clustered at the kills, stops and joins.
`fleet-quarter` has 2.8 ms of its p99 to spare, so 14 ms in place of the 12 should bring it under 13 cores. That passes the stories, and was not timed.
`fleet-peak`'s 20 cores would take a profile-guided build, the sleeping root and whole waves together, by the estimates above.
In one sitting the host withheld a fifth of the CPU. A send in `fleet-peak` then waited 0.8 s, **and a healthy member of a group of three was evicted** at that moment. No promise was broken.

[A beat of 14 ms](2027-01-08-cheaper-waves-beat-14.patch) may bring `fleet-quarter` under 13 cores. [It did not](2027-01-08-the-releases-speed.md#what-lost).

## `hot-churn` beside the first release

9cd1684 and 41d99ec8 ran in turn, with `judge harder hot-churn`. Only the last run had a quiet host, and the old build had the busier one in each pair. So only the CPU can be compared.

| | 9cd1684 | 41d99ec8 |
| --- | --- | --- |
| host wait, s | 689 / 402 / 64 | 305 / 256 / 0.5 |
| p99 | 20.7 / 18.7 / 9.1 | 14.5 / 11.3 / 3.3 |
| p99.9 | 30.2 / 29.4 / 18.4 | 45.1 / 22.0 / 4.5 |
| longest stall | 48 / 46 / 39 | 56 / 32 / 8.9 |
| cores | 11.1 / 10.2 / 9.9 | 7.4 / 8.0 / 8.0 |

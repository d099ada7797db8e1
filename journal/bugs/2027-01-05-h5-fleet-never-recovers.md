# H5: a fleet of caches never recovered from a burst, and never said `BUSY`

**How it showed.** 200 servers on four cores served 200 requests a second in 10 ms. After five seconds at 2,000 they stayed saturated: 45 s later nine replies in ten were errors, and none was `BUSY`.

**Cause.** Every timer that means "this one server is in trouble" was fixed, so under overload all of them fired, and each led to TLS handshakes.

- A guest's connection was closed after 500 ms of silence.
- A slow batch dialled the successor, then every member 25 ms apart, then eight neighbours.
- Starved members redialled each other, went through relays, and tried the direct path again with deadlines that they could not meet. Once the first two were mended, these were 1,600 to 3,300 dials a second, and kept the fleet down by themselves.

**Fix.** A server keeps the median of its last eight round trips to guests (`link/guests.rs`). Silence is no sample, so one dead path or a cut leaves every limit as it was.

- Messages for a silent server fail after 16 such round trips (0.5 to 4 s), and a guest's connection is closed after 32 (1 to 8 s).
- The cache waits twelve before it asks another server. Reports and repeated questions also slow down with the time already waited.
- A server that has lately been stalled, and whose round trips are 20 ms or more, is *starved*. It leaves its members' connections alone for 32 round trips of silence.
- After two seconds of long round trips the cache answers `BUSY` for other groups while it has two questions under way (`load.rs`).

The review's reproduction now gets `BUSY` during the burst, and is served in full again some 20 to 25 s after it. Both runs of the finished fix were on a busy machine, and ended with no verdict, since the ordinary rate was already slow before the burst.
In one pair of runs at the ordinary rate the servers used a fifth more processor time than before, and had a pause of 0.9 s. Other changes lay between the two builds, so the cause is not known.

**Tests.** `a_server_whose_owners_are_all_slow_says_busy_and_serves_again_once_they_are_not`, and those of `link/guests.rs` and `load.rs`. No test in CI runs a fleet that is large enough to collapse.

**Cost.** While most guests are slow, a dead path or owner is found later, and `CLUSTERDOWN` can take over two seconds. A starved server finds a relay later. A silent guest is dialled afresh after 1 s, where it was 0.5 s.
A request that has waited for long may be answered up to 250 ms later. What was let in during the first two seconds of a burst can still wait 10 s, and get `CLUSTERDOWN` or `INDOUBT`.
A server goes by the median, so it does not refuse requests for one overloaded group among healthy ones. `Channel` has two new methods.

**Attempts that failed.** Back-off and `BUSY` in the cache and for guests alone did not bring the fleet back, because of the members' dials.
Backing off after a broken connection too made `a_reset_link_to_a_live_owner_neither_fails_nor_repeats_nor_reorders_a_write` miss the moments at which it was open, so that is not done.

## Attempts to break it

An independent reviewer made these, on a machine with a load average of 50 to 150.

**Broken, and fixed: distance was taken for load.** Twelve clients counted through one idle outsider, behind a delay line.

| round trip, and fault | before H5's fix | with it | now |
| --- | --- | --- | --- |
| 50 ms, outsider stopped for 120 ms each second | no error | a third `BUSY` | no error |
| 450 ms, none | no error | nine in ten `BUSY` | no error |
| 100 ms, an owner killed: longest wait | 0.6 s | 1.7 s | 0.7 s |
| 280 ms, whole group stopped: longest wait for an error | 2.3 s | 9.3 s | 2.4 s |

Distance is steady and load is not, so a pong within an eighth of the fastest on its connection now counts as zero. `guests_that_are_only_far_away_are_not_slow` fails without that.
A dial and its first pong still count in full, and so does a path with more jitter. So a far server that keeps dialling new owners may still be taken for overloaded. That was not run.

**The review's reproduction** ran three times, and each ended with no verdict, since the median before the burst was over 0.1 s. Each said `BUSY` during the burst, and recovered.

| build | median before | last error after the burst's end | median 40 to 50 s after | longest wait |
| --- | --- | --- | --- | --- |
| with the probe before an outsider's writes | 0.11 s | within 25 s | 0.02 s | 11.0 s |
| with that probe off under overload | 0.26 s, and 4 `BUSY` | within 20 s | 0.01 s | 11.2 s |
| with the fix for distance too | 0.19 s | within 15 s | 0.06 s | 11.3 s |

**The ordinary rate alone** ran five times, for 20 s each, in which four cores have 80 processor seconds. The first row is the build that was reviewed. The others were built with no link-time optimisation.

| build | processor seconds | longest wait | errors |
| --- | --- | --- | --- |
| before this round of fixes, twice | 55 and 64 | 2.2 and 1.0 s | none |
| just before H5's fix | 68 | 8.1 s | 36, and it was collapsing |
| with the fix and the probe | 72 | 1.8 s | none |
| with the fix for distance too | 72 | 3.1 s | 11 `BUSY` |

So every build pauses when the machine is this full. These runs neither show nor rule out a cost at the ordinary rate, and the reproduction still needs a run on a quiet machine.

**Held.** Six outsiders ran for 20 s with round trips of 0.2 to 0.8 s, pipelines of `INCR`, resets, and a killed or stopped member. After 74,000 answers and 596,000 `BUSY`, every counter was exact and in order.
One stall of 3 s, at 50 ms, gave no `BUSY`. The fix for distance passed 5,000 fresh seeds.

**Left open then:** errors that came late after a slow spell or a burst, and three doubts from reading. They are [taken up below](#what-was-left).
One overloaded group among healthy ones gets no `BUSY` from this rule. No document promises that, so it has no expected failure.

## On a quiet machine

With a release build, the review's reproduction no longer showed the bug. The median wait was 10 ms before the burst, `BUSY` was said 4,268 times, no answer took over 7.3 s, and ten seconds after the burst the longest was 20 ms.
One more run, beside other tests, could not be played.

## On 600 servers, the refusals were too few

At 78766f6 both of the review's runs ended with every buyer answered, no halt, and no seat sold twice or lost. But ten attempts timed out for each `BUSY`, and after 24 s at 8,000 a second a request at 1,000 a second still waited up to 39 s.

**Cause.** It was traced on 120 and 150 servers with four cores. The processors go mostly to the broadcasts of the groups of 40, and in the worst seconds nearly all of that work was for buyers who had already asked again: of 3,200 commands served in a second, 85 took under one.

- A server refused only within two seconds of a stall of its own, and one with little to do is seldom stalled. Refusals also shortened the round trips, which ended the refusals.
- Replies leave in order. Behind one slow command, every later one timed out, and was still carried out.

**Fix.** A spell of overload goes on until round trips are under 10 ms, for at most ten seconds after they were last too long. An overloaded server forwards nothing for a connection that is held up by 400 ms.

A server that is itself stalled in a healthy fleet used to refuse modest connections, which the check from outside found. Each pong already says how late its sender finds its own peers, so a starved server now refuses only if half of its latest guests say 8 ms or more.

These are 150 servers at 900 a second for 24 s, which is about twice what they can carry, and then at 110. Each row is one run, beside other work.

| build | attempts timed out, and `BUSY` | longest wait at 110 a second |
| --- | --- | --- |
| 78766f6 | 63,000 and 52,000 | 33 s |
| with longer spells alone | 67,000 and 68,000 | 56 s, and some buyers gave up |
| with the rule for connections too | 29,000 and 82,000 | 24 s |
| as it is now | 24,000 and 66,000 | 13 s. From 10 s after the overload, p99 was 0.4 s |

Longer spells alone were enough for 120 servers, where the longest wait fell from 35 s to 20. One question under way in place of two, refusing members' own requests, and longer pauses made no clear difference, and were left out.

The review's reproduction could not be played with these changes, in two runs with no link-time optimisation on a busy machine. The ordinary rate was already slow and got some `BUSY`, the longest wait was 13.9 s, and one run had not recovered by its end.
A fully optimised 78766f6 passed between the two. It was the build, as [later runs](#attempts-to-break-the-later-changes) showed.

**Tests.** `a_server_that_is_starved_only_now_and_then_refuses_until_round_trips_are_short`, `an_overloaded_server_forwards_nothing_for_a_connection_that_is_held_up` and `a_server_that_hardly_runs_refuses_nothing_if_the_fleet_is_well`. Each fails without its fix.

**Cost.** In an overloaded fleet a modest connection can get `BUSY`, which the manual once denied. Refusals can go on for ten seconds at a server whose round trips jitter. `Channel` has one more method.

## What was left

Each test here was seen to fail without its fix.

| what | cause and fix | test |
| --- | --- | --- |
| `CLUSTERDOWN` took 9 s after a slow spell | The search gave each member three seconds in turn. If an owner is silent for half a second, four more members are now asked at once (`silence.rs`). The script gives 2.3 s | `a_group_that_stops_just_after_a_slow_spell_is_soon_found_to_be_out_of_reach` |
| A burst's first requests waited 10.5 to 11 s | A command's time began after its lookup, and a starved server is late at both ends. Up to a tenth of the deadline now counts for the wait at the port, and an overloaded server takes off another tenth | `the_wait_for_a_lookup_counts_towards_the_ten_seconds` |
| `is_given_time` kept a member's dead connection for up to 8 s | It is now 2.5 s, which is what promise 5 allows for a new connection | `however_slow_its_guests_a_starved_server_replaces_a_members_connection_in_time_for_a_view` |
| `Job::is_due` kept failing an owner that needs over half a second | Each early error renewed the failure. A partition whose last batch was answered now gets its full time | `an_owner_that_answers_late_ends_the_early_errors_of_a_connection_that_is_behind` |
| A far server that dials new owners looked overloaded | A dial and its first pong now count as distance if they repeat the time that TCP took to connect | `a_far_server_that_keeps_dialling_new_guests_does_not_find_them_slow` |

**Cost.** An error can come after 9 s in place of 10, or 8 s under overload. In a view of over nine, five members that fall silent together during a slow spell can cause a `CLUSTERDOWN` although a majority is up.
The first pong on a connection that the other side dialled, and distance behind a TCP proxy, still count as load.

**Still open.** With round trips of 400 ms, or at a starved server, `CLUSTERDOWN` can take up to 10 s. One round trip to suspect the owner and four to dial and ask another member come to two seconds,
so until then a stopped group and a slow one look the same. `errors-come-late-after-a-slow-spell.py` is the expected failure.

**The first fix's unit tests** were run with its four rules taken out. Those for patience with guests, for a starved server's connections, for distance and for refusals each failed, as did the test with real servers.

## Tests that changed

- `a_starved_server_is_in_no_hurry_to_replace_its_connections_to_members` expects the new dial at 2.5 s, where it was 4 s. It still demands that exact time, and both controls.
- `errors-come-late-after-a-slow-spell.py` keeps its case of 280 ms and its limit, and has gained one of 450 ms. `a-burst-outlasts-the-deadline.py` is unchanged, and is no longer an expected failure.

## Attempts to break the later changes

Another independent reviewer made these, on a machine with a load average over 100. Nothing broke.

**The review's reproduction passes with a release build.** It ran twice with each build, in turns. Without link-time optimisation neither version can carry the ordinary rate on four cores.

| build | verdict | last error after the burst's end | longest wait | errors other than `BUSY` |
| --- | --- | --- | --- | --- |
| 78766f6, release | passed twice | within 5 and 10 s | 8.2 and 10.4 s | 3 and 8 |
| 1d6a2da, release | passed twice | within 10 s, both times | 9.3 and 9.6 s | 24 and 23 |
| 78766f6, no link-time optimisation | none, but it recovered twice | within 30 and 20 s | 10.3 and 10.8 s | 20 and 28 |
| 5cc89c3, no link-time optimisation | none, but it recovered twice | within 25 and 35 s | 10.0 and 10.1 s | 71 and 53 |

So the changes cost some 30% more refusals in the release build, and more of the other errors, as the longer spells and earlier deadlines would suggest. Two runs each cannot show a small change in the cost of the ordinary rate.

**The starved on-sale has not become worse.** That suspicion came from comparing a release build with builds that had no link-time optimisation, at different moments.
Each row here is one pair of runs side by side, with a core for each fleet, and gives the buyers never answered and the median wait. No run sold a seat twice or lost a sale.

| build, busy loops, and the harness's cores | 78766f6 | 1d6a2da for release, otherwise 5cc89c3 |
| --- | --- | --- |
| no link-time optimisation, 16, one | 168,714 and 49 s | 148,518 and 44 s |
| no link-time optimisation, 10, one | 64,242 and 37 s | 72,142 and 36 s |
| release, 16, one | 6,129 and 13 s | 13,828 and 13 s |
| release, 16, two | 2,623 and 27 s | none, and 10 s |
| the same, with the cores swapped | none, and 4 s | 102 and 13 s |
| release, 16, one, at 5,000 claims a second | none, and 0.8 s | none, and 0.7 s |

Sixteen loops are at the limit for both versions, and which side of it a run falls on depends on the rest of the machine. One more attempt, with three harnesses on one core, saturated that core and showed nothing.

**No refused write was applied.** Sixteen clients pipelined `INCR` of fresh keys through two outsiders, to five members at `"stable"` and then to nine at `"committed"`, with slow spells, a stopped group, one-way cuts, resets and a killed member.
All 275,488 answered writes were there once, none of 5,523 with `BUSY` or 1,085 with `CLUSTERDOWN` was there, and none of 472 in doubt was there twice.

**`silence.rs` gave no false alarm** in three bursts on 200 servers with its verdict logged. `CLUSTERDOWN no majority` was said in them, but it never came from there. The false alarm that a view of over nine allows was not tried.
The lull of ten seconds, the test for a server's own stalls, and the fresh route for `RESUME` were only read. A lull ends by itself, and an order to resume is tied to its view, so a stale answer cannot resume a later loss.

**The changed test** is as exact as before, but 2.5 s is the cap, so it no longer showed that the time grows with the round trips. It now also demands 1.5 s for round trips of 45 ms.

## An attempt to refuse no modest connection

The fix above breaks the promise (C20) that a connection with under 16 KiB unanswered gets no `BUSY`. The review's check showed that. It is still open, and `known_issue_an_overloaded_fleet_refuses_no_modest_connection` is its expected failure.

**The attempt.** The client port noted whether a connection had ever had 16 KiB unanswered, and only such a one was refused. In an overloaded server, the other connections' batches for other groups, and all searches for a route, waited for one of two turns.
Three orders of turns were tried: as they came, newest first, and newest first with a spare turn for old requests only now and then. With the last, the review's check held its judge of `BUSY` through 9 overloads.

**Why it was undone.** It made H5 worse, which is the worse bug, and it had faults of its own. Replies leave in order, so when more arrives than can be served and nothing may be refused, commands wait until their time runs out.
Buyers who ask again after a second then add to the load until their connections reach 16 KiB. Each row is one run of a release build, except those on 112 servers, which were made on a busy machine. No run sold a seat twice or lost a sale.

| | with refusals | with turns |
| --- | --- | --- |
| 600 servers, 8,000 buyers a second and then 1,000: buyers never answered | 32,532 at 273bfce, and 45,256 at 7d59187 | **68,866** |
| the same: service 40 to 50 s after the overload | a median wait of 10 s, and of 13 s | a median wait of 17 s |
| the reproduction: last error after the burst's end | within 15 s | within 20 s, and 30 s |
| its errors, of 22,000 requests | 6,929 `BUSY`, 22 `INDOUBT` and 15 others | 132 `INDOUBT` and 3,800 others, mostly after 8 s |
| 112 servers on three cores, 675 buyers a second for 24 s: median and longest wait | 0.16 s and 12 s | 15 s and 49 s |
| the same at 900 a second | 7.7 s and 52 s | 21 s and 64 s |

An independent tester of the cache's fixes found two more faults in the turns, both at an outsider with a round trip of 450 ms and 60 modest clients. Neither lost data, and neither script shows its fault since the turns were undone.

- **The operator got `LOADING` for healthy groups,** for 3 or 4 of 6 writes. A search for a route waited for a turn whoever needed it, and gave up its place each second.
- **A healthy owner's writes got `INDOUBT`,** 13 times in two runs, and all had been applied. A write could get its turn just before it was given up on. The rule behind that was older than the turns, and [has been mended](2027-01-06-n-write-waits-twice.md).

The turns were undone on the strength of their run on 600 servers, before its controls had been run. Those failed too, [as below](#on-a-slower-machine-600-servers-still-collapse), so that run shows less than it seemed to. The case rests on the other rows as well.

The tests and the judge `known-errors` are again as they were before the attempt.

## `CLUSTERDOWN` at an overloaded server

Such a server used not to test a silent group at all, since that meant dials. It now asks five members that have answered it in the last four seconds, or all of a smaller view, and dials nobody. They get three round trips, and at least 1.25 s.
The script's case of 450 ms gives 1.8 s. `a_group_that_stops_is_soon_found_to_be_out_of_reach_by_an_overloaded_server_too` is the test.
It was written while no modest connection was refused. Once the turns were undone, it failed whenever its read met two questions under way and got `BUSY`, which is the known issue above.
It now asks again, as the script does, and still demands `CLUSTERDOWN` within six seconds of the group's stop. It passed 24 times of 24 in 1.6 to 3.3 s, and fails without the fix.

**Cost.** If all those members take that long in an overload, their group gets `CLUSTERDOWN`, and writes under way `INDOUBT`, although it is up.

**Still open.** An overloaded server that has lately heard from fewer members takes up to 10 s. Dials are what kept the fleet down, and with round trips of half a second a dial and a question take the whole two seconds anyway.
`errors-come-late-after-a-slow-spell.py` keeps its cases and its limit, no longer restarts its clock after a `BUSY`, and has gained that case, which gives 8.2 s.

## On a slower machine, 600 servers still collapse

The review's runs were repeated on another quiet machine of 32 cores, on which the idle fleet takes 3.3 to 4.8 cores, where it had taken about 2. Each row is one run of a release build. All failed, and none sold a seat twice or lost a sale.

| build | load, with buyers who ask any server | never answered |
| --- | --- | --- |
| 273bfce, which had held on the faster machine | 8,000 a second for 24 s, and then 1,000 for 50 s | 32,532 |
| 7d59187 | the same | 45,256 |
| 7d59187 | 4,000 a second, with 15 faults and an edit | 89,437 |

Every core was busy from the warm-up to the end, and ten attempts timed out for each `BUSY` once the rate had fallen. So the fix cures a burst of about twice what a fleet can carry, and not a larger one.
This is still open, as part of the known issue of starved caches. One run each cannot tell whether the later build is worse.

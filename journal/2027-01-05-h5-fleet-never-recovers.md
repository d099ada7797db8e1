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

**Still open.** Both scripts are in `tests/known-issues/owners`.

- `errors-come-late-after-a-slow-spell.py`: if a group stops just after round trips have grown to 280 ms, `CLUSTERDOWN` takes 9 s, where about two are promised.
- `a-burst-outlasts-the-deadline.py`: what is let in as a burst begins waits for over 10 s. Its one run gave just over 10.5 s.

**Only read.** `is_given_time` puts off no eviction, and a stall excuses only so much silence. But a server that stays starved, with round trips over 150 ms, may take over five seconds to replace a connection after a short cut.
One overloaded group among healthy ones gets no `BUSY` from this rule. No document promises that, so it has no expected failure. The fix changed no existing test.

## On a quiet machine

With a release build, the review's reproduction no longer showed the bug. The median wait was 10 ms before the burst, `BUSY` was said 4,268 times, no answer took over 7.3 s, and ten seconds after the burst the longest was 20 ms.
One more run, beside other tests, could not be played. The runs on 600 servers have not been made.

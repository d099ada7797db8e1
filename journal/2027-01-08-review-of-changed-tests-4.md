# A fourth review: the release's changes, tests and promises

This reviews what changed between b8bb7256 and b4750740.

**These verdicts are model-labelled.** The model wrote none of the changes. It mostly read. It also ran one new scripted test, eight Spin searches and the status page's test,
matched Rust tests by name, and tried whether each planted bug applies. It did not run the planted bugs, or any fault test under load.

## Safety

| change | verdict |
| --- | --- |
| Refusing logs that never confirmed the noted epoch, efa98515 | **The cure was partial.** Give the `force` that the group then asks for, and cut the power as its founder installs the view. The old log has now confirmed the noted epoch, and the group restarts with a false "nothing lost". The simulator showed it. It is outside the assumptions. 9ba31a28 cures it, and only refuses more |
| Recovery by half of a view that accepted a successor, c6b7d24d | No bad run found. The proposal asserts that a successor keeps a majority, so it lists one of the half. Every way to found an epoch needs that member, and a second founder voids its testimony |
| No broadcast of the replies for the owner's own clients, 6153d76c | No bad run found. Replies are kept by attempt, the record names the attempt that stood, and a batch that is taken apart gets a new number. Missing replies give `INDOUBT`, and so does a record from before a loss |
| Checking a checkpoint as it loads, 01b23029 | No bad run found. A log that is not loaded gives no vote or testimony, and the proof by two disks counts it as empty. A load that fails is cut short. The simulator does not use this code, so one real test holds it |
| Short timeouts, 8c073241 and 12634bb2; a disk's lag, a8a44073 | They change only when a member is probed or readmitted. The time that counts against a member before its probe is bounded, however far the wait is backdated |
| Giving up a place with messages outside the cut, 4ab6f918 | By reading, it only makes a resumed member leave where it used to stay |
| A forwarding server's stale report of a minority, 2279a12e | It only delays a refusal, by no more than it already did for a group that is cut off |
| The rename, 1ac693da | Field numbers, the strings in the source and the count of tests are the same. The lab's two renamed JSON keys keep their old names. `viewsync-owners` exports `NOTICE_TAG` for `NOTE_TAG`, which no document showed |
| A lost epoch that ranks higher, 21303b71 | Right, but by reading **a hole is left.** If a still later epoch ranks above the lost one, the doubt counts as covered again, and the write is repeated. A forwarding server must sleep through both |
| `restore --resume`, a6ac060f | Right, but by reading it takes the count of keys even from a server that is loading, and so may have none yet. It would then miss stale keys that the backup lacks. It also no longer opens a group after an interrupted restore, which is safe |
| Backups of halted groups, 990ad87d; the clients, bd174972 | Right, within [the tester's limits](2027-01-08-independent-test-4.md#finds). A `resume` that fails with `Halted` succeeds if it is simply called again, so do not retry it blindly |

## Tests and checks

No Rust test was deleted, ignored or turned into an expected failure. One expected failure became an ordinary test. No existing scenario or limit changed, and the new ones equal the user's.

### Weaker

| change | how | what would restore it |
| --- | --- | --- |
| `ACCEPTORS` in `spec/reconfiguration.pml` | It is off by default, and the product always has the rule. So most of that model's searches check the older protocol. With it on, eight more searches held, among them `APPS=1`, mistaken orders and `auto_init` | Turn it on by default, and run the full set |
| `check/run --merge` | It took parts that were driven with `--bouts` for a whole run | Restored, by f7dceb9c |
| The oracle's `starts`, c3368db7 | The objection that it removed was false. But the messages that it passes over are then never ordered, so two later replays may disagree about them. Only messages that nobody delivered in a view are affected | Keep the order of a replay through a stop |
| The tester's judge of halted states | It is rightly narrowed for confirmed writes. But it also excuses a write that got a definite error, and with wrong clocks it applies to the last audit too. All 157 writes that it excused had been confirmed, and the judges of double sales and lost writes are untouched. So the verdicts stand | Excuse only confirmed writes |

### As strict, or rightly changed

| change | why |
| --- | --- |
| The oracle's settings in doubt, dada991f | It takes each server's last answer, and still demands equality in both directions |
| The oracle's bound on memory, dada991f | It is higher, but only for a cache's joiner that has held a snapshot in memory. It has the same formula with the snapshot's true size, far below the promised 256 MiB |
| The judge of tied sends, e0da97c5 | A skipped send must be tied, uncommitted, after the last that anybody delivered, and before a view that nobody read. Each condition has a doctored record |
| The fixtures' move to `viewsync-harness` | The limits, pauses, signals and assertions are the same. The cache's `kill` no longer checks the system call's result |
| `check/run --part` | CI's parts have the same fleets. A merge refuses a missing or repeated fleet. The full form now gives each fleet more CPU, so it says less about starved machines |
| Two tests of `restore` | They expected the bug. They now send `RESUME`, and read the same keys |
| The lab's write-off of commits, 16fa342a | It leaves out the same seconds as it did for stable sends, and only for faults done to whole machines |
| Planted bugs 1, 14 and 155 | Each has a scripted test in place of seeds. 4, 6, 45, 49 and the cache's follow the code |

### What [the last review](2027-01-08-review-of-changed-tests-3.md) left

| | state |
| --- | --- |
| 2. The scenarios pass with no auditor | **Stands.** The judge says so, and tests must pass without it |
| 4. The status page's headline | Restored. It must be "All is well", or complain only of slowness. A false warning beside such a complaint would still pass. It passed 20 runs of 20 on three crowded cores, with b8bb7256's programs |
| 5. A killed member that never read a view counts as resumed | **Stands.** The cure needs an allowance for a kill before the file was spent |
| 6. Planted bug 155 | Restored, by efa98515 |
| 7. The bound on forwarding's connections | **Stands**, as a trade |

### The objections on 1,000 machines

[Their reading](2027-01-08-ten-tidewells.md#ten-copies-on-1000-machines) is plausible, and the five differences between clocks are as it says. But **35 is a lower bound.** The judge lists at most three objections for each promise and group, and six groups reached that.
It lists those about deliveries in the order of the views, so none from an earlier view is hidden. The five early reports stand for 188 sampled deliveries, of which only those five were traced. So that run does not show promise 3.

## Promises

**Since b8bb7256,** no guarantee was dropped.

- Total order has a second exception: a lone durable founder may read replays that a later epoch lacks.
- One assumption is new: a refill has every confirmed sale, including those whose confirmation is still on its way. The limit on clocks moved from the costs to the assumptions.
- A durable group's new epoch may commit nothing for over five seconds, while the state is copied to a second server. It always could, and the page now says so.
- The cache's promises now hold "apart from the known issues", all of them at once.
- The page no longer says that the last full outside check failed. That is in `check/RESULTS.md`.
- The rewrite lost two limits, and so promised too much: that a replaced note does not count as remembering a move, and that a deadline can fail requests during a view change. Both are back.

**Since 9cd1684,** the released version, these are weaker too:

| promise | now |
| --- | --- |
| 4. One primary | A member that resumes counts towards the majority under a new name |
| 5. Five seconds | It holds only within stated round trips, bandwidth and CPU. Restarted members need a larger quorum |
| 6. Bounded memory | A founder, a rejoining server and a durable group each get more, up to 256 MiB for a snapshot. A member that lies can exhaust memory |
| A loss is reported | Not for the state of a lone durable founder |
| Joins | A join may slow or stop the senders |
| `init` and `force` | They need every server of the fleet to answer or be named, where `force` needed more than half |

The assumptions that 9cd1684 did not list are: no process is rolled back, a server that is called gone is erased, at most one disk is old, clients send each command once, a refill is complete, and at most one clock in a cache group is wrong. The changelog now points to them.

## What the authors did afterwards

`restore` now counts a group's keys only at a server that has loaded them all. No test stages that race.
The write from a lost epoch is a known issue, with a story that shows it. A cure would have each state list the epochs that it has passed through, and would then answer `INDOUBT` after any founding that was cut short, which is far more common.
`reload` still returns before a newly durable group's first checkpoint, and the manual now says so.

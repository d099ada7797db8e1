# A third review of the changed tests

Formats became tagged, total order was added, and the waves, the flush and the cache's forwarding were made cheaper.
This compares the tests, judges, limits, planted mistakes and promises of 200f0c4c with those of 3f87f21a.

**These verdicts are model-labelled.** The model wrote none of the changes, and built nothing. It read the differences, matched Rust tests by name,
tried whether each planted mistake applies, and gave the outside check's judges the doctored records of items 3 and 5. New tests were read only where they restore old ones.

No Rust test was deleted, ignored or newly made an expected failure. Four expected failures became ordinary tests, with the same scenes and limits.

## Weaker, worst first

| | change | how it is weaker | what would restore it |
| --- | --- | --- | --- |
| 1 | Mistake 210, after 56f919bf | Its patch no longer applies | Plant it in the new line, and take out the new guard in `remains.rs` too, as 250 does |
| 2 | `bench/scenarios/judge`, b99b9e17 | A missing auditor failed six scenarios. They now pass, with a line that says so. It does not look where `tests/lab.sh` and the outside check find the auditor | Look there too, or fail unless told to skip |
| 3 | A tied send that was refused unheard, 2221538a | The allowance is needed, and is only for a view that nobody read. But it also excuses a gap at a send that somebody delivered, which cannot have been waiting. A doctored record of that passes | Skip only sends after the last that anybody delivered in the view |
| 4 | `tests/status-page.js` | In four places "All is well" may now be any headline that has "Every group is whole". That was meant for stalls on a crowded machine, but lets any false concern or warning pass | Accept only the concerns that crowding causes |
| 5 | `resumed`, 89a128c4 | Stricter than at 200f0c4c, and item 6 of [the last review](2027-01-08-review-of-changed-tests-2.md) is nearly restored: the kill has its doctored case, and `protocol` fails a stop with no `left`. A killed member that never read a view still counts, and a doctored record of that passes | Drop `name in history.members` from `had_no_time_to_save`, but allow for a kill before the file was spent |
| 6 | Mistake 155, 89a128c4 | Its story stopped catching it, for a reason that was not traced. Durable seeds catch it through the log, so no test is known to hold the promise in a saved file | A story that stops a member of a group in memory between its promise and a lower ballot |
| 7 | The bound on forwarding's connections, 626e2734 | From 6 for each server to 13, since a row has eight relays. It gains a bound of 85 at any one server, and the manual has the new figure | It is a trade. Only fewer relays would restore it |

e0da97c5 restored 1 and 3. The patch of 210 applies again, though this review did not run it. For 2 the judge now looks in the right place, but still passes if no auditor is there. **4 to 7 stand.**

## Rightly changed

| change | why |
| --- | --- |
| The oracle's exemption for a paused sequencer, c2bfb5ef | It needs total order and the first rank, still demands a commit in the same time, and is listed as not promised. The rank is taken as the surge begins, so it could be stale after a view change |
| Odd seeds turn safe delivery into total order | No throw of the dice moves. Safe delivery without total order has half as many seeds as it had |
| The cache's tests on durable groups, d28553d6 | The assertions are unchanged, and `destroy_states` makes the losses that kills made. Groups in memory keep only the tests of stops, two of refills and three of overlaps |
| Two tests of moves delete `g.moving` | They restore a disk from before the move, which would not have that file |
| `remove_fails_while_the_roster...` and `a_resume_that_may_yet_take_effect...` | Each waits for the state that it assumed, and asserts the same. The test after the first has the old note |
| `a_group_that_crashes_whole...` | It overwrites its seats, since growth alone makes no checkpoint. It still demands one |
| Two tests of slow readers of channels | A smaller budget and larger messages reach the new limit. The first still demands exactly 476 missed |
| `made-up-servers` | 31,500 names of 8 bytes fill the frame as 36,000 of 7 did. Its limits are the same |
| Mistakes 16 and 139 | Each has a new story, where it had gone uncaught |
| The known issue of two distant sites, 63b7eff8 | It was already an expected failure. It keeps its distance and adds eleven, so a cure must hold for all |
| An overload run's groups have 16 GiB, 3abdc98a | A long overload sold more seats than the default holds. The load and the checks are the same, and other runs keep the default |
| The engine's samples and effects | Decisions gained causes, and the old sample is kept |

## As strict, or stricter

- **The stories** of 89a128c4, 63b7eff8 and the data path keep their assertions. Three arrange what chance had given, and the greeting's has a second delay beside the old one. The changes to the flush altered no story.
- **The restorations,** d33efa4a, are as the last review's table says. The modest client is looser by one place, and its first reply's place is no longer judged. The slow reader has fewer commands.
- **`status_blames_the_disk...`** also demands that the blame lasts. The other flaky tests were cured in the product, and are unchanged.
- **The on-sale's default load** has the same rates, popularity, share of claims, seats and faults. A claim is drawn by another call, so a seed gives other requests of the same kind.
- **The security scripts, the fuzzer's forge and the tests of nonsense** follow the new format. The forge now changes a real frame's values where it invented a tail. Its coverage was not compared.
- **Mistakes 17, 61, 74, 103 and 106** follow the code. The checks of `deploy/` cover the cache too. No scenario or limit in `bench/scenarios` changed.
- `tests/status-page.sh` has 170 s for 110, and a second fleet to show. `bench/large-group` computes the state's size, since there may be no checkpoint.

## Promises

None in `docs/promises.md` narrowed. These documented figures and rules moved:

- A light group's beat is 8 to 12 ms, and was 8.
- A member whose answer is behind a slow frame is not suspected for up to ten seconds.
- A connection may have 1 MiB unanswered, for 256 KiB. A channel keeps half of its budget, for 1 MiB.
- A dry run asks the application at eight servers of each kind, and not at all of them.
- Who holds a group up is sampled twice a second, and was five times.

One known issue is new, and has no test: an application that is evicted for one stall can stay out for 15 s.

## Switches, knobs and documents

- `MessageOrder::Total`, the lab's `--slowest` and the on-sale's `--nice` had their comments. `suspect_only_when_told`, `set_snapshot_bytes`, the on-sale's `--floor` and the simulator's `--total-order` now have theirs.
- No experiment's variable or print is left in the product. `VIEWSYNC_BUILD` is documented, and `STORY_SEED` is in the tests.
- No new text outside the journal keeps a diary. Older text names commits, in `docs/performance.md`, `docs/promises.md` and `docs/known-issues.md`.
  `check/README.md` and `bench/README.md` name an auditor's path outside the repository.

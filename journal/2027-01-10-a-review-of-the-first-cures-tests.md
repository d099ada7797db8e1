# A review of the first cures' tests

**The question.** A fault test's limits, timing and workload may not change because it failed, and a wrong test must be replaced by one as strict. Did the changes from 73ef9f96 to e5aa0394 keep to that?

The verdicts are model-labelled and come from reading: nothing was built or run, and the model wrote none of the changes. It read the diff of every existing test, rig file, simulator check, planted mistake and promise, and compared each new script in `tests/bugs` with the one that first showed its bug on 0.4.0. Of the other new tests, it read only the names of those that replace an old one.

## Weaker without reason

The worst come first. A busy host explains several of these changes, but each gives up more than that needs.

| Test | What now passes | Smallest mend |
| --- | --- | --- |
| The cache's `the_copies_of_a_command_for_every_group_wait_for_room` | A wait for room that never ends, which is the test's subject. All 120 commands may time out at 10 s, and a fresh `SCRIPT LOAD` then supplies the digest | Delete the `or_else`, so that one of the 120 must succeed, as before |
| `--moves`, in `note_answer` | Any assignment of a piece that its group did not serve makes the history forget that piece's sales, even if nobody has lost data. Before, that took a new epoch. Only the halt is tied to `has_cause` | Call `history.lose` only if `has_cause` |
| `roll.sh/2` | A wait of up to 5 s in the roll from 0.3.0. `roll-promptly.sh` keeps 1 s only for part 1, though it was part 2 that was measured at 1.07 s | Give `roll-promptly.sh` both parts |
| `an-audit-revives-a-longer-prefix`, `…-from-a-halted-group`, `…-from-its-new-group` | A wrong sale some seconds after `recover`, and before the refill. Buyers came after 4 s, and in the first two again 8 s later. Now they come at once, and next after the refill | Put the waits and the second round of buyers back, before `ending` |
| `a-group-is-created-before-the-audit` | A fleet that needs `recover` and a refill, though no group has lost data. The backup had to work unaided, and `ending` now repairs first | Require `verdicts()` to end with 0 before `ending` |
| `timeouts-on-a-stalled-group-delay-everybodys-dials` | A sixth of the load: 400 hang-ups in 12.1 s, where they had to come in 2.1 s | Wait until the last 2.1 s have had 400 |
| `a-crowd-on-fronts-under-faults` | Any number of connections that are closed with `BUSY`. Each was a failure, and no sale is required either | Count them, and fail if over 1% of connections end so |
| The cache's `news_that_is_too_large…` | `INDOUBT` for a large write in a healthy group, for a minute. The failure that this allows for was not reproduced | Allow one doubt |
| `hit` in `a-lone-servers-crash-spoils-a-repeated-restore`, `export-cannot-be-repeated-after-a-crash` and `known-A5-…` | A false success counts as a miss, and gets four plays where it had two: an exit with 0 after part of the keys, or an `OK` for a sale that the group lacks | Before calling it a miss, require all the keys, or that ann has had no `OK` |
| The cache's `assert_stays_unconnected` | Spare connections that take 175 s to close. The limit was 60 s | Keep the first `eventually`, before the wait for five quiet seconds |
| `dead-peers-replies-are-kept` | Replies that go only after 60 s, or after hundreds of further writes. They had 5 s and one write | Keep that form as a case, for quiet cores |
| `# shows: by chance`, on 33 of the 69 scripts that are expected to fail | A script that hangs or cannot be played, so it may rot. That is no weaker than on 73ef9f96, but more than chance needs | Excuse only "did not show". Take the mark from those that judge a size at rest, such as `files-stay-large-…` and `a-small-idle-group-…` |

## Weaker by a decided change of behaviour

| Test | What it no longer asks | Why |
| --- | --- | --- |
| `an-audit-gives-away-the-keys-of-a-cut-off-group`, `the-remedy-…` with `CASE=silent`, `one-command-recovers` | That recovery ends while a server is merely absent | [The roll call](2027-01-10-the-roll-call.md) waits for it. Each script goes on past the wait, and judges sales |
| The directory's seeds, and `a_survivor_that_missed_a_generation…` | That a fleet heals before its dead are named as gone | The same |
| `a-spare-brings-back-the-record-of-a-lost-fleet` | That an old record is harmless when it returns after the new adoption | `--absent` is refused, so the spare starts first. The script plays the old scene if that refusal ever goes |
| `known-A5-…`, `leftovers.rs`, `fences.rs` | That `--absent` works when no disk that answers has a group | The same refusal. A bystander group gets them past it. The order's format 7 is still checked, but with `--gone` |
| `a-merge-makes-status-forget-lost-keys`, `the-remedy-…` | That keys with no group are reported, and that a first backup fails | Such keys return to a halted group. A first backup of it succeeds with a warning, and may replace no earlier one |
| `cache-halts` under `--moves` | That a group halts only after its own loss | A group that is given a piece halts. The excuse then lasts for the rest of the run |
| The replica's `nonsense.rs` and `formats.rs` | That a joiner takes a state with a gap, and that a member goes on after an owner's message that it cannot read | Both now stop, which new tests require. A server's own state still loads |
| The lab's judge | That a backlog which is still shrinking is a broken promise | The run has no verdict, and exits with 2, so it still fails |
| The seeds with `--workers` | That a full group recovers in 5 s with budgets under 8 MiB | [They are new](2027-01-10-workers-in-the-simulator.md), and old seeds keep their budgets. But the workload was eased after 10 of 300 had failed, and no test has that case |

## As strict, or stricter

| What | Verdict |
| --- | --- |
| `docs/promises.md` | No promise is softened. The thirty syncs now apply only above 350 ms, and the roll call's promise replaces a warning |
| `a-forced-source-*`, `an-audit-overlooks-a-stopped-group`, `recover-misses-…`, `two-losses-…`, the other `an-audit-*` | Stricter. They go past any refusal, until the keys are served |
| Longer time limits | None is above the old default of 240 s. The default is now 115 s |
| The runner, and the other uses of `hit` | Stricter. No failure is played again, cases are played, and an open bug with no mark of chance must show |
| `import-is-shed-…`, `epoch-justified`, `stored-formats.sh`, the restarts model | Stricter |
| `flushed-script-comes-back`, and the other waits for a state | As strict for their bugs |
| Planted mistakes | Two went with the audit, and eleven new ones break the roll call. The others plant what they did |

## What was mended

Every mend in the first table was made but the last, and each changed test passed once on a busy host. The simulator passed 200 seeds with `--moves`, 100 with `--durable` too, and 60 with `--workers`. The three `an-audit-*` scripts keep their immediate buyers beside the later ones, and the crowd must now also make a sale. None of the mended tests was run against a build that has its bug. Two things are owed: the mend of `# shows: by chance`, and a soak that plays `dead-peers-replies-are-kept` with `CASE=promptly`, which judges speed and so far runs only by hand.

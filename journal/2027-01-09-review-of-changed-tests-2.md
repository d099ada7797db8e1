# A second review of the changed tests

These verdicts are a model's, which wrote none of the changes. It read what was modified or deleted from 228678b9 to 08003f02, and built nothing. A verdict is by reading unless it says that something ran. Runs used ready-made programs, mostly debug builds, on three cores of a busy machine. No Rust test or planted mistake ran. No model in `spec` changed.

## The simulator's checks of a new epoch

**`epoch-keeps-applied` and `epoch-keeps-stable`: the check was wrong.** Seed 92300270 ran before and after. The gone server starts 14 ms before the epoch, against the standing assumption that it stays stopped until the command ends. Its send is lost, the epoch reports a possible loss, and the server sets its state aside. `origin` is unchanged, and would catch a false `nothing-lost`.

**`epoch-justified`: the check was wrong, but the exemption is too wide.** Seed 2614 ran after the change, and still has its fault. Both gone servers start during the order, neither resumes, and a possible loss is reported. But the check now skips any member that awaits consent, even one that no order named. It should skip only those that the order passed over.

## Weaker

| change | why | what would mend it |
| --- | --- | --- |
| After seed 95302032 failed, the simulator's operator says `--gone` in place of `--absent` | The seed ran: with both absent servers dead, `force` says `nothing-lost` without a committed send. The manual calls that word false, but the promises read as if being stopped were enough. The new rule also fires whenever the product's plan rests on an older epoch, forced or not | Report a possible loss unless four fifths answered. Failing that, narrow the rule, and keep the seed as an expected failure |
| Half of the simulator's old disks are now recognisable copies | The harder fault comes half as often, and a copy lets the operator force | Take the copies from the share of kept disks |
| After seed 369 failed, no disk is rolled back if that would undo the last fence | It mostly replaces a wider exclusion, and an expected failure shows the case. But the seed passes because the fault is skipped | Say so in W19's record |
| The test of another cluster's note now reuses a whole directory | A lone note, or a directory of 0.2.0, still halts a healthy group. Its test and its row have gone | Keep both tests, and the row |
| The promised 512 KiB now count four bytes more for each message | It was written before P34's cure, and is the part that the cure leaves. The new story sends 1,020 bytes to fit | Allow for those bytes, or list them as what is left of P34 |
| H23 and P27 left the known issues | A capture of over 3.5 s still evicts. A quick return fails after two views, and the manual was changed to fit | List what is left |
| `a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones` | Its runaways share one text, so they use one of the two trials. Beside eight runaway clients, a script of 2 ms ran and waited up to 2.7 s. A shorter one waited under 0.2 s. The manual says one or two runs | Forgive a script that once ran long, and test different texts. Or put the row back |
| H36's script is listed under H134 | It can no longer fail, so it does not guard H36's cure | List only a form with `PAUSE=1` |
| The new durable fleets of the short outside check leave out bouts that meet P109 | Nothing older is lost, but a fault is kept out because it fails | Put them back with the cure |

Four things are missing from the documents:

- `no-creep` failed twice on memory in `cache-small-durable`. That is unexplained, and is not a known issue.
- Seven seeds of `--durable --cache` failed on earlier commits, and the known issues do not lead to them. In 81010388 a second `force` reports no loss, which resembles 95302032. They were not replayed.
- The promises say that a gone server of 0.2.0 resumes "if it reaches nobody". It is enough that it reaches nobody with the record.
- Their list of costs lacks the `force` after a lone founder's lost disk, and beside a copied or garbled note.

## Justified by a cure

- **W51.** The lone founder's story gives a `force`, and demands that the loss is reported.
- **W50.** The simulator and the outside check allow `force` beside a copied note. Mistake 50 names a new story. The test of a power cut links its note.
- **W19.** Two expected failures now pass. The restored survivor's has a different fleet, and its incurable form is still an expected failure. The rebuilt server's test loses only its note.
- **W78.** Tests take the epoch from `status` again, and assert the same.
- **P40.** The script demands one exact error, where it demanded none.
- The starved script's host tells its processor time. The founder's readiness is tested in the library, so that test no longer shows that the cache asks for it.

## As strict, or stricter

- The simulator has no excuse for a dead disk or a lone founder's order, and has more disk faults. The other refitted mistakes make the same mistakes. H61's story keeps its 60 steps. Three more expected failures must now pass, unchanged.
- Its operator forces beside a garbled note. Seed 95301471 ran, and `status` did ask for that `force`.
- `one-primary` is stricter, and so is the check of a truncated save. `forced-view` keeps its 5 s. `no-creep` allows a durable group the manual's 65 MiB of files, and judged no durable fleet before.
- Slow senders are back to 7 s. The other changed scripts, rigs and tests demand the same or more.
- `gone-servers-of-0.2.0-resume` moved to a larger fleet. Its first form ran too: it sold 100 seats twice before the cure, and none after.

## "No cure is known"

| row | verdict |
| --- | --- |
| W19, every record lost | Sound: the disks equal those of a run that must restart. The durable story has only one server of five answer, so only the one in `resuming.rs` isolates the case |
| W19, four fifths | Sound, while a restart need not wait for the whole fleet |
| W19, cut-off servers of 0.2.0 | Sound, since no new code runs there. The script ran and showed it, and its control did not |
| P103 | Plausible, but the argument is one sentence in W100's record, and does not name it. The script ran and showed it, and its control did not |
| W110 | Sound while a write is confirmed after one sync. Syncing an end mark before each confirmation would tell damage from a tear, at the price of a second sync. The record should say so |
| W46 | Sound. Its script ran, and the server got the same bytes from both programs |
| H39, H40 | Sound if the libraries behave as described. Their source was not read |
| P35 | **Not sound.** Taking format 6 was undone because it lost W78's cure. That cure now holds in every format, so the reason has gone. `force` could also refuse until the file names a format. It belongs among the open bugs |

## Three checks that were owed

- **H45's script is as strict as its original.** It has the same 600 names, 50 s and limit of 3 s. Both ran on 0.2.0, and had a member out for 10 s. The new one had none with the cure, or in its control. It no longer starts a server on the large file, and neither form bounds the threads, of which there were over 600.
- **`a_large_reply_is_written_over_many_turns` is justified by its cures.** A crowd still gets 32 KiB a turn, and the skipped turns are demanded exactly. It demands a shorter first turn, but not that it is 1 KiB, nor that readers skip turns.
- **`tests/bugs/run` is stricter.** It ran on stand-in scripts. One that shows its bug fails, and so does one that twice cannot be played. Two leniencies remain. A script that times out or throws once is played again in silence, so a rare hang passes: retry only a missed window, and print it. And a listed script passes whatever it does, even if it cannot be played.

## Mended since

The first row is cured as W103, and the simulator's operator is as it was. The promise of 512 KiB is as it was. The known issues have the remainders and P35, and the promises have the new costs, but for a lone founder's lost disk. The rest stands.

# Review of the tests that changed since 0.2.0

These verdicts are a model's, which wrote none of the changes. It read what was modified or deleted from 106a1f9c to d5d2419f, and compared the syntax trees of the scripts in `tests/bugs` with their originals. It built nothing. A verdict is by reading unless it says that something ran.

## Weaker

| change | why | what would mend it |
| --- | --- | --- |
| The simulator's operator forces whenever a founder says that it lacks consent | Nothing checks that, so a wrong fence or objection is hidden | Check it against the simulator's own records, as for the other causes |
| It heals outsiders for a founder with no witness | W50's cure justifies that, and the clock runs on. But the product's own status sets it off, and dead outsiders return before the operator can try `force --absent` | Sometimes leave them dead |
| An old disk keeps its record of orders | A real one loses it, as in the model | Drop it, as for an empty disk |
| No disk is restored while a gone server has its files | A group that is not durable did get old files after a `force`. The seed that failed was a durable one | Limit it to durable runs, or show the other case in a story |
| `tests/bugs/run` passes a script that cannot be played, in four folders, and tries any such script twice | The original failed. A timeout or any exception counts as that, so a hang can pass | Excuse only a missing tool or device |
| `any_number_of_slow_senders_*` allows 15 s, not 7 | The limit rose with a change of the product. The test is newer than 0.2.0, and the reason is recorded | Keep the old case too, and give each case its own bound |
| `the_gone_found_no_epoch_on_one_log_beside_an_empty_disk`, also newer than 0.2.0, was replaced | Its successor makes another fault | Keep both |
| The promise check's patch exempts a view of one from `one-primary`'s new rule | The mend exempts only a roster of one | Test the roster |

Durable seed 92300270 ran and still failed. No expected failure shows it.

## Weaker, and mended since

- After seed 92001423 failed, calm restarts first deleted every record of an order. That excuse is gone, and the bug is open.
- `check/` avoided cutting off exactly a file's stamp, and doctored no restart that is lossless but not provable.
- W46's script passed because it was given a receipt. A second one has none, and is expected to fail.
- `one-wrong-replica-stops-every-right-one` was an earlier draft, which passed if any replica answered. The tester's final one is back, and passed six runs.
- The model had no counterexample for gone servers beside an old disk.

## Justified by a cure

- **`force` proves nothing (W34).** Stories, an operator's test and three scenes of `check/` now expect or allow a possible loss. They put nothing back, and demand the same sales. Mistake 148 is inverted. In seeds, such an epoch is now held only to the weaker checks for one that admits a loss.
- **Silence is no consent (W19).** Three stories have more outsiders. An empty disk keeps its record of orders where the promises assume that, which an expected failure covers. H45's script adds its names by a reload, and still showed the bug on 0.2.0.
- **No witness needs the whole fleet (W50).** Two stories first demand the wait.
- **No `auto_init` for durable groups (W38).** The on-sale test runs `init`.
- **H40** runs the manual's new settings, as its issue asked, and no longer passes on a sentence.
- **H34's** stand-in for btrfs has the NOCOW flag. The script ran, and showed the bug on 0.2.0 and not with the cure.
- Not decided in advance, but each follows from its cure: a second ballot and its rest take 100 ms more each; `force` is refused for settings that no server has seen; a paused forwarder asks again; only SIGINT ends a save, where promise D2 said any second signal; `CLUSTERDOWN` is bare, and its reason is read from `INFO`; simulated buyers resume on a new connection; new groups start in format 7; a founder's story stalls both survivors; -0 and long numbers' digests left the comparison with Redis for the engine's own tests.

## As strict, or stricter

- The simulator's old excuse is deleted, the gone return unerased, and `force` meets old disks. Three expected failures must now pass.
- The model asks on any network, and five counterexamples must now hold. `ignores-later-epoch` is paired with `no-fence`: when run, each alone held and the pair failed.
- The refitted planted mistakes make the same mistakes. They were not replayed.
- The other scripts and rigs, the tests of the store, notes, backups, formats, clients and manifests, and the patch's mend of `writeOff`.
- What `docs/promises.md` gives up is the recorded cost of W19, W34, W50 and W51. The wait for `force` after a failed or undone order is a regression, and a known issue.

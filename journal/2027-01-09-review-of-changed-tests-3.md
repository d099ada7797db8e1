# A third review of the changed tests

Model testers judged the tests that changed after 0dbc9934, each beside the cures that it tried to break. None wrote those changes. Most verdicts are by reading.

## Weaker, and still so

| change | why |
| --- | --- |
| `the_state_of_another_identity_is_never_overwritten` also erases the records of orders | It no longer tests a recovery with the records kept |
| `an_owner_whose_application_is_far_behind_loses_its_keys` lets a takeover finish | An assertion became a bounded wait |
| `epoch-justified` skips a server that any order passed over since its epoch | Narrower than skipping all that await consent, but looser for an epoch with no order. It followed seed 131003520 |
| Every simulated server has a warrant | Only one story runs without |
| `a-refill-through-0.2.0-outlives-a-restore` has its old server outside the group | `restore` now refuses the first form. No script has an old member that is not the owner |
| `a-deleted-record-still-withholds-consent` demands a wait | Stricter on safety, but it no longer demands a restart beside a dead server |
| `force-lowers-the-format-and-the-backup-no-longer-fits` demands advice that works | The tester's demanded that the first restore succeed. This is its author's own verdict |
| A commit may take four steps of the disk, and not two | The price of W110's cure |
| The late write's script has more kinds of load | Only half of its rounds pause near 10 s |

## Found weaker, and mended

The store's `is_reported`, the message of 0.2.0's torn log, the test of runaway scripts in one batch, the epoch of a `HALT`, the split on disjoint rosters, and a simulator that ran only format 7.

## As strict

- `deploy/stale-address-evicts` replaces a reviewer's case that can no longer be played, since W38's cure refuses its `auto_init`. It runs `init`.
- `python-post-init-runs-again-on-commands-and-results` also accepts two documented refusals.
- `tests/bugs/run` no longer plays a script again after a hang.
- The older promise check's two rules, and [the models' searches](2027-01-09-acceptors-in-every-search.md).

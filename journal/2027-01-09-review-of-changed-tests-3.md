# A third review of the changed tests

Model testers judged the tests that changed after 0dbc9934, each beside the cures that it tried to break. None wrote those changes. Most verdicts are by reading.

## Weaker, and still so

| change | why |
| --- | --- |
| `epoch-justified` skips a server that any order passed over since its epoch | Narrower than skipping all that await consent, but looser for an epoch with no order. It followed seed 131003520 |
| Every simulated server has a warrant | Only one story runs without |
| `force-lowers-the-format-and-the-backup-no-longer-fits` demands advice that works | The tester's demanded that the first restore succeed. This is its author's own verdict |
| A commit may take four steps of the disk, and not two | The price of W110's cure |

## Found weaker, and mended

The store's `is_reported`, the message of 0.2.0's torn log, the test of runaway scripts in one batch, the epoch of a `HALT`, the split on disjoint rosters, and a simulator that ran only format 7.

More were mended later:

- `the_state_of_another_identity_is_kept_by_force_if_the_false_order_is_remembered` recovers with the records kept.
- `a-deleted-record-still-withholds-consent` demands a restart beside a dead server again, once the server has seen the group run.
- `an_owner_whose_application_is_far_behind_loses_its_keys` has its assertion back. The others take more turns, but all while the owner answers pings. It passed 15 runs of 15, and failed 6 of 6 with the rule taken out.
- `a-refill-through-a-member-of-0.2.0-outlives-a-restore` has an old member that is not the owner.
- The late write's script hangs each of its three kinds of restart for 9 to 12 s, and then again briefly. Half of its buyers have their first pace again. It still gets few `INDOUBT`s, so it is [no test of W25's cure](2027-01-09-the-caches-last-leads.md).

## As strict

- `deploy/stale-address-evicts` replaces a reviewer's case that can no longer be played, since W38's cure refuses its `auto_init`. It runs `init`.
- `python-post-init-runs-again-on-commands-and-results` also accepts two documented refusals.
- `tests/bugs/run` no longer plays a script again after a hang.
- The older promise check's two rules, and [the models' searches](2027-01-09-acceptors-in-every-search.md).

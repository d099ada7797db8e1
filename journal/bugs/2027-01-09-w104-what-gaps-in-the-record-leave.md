# W104, W105, P105, P106, and what is left of W39, W50 and P37

**Found by** model testers of [the cure for forgotten orders](2027-01-09-w19-forgotten-and-outdated-fences.md), and of backdated files. Each script showed twice, and passes with `CONTROL=1`. Each bug has its own file for what was then tried. The causes are by reading.

| bug | cause |
| --- | --- |
| W104 | `has_forgotten_nothing` takes a directory that has `known-rosters.json` and no `known-orders.json` for whole |
| W105 | The roll of a server of 0.2.0 has no fences, and the gone go by it. It shows in about one run of three |
| W50 | A note with no stamp passes for an original. A sleeper that runs 0.2.0 ignores `is_restored` |
| W39 | `is_backdated` needs every file to be backdated, and `rsync` leaves unchanged files alone |
| P105 | `Fences::pool` closes a gap only with four fifths of the fleet that have none, and counts the newcomer in the fleet. `status` does not name the gap |
| P106 | `Fences::complete` has an outsider that missed the return of the gone veto their restart |
| P37 | `fenced` asks only the roster in the keeper's own file. An epoch of `auto_init` has no marks |

P105 and P106 came with that cure. It stays, since the bug that it ended sold seats twice.

A fleet of 40 with no durable group also lost its record as its disks were replaced one by one. That no longer showed after the cure for late volumes, and `tests/bugs/recovery/new-disks-wear-away-the-record-in-a-large-fleet` guards it.

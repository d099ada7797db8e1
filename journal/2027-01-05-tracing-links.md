# Tracing what the review left open about links and the library

Each of these was recorded or suspected, and had no reproduction.

## Bugs

| what | outcome | test |
| --- | --- | --- |
| A reload could deadlock with an application that has the fleet borrowed | It did, and in the most natural use: joining groups while reading them from `watch_fleet().borrow()`. The reload held the node's lock while it waited for the borrow, and `join` also reads the fleet again. The application now watches a copy, which is written after that lock is released | `a_server_can_be_called_during_a_reload_by_one_who_has_its_fleet_borrowed` |
| `tally.py` shared a pool of 100 connections between counts and snapshots | With the pool full, a snapshot was neither given nor aborted, and a count got no HTTP answer. Snapshots have a pool of their own, and such a count is refused. Java's pool waits, which only delays | `examples/python/test_tally.py` |
| Both `Tally` examples exited on `left off-roster` | They keep trying `JOIN`, as the manual says | the same, for Python only |
| `seats.rs` went on selling after `may-have-lost` | It now stops with an error | none |

The tests fail without the fixes. None costs anything, or changes a format.

## Not bugs

**Two slow steps together.** A learner's leave takes 3 s, and a founder's lost round 1 s. Together the group forms anew in 4.08 s, counted from the first fault:
`a_learners_slow_leave_and_a_founders_lost_round_fit_in_five_seconds_together`. The third step, a reboot inside a handshake, was a bug, since it could hold a caller for 16 s. It [now holds one for 2.5 s at most](2027-01-05-p2-stalled-handshakes.md).
That time and the leave's both run from a fault, so they overlap and do not add up. That much is from reading: a simulated machine that reboots resets its callers, so a story of it passed without the fix and was dropped.

**A relay carries 256 splices, and a view of 40 that is split but for one member needs 380.** The smaller side lacks direct paths to a majority, so it has no claim to its places. The larger side keeps all of its own, its sends become stable throughout,
and the view is whole after the heal: `a_view_of_forty_that_is_split_but_for_one_member_goes_on`.

**A group with a very short `evict_after_ms` makes its server count as stalled in every group.** With 4 ms beside the default, and stalls of 3 to 40 ms, a silent member is still dropped in time, since [H2's fix](2027-01-05-h2-stalled-server-never-accuses.md) limits what stalls excuse:
`a_very_impatient_group_keeps_no_other_from_dropping_a_silent_member`.

## Not reproduced

**48 attempts found their connection broken at an unharmed server,** once, at cb11c4b. Four runs of that on-sale beside 16 busy loops had 6.5 million attempts time out and 5.5 million refused at unharmed servers, and none found its connection broken.
The old run's records are gone, so its cause is not known. By reading there are two ways that need no fault of the server's. The front end learns that a kill has broken a connection only when it next uses it, which on a lagging harness may be after the fault has ended.
And a client that takes no reply for 30 s is closed, as documented, while that run's slowest buyers waited 54 s.

**85 committed sends were missing from the final states of one random run of the Rust API.** That was not looked into again. The review's 96 further runs of the seed were clean.

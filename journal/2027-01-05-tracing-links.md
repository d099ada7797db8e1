# Tracing what the review left open about links and the library

Each of these was recorded or suspected, and had no reproduction.

## Bugs

| what | outcome | test |
| --- | --- | --- |
| A reload could deadlock with an application that has the fleet borrowed | It did, and in the most natural use: joining groups while reading them from `watch_fleet().borrow()`. The reload held the node's lock while it waited for the borrow, and `join` also reads the fleet again. The application now watches a copy, which is written after that lock is released | `a_server_can_be_called_during_a_reload_by_one_who_has_its_fleet_borrowed` |
| `tally.py` shared a pool of 100 connections between counts and snapshots | With the pool full, a snapshot was neither given nor aborted, and a count got no HTTP answer. Snapshots have a pool of their own, and such a count is refused. Java's pool waits, which only delays | `examples/python/test_tally.py` |
| Both `Tally` examples exited on `left off-roster` | They keep trying `JOIN`, as the manual says | the same, and `examples/java/test_tally.py` |
| `seats.rs` went on selling after `may-have-lost` | It now stops with an error | `tests/seats-example.sh` |

The tests fail without the fixes. None costs anything, or changes a format.

## Not bugs

**Two slow steps together.** A learner's leave takes 3 s, and a founder's lost round 1 s. Together the group forms anew in 4.08 s, counted from the first fault:
`a_learners_slow_leave_and_a_founders_lost_round_fit_in_five_seconds_together`. The third step, a reboot inside a handshake, was a bug, since it could hold a caller for 16 s. It [now holds one for 2.5 s at most](bugs/2027-01-05-p2-stalled-handshakes.md).
That time and the leave's both run from a fault, so they overlap and do not add up. That much is from reading: a simulated machine that reboots resets its callers, so a story of it passed without the fix and was dropped.

**A relay carries 256 splices, and a view of 40 that is split but for one member needs 380.** The smaller side lacks direct paths to a majority, so it has no claim to its places. The larger side keeps all of its own, its sends become stable throughout,
and the view is whole after the heal: `a_view_of_forty_that_is_split_but_for_one_member_goes_on`.

**A group with a very short `evict_after_ms` makes its server count as stalled in every group.** With 4 ms beside the default, and stalls of 3 to 40 ms, a silent member is still dropped in time, since [H2's fix](bugs/2027-01-05-h2-stalled-server-never-accuses.md) limits what stalls excuse:
`a_very_impatient_group_keeps_no_other_from_dropping_a_silent_member`.

## Not fully traced

**48 attempts found their connection broken at an unharmed server,** once, at cb11c4b. It recurred in two of six runs of `starve.sh` with 16 busy loops, 266 and 155 times. Both were at f602d64, with buyers waiting a minute.
The second logged how every client's connection failed. No server closed one for a timeout, for unread replies or for any other limit. The only failures were 11 broken pipes, in which the client had hung up first.

So the evidence points to the harness. It calls a server unharmed unless it is the latest victim, and learns that a kill has broken a connection only when it gets round to it. On each such late error `FrontEnd::classify` also drops whichever connection
is then current, which would give those broken pipes. The broken attempts were not matched with the kills one by one, so that is not proved.

Those runs also suggested that the sale had become worse under this load. 78766f6 answered every buyer, with a median of 0.9 s. f602d64 left 11,160 and 5,764 of 400,000 unanswered, bba742e 773, and b1f0d47 165, with medians of 16 to 26 s. But only the first was a release build, and [side by side the two do alike](bugs/2027-01-05-h5-fleet-never-recovers.md#attempts-to-break-the-later-changes).

**85 committed sends were missing from the final states of one random run of the Rust API.** That was not looked into again. The review's 96 further runs of the seed were clean.

## Attempts to break it

An independent reviewer ran the examples. Three `seats.rs` sold 93 seats, none twice, through two kills and a pause. When two were then killed together and restarted, the third stopped with "sales may be lost", and nothing more was sold.
Of three Java members, one was taken off the roster and put back by reloads. It joined again, and had the count that it had missed. `tests/sidecar-examples.sh` passes. The copy of the fleet was only read, and no lock is taken in both orders.

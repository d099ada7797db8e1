# One failed read of `known-orders.json` kept a group from resuming

**Found by** the test that fails each disk call in turn, in 1 of 570 lives. No release had the bug.

**How it showed.** After a stop and a start, both servers loaded their logs, and then called each other silent for good.

**Cause.** A list that could not be read counted as corrupt until the next start, and a server without its list of orders consents to nothing.

**Fix.** An error of the disk now stops the start, as it does for a note. Only a list that was read and makes no sense counts as corrupt.

**Tests.** `no_failed_disk_call_loses_a_write_or_keeps_the_group_from_serving` in `crates/viewsync/src/data_dir/every_disk_call`.

**Failed runs of that test.** At first it counted calls afresh for each attempt to start, so that every attempt failed. Another run was cut off after six minutes, since a life waits 4 to 5 s for its move, and often 7 s for the stop that follows it. Neither wait has been traced.

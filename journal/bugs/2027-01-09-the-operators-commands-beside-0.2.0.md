# W30, W70 and W24 remained beside servers of 0.2.0

**Found by** model testers: W70 with a script, and the others by reading. Each cure rested on something that only a new server reports.

## W30: `reload` succeeded before a group was durable

Against three servers of 0.2.0, `reload` exited with 0 a second before the first checkpoint of 250 MiB had ended.
Such a server does count the wait for its log as lag. So `reload` now waits until each old member's lag is less than the time since it first saw the change installed. That costs one more look, or 200 ms.
Waiting for a checkpoint to be counted would not work: a restarted server has a whole log, and counts none.

**Test.** `an_old_build_is_awaited_while_it_has_lagged_for_as_long_as_the_view_has_stood`.

## W70: a backup from after a loss replaced the only copy

An owner of 0.2.0 does not name its group's last loss, and `backup` took that for no loss. One key replaced 100.
It now records the view's own epoch as the last loss, unless that is the group's first. So after any recovery under 0.2.0, the old file is replaced only if the new copy has all its lasting keys.
A loss during a run [was cured later](2027-01-09-w70-backup-after-a-loss.md).

**Test.** `tests/bugs/operator/backup-through-a-0.2.0-owner-replaces-the-only-copy`, with `OLD_BIN` set to the released programs.

## W24: a state from 0.2.0 lacked the era of a `HALT`

Release 0.2.0 begins no era at a `HALT`. A new member that took a halted state from it, and became the owner, accepted a `RESUME` on a connection from before the `HALT`.
A halted snapshot now says that it counts halts. A member that gets one without that mark, or a `HALT` with no number, acts as if a `HALT` had just come. It goes back to the common count at the next `RESUME`.
The operator may have to reconnect. An owner that itself runs 0.2.0 still shuts nobody out.

**Test.** `a_halted_state_from_the_release_that_counts_no_halts_is_resumed_only_on_a_later_connection`.

# W8: the printed cure for two primaries destroyed other groups

**How it showed.** `status` said to stop every server of the discarded side and empty their data directories. In the review's reproduction those servers were also the whole of a healthy group, which lost all 40 of its sales.

**Cause.** The advice in `overview/remedy.rs` was written for servers with one group.

**Fix.** It now says to restart them one at a time, to delete only `GROUP.note`, and to wait for their other groups, which it names. The risk names each group that has no other running member to give the state back.
A side that is still serving would take its restarted servers back, so in that case the advice says to leave the group out of their files meanwhile. The advice for leftover state says "one at a time" too.

**Test.** `the_cure_for_two_primaries_spares_and_names_the_other_groups_on_their_servers`, in `viewsync-ops`.

**Cost.** The cure takes one restart after another.

## Tests that changed

`two_primaries_stop_and_say_so_until_one_side_is_discarded` looks for the new words in place of the old.

## Attempts to break it

An independent reviewer read the advice and reran the review's reproduction, which no longer shows the bug. The story `whichever_side_is_discarded_the_other_goes_on_and_survives_its_next_recovery` follows the cure for one group, one restart at a time and for either side, and held.

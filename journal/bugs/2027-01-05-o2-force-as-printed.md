# O2: the `force` that `status` printed could fail

**How it showed.** Twice in the promise check, in piles of faults with mixed files.

1. `force` exited with 1, saying "this server takes no part in the group", although it had taken effect.
2. `force` was refused because one file had "other settings".

**Causes and fixes.** Neither run was kept, so both were traced by reading, and then reproduced by the tests below with the same messages.

1. `Server::found` looked every 20 ms for its server to be in a primary. If the files asked for a roster without the founder, the group could form, move on and drop it between two looks.
   A founder that is no longer in the group has now succeeded if its note is of a new epoch, since it notes one only when that is live.
2. The cache's veto judged the operator's file, and so demanded that every server had the same one. It now judges the plan's own configuration (see W9), so `force` compares no files.
   Nor is `force` refused because the operator's file would be refused as a reload. `init` still makes both checks.

**Tests.** `an_order_has_succeeded_although_its_founder_has_left_the_group_since`, and `force_is_not_refused_for_files_that_its_plan_does_not_use`.

**Cost.** None.

## Attempts to break it

An independent reviewer read both fixes, and found nothing wrong with the first. The second removed a check that had kept `force` from reviving a group on keys that the file gives to a silent one. That is mended, and the journal's entry for W9 has the test.

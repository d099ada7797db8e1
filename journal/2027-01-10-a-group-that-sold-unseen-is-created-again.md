# A group that sold unseen is created again

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** The directory's servers crashed during `create`, once the group had been ordered. It started and sold, and then lost its three disks. When the directory returned, its record was not in doubt. `recover` failed, and both it and `status` said to remove the group and create it again. It opened empty, and all 100 seats were sold again. That breaks the cache's seventh promise. If one disk survives, the group is forced and halts.

**Cause.** The record has the group as `Starting` until the controller hears that it runs, but the group serves without waiting for that. `Keeper::check_plan` refuses to force such a group from nothing, and `why_not_started` does not say that it may have run.

**What to try.** Let `force` start it, halted, with the `app` table of its entry. Offer `remove` only for a group that is known to have served nobody.

**Test.** `tests/bugs/managed/a-group-that-sold-unseen-is-created-again`.

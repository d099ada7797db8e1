# A group that sold unseen is created again

**Found by** a model tester. 0.4.0 has it too.

**How it showed.** The directory's servers crashed during `create`, once the group had been ordered. It started and sold, and then lost its three disks. When the directory returned, its record was not in doubt. `recover` failed, and both it and `status` said to remove the group and create it again. It opened empty, and all 100 seats were sold again. That breaks the cache's seventh promise. If one disk survives, the group is forced and halts.

**Cause.** The record has the group as `Starting` until the controller hears that it runs, but the group serves without waiting for that. `Keeper::check_plan` refuses to force such a group from nothing, and `why_not_started` does not say that it may have run.

**Fix.** Such a group is forced like any other that has lost its disks, and `status` offers that first. Two ways there need an edit, which was refused for a group that has not started: new servers if all its own are gone, and `movable` during a doubt. Once the order can no longer be carried out, an edit now marks the group as started. The model of a group's life allows `force` at that stage, and its searches end as before.

| Other option | Why not |
| --- | --- |
| Serve only once the record has the start | It needs a new kind of halt in every application, and ties a new group to the directory. |
| Have the controller mark every failed start | It cannot tell for servers that never return. |

**Cost.** After a `create` that was merely cut short, `recover` starts the group halted. To remove it and create it again still works. **Left.** `remove` does not refuse such a group.

**Test.** `tests/bugs/managed/a-group-that-sold-unseen-is-created-again`, also with `CASE=gone` and `doubt`. `a_group_waits_to_be_joined_and_is_not_started_by_a_later_process` demanded the refusal. It now demands the offer, and a report of loss.

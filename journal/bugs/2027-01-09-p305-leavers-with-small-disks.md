# P305. Leavers with small disks block a move that also makes a group durable (open)

**Found by** a model tester, with `tests/bugs/operator/leavers-with-small-disks-block-a-move-to-durable`. The group serves meanwhile, and two edits get there: the roster first.

**Cause.** Settings change before the roster does, so the leavers would need logs. A member with no room for one does not ask for the change.

**No cure was built.** Durability could wait until the leavers have gone, as the format does. But a coordinator that runs 0.2.0 would not wait, and the leavers would then lose their votes, which is [H35](2027-01-09-h35-made-durable-on-full-disks.md). So it could hold only in format 7, which the simulator does not run.

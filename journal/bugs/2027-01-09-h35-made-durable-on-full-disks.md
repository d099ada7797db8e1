# H35: making a group durable on full disks stopped reads

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Every request got `CLUSTERDOWN`, and turning the setting off again did nothing.

**Cause.** No member of a durable view votes or confirms a barrier before its first checkpoint.

**Fix.** A server refuses a reload that makes one of its groups durable unless its disk has room for twice the state, and 4 MiB. Letting a member vote without a log was rejected on paper: the cure of W17 rests on its not doing so.

**Tests.** `tests/bugs/disks/making-a-group-durable-on-full-disks-stops-reads`.

**Holes in that cure.** It judged each group alone, missed a file that came by a restart, and took a sidecar's state for empty.

**Second fix.** However its file came, a member asks to be durable only while its disk has room for the logs of all such groups. It finds each size by a snapshot whose parts it counts and drops. Every member that stays must ask, so the group serves as it was meanwhile, and `status` names the server. A reload is still refused at once if the known sizes do not fit.

**Tests.** `tests/bugs/disks/groups-made-durable-beyond-their-room-stop-reads`, also with `CASE=restarts`, and `tests/bugs/recovery/a-sidecars-group-is-made-durable-without-room`. All three failed before.

**Cost, and what is left.** One more snapshot at each member when a group becomes durable, and one a minute while it waits. The room is not reserved, so the group still waits for room if the disks fill while the first checkpoints are being written.

# H35: making a group durable on full disks stopped reads

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** Every request got `CLUSTERDOWN`, and turning the setting off again did nothing.

**Cause.** No member of a durable view votes or confirms a barrier before its first checkpoint.

**Fix.** A server refuses a reload that makes one of its groups durable unless its disk has room for twice the state, and 4 MiB. Letting a member vote without a log was rejected on paper: the cure of W17 rests on its not doing so.

**Tests.** `tests/bugs/disks/making-a-group-durable-on-full-disks-stops-reads`.

**Cost, and what is left.** The group still waits for room if the disks fill between the reload and the checkpoint, if the new file comes by a restart, or if the application does not give the size of its state.

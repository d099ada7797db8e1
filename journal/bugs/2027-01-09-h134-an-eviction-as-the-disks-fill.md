# H134: an eviction as the disks fill stops reads

**Found by** H36's script, on a crowded machine. **It is open.**

**How it shows.** The view has two members and an owner, and every `GET` gets `CLUSTERDOWN` after 10 s, until there is room. The seat was still there afterwards.

**What is known.** `tests/bugs/cache/full-disks-stop-reads` showed it in four runs of five once a member was paused as the disks filled, at the seventh to the eleventh filling. That member need not be the owner. `PAUSE=1` pauses the owner. The cause is not traced, and no fix has been tried.

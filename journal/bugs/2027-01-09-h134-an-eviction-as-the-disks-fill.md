# H134: an eviction as the disks fill stops reads

**Found by** H36's script, on a crowded machine.

**How it shows.** The view has two members and an owner, and every `GET` gets `CLUSTERDOWN` after 10 s, until there is room. The seat was still there afterwards.

**What is known.** `tests/bugs/cache/full-disks-stop-reads` showed it in four runs of five once a member was paused as the disks filled, at the seventh to the eleventh filling. That member need not be the owner. `PAUSE=1` pauses the owner.

**It no longer shows**, in 48 fillings with the owner paused, and 48 with each member paused in turn while the disks filled, on crowded cores. The likely cure is [H36's second](2027-01-09-h36-a-half-sent-decision.md): a vote waited behind an append that had no room. That was not bisected.

**Test.** `tests/bugs/cache/an-eviction-on-full-disks-stops-reads`. H36's own script must pass again too.

# P403. A server that missed a `remove` stops a later group's restart (open)

**Found by** a model tester, who twice saw `two_primaries` after repeated `remove` and `init --absent`.

**How it shows.** A server misses both commands, and returns only while the new group of that name is down. That takes a group that is not durable, or a lost disk as well. Eight random runs in which it returned to a running group all recovered.

**Cause.** The roster holds the states of two identities, and only an operator may choose between those.

**Why it is open.** A false `--absent` leaves the same files, and then the old state may be the only copy. A cure needs a record of each removed identity on the other servers. Nothing was built.

**Test.** `recovery/a-server-that-missed-a-removal-stops-a-restart`.

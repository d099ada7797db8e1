# W59: a server that missed a reload left a group out

**Found by** a model tester, at 106a1f9c. There, `KEYS` and `DBSIZE` omitted the new group, and `FLUSHDB` said `OK` and left its keys.

**Cause.** "Every group" meant those in the server's own file.

**Fix.** Before a command for every group, the server asks up to eight others, spread over the fleet, which groups they know. It looks up each new name, and takes in those that run (`net/census.rs`).
It waits for half of them, for up to 500 ms. It does the same every 3 s while a client listens to every group or to a channel outside every prefix, and while it owns the only group and that has a prefix, since scripts may then flush.

**Considered and dropped.** Having `init` refuse does nothing for a server that was absent, or restarts with an old file. Trusting another server's file would let one old file break `SCAN` everywhere after a removal.

**A failed attempt.** The first form waited for all eight, but for those that had been silent before. A second model tester showed that after an outage it awaited nobody, and that one distant server slowed every `SCAN`.
It also missed sharded channels and scripts. The four scripts are in `tests/bugs/operator`.

**What is left.** The group is still left out if the servers that answer first all lack it too, or if it has had no majority whenever this server looked for it.

**Tests:** `a_server_that_missed_a_reload_lists_and_flushes_the_new_group`, and W53's test.

**Cost.** Each such command, and so each page of `SCAN`, takes one more round trip and up to eight small questions, which commands that wait together share. It waits 500 ms if most of those servers are silent.

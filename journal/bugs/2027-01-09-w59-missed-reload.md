# W59: a server that missed a reload left a group out

**Found by** a model tester, at 106a1f9c. There, `KEYS` and `DBSIZE` omitted the new group, and `FLUSHDB` said `OK` and left its keys.

**Cause.** "Every group" meant those in the server's own file.

**Fix.** Before a command for every group, the server asks up to eight others, spread over the fleet, which groups they know. It looks up each new name, and takes in those that run (`net/census.rs`).
It does the same every 3 s while a client listens to every group.

**Considered and dropped.** Having `init` refuse does nothing for a server that was absent, or restarts with an old file. Trusting another server's file would let one old file break `SCAN` everywhere after a removal.

**What is left.** The group is still left out if none of those servers answers with its name, or if it has had no majority whenever this server looked for it.

**Tests:** `a_server_that_missed_a_reload_lists_and_flushes_the_new_group`, and W53's test.

**Cost.** Each such command, and so each page of `SCAN`, takes one more round trip and up to eight small questions, which commands that wait together share. It waits 500 ms once for a server that has fallen silent.

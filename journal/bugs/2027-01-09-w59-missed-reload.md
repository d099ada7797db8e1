# W59: a server that missed a reload left a group out

**Found by** a model tester, at 106a1f9c. There, `KEYS` and `DBSIZE` omitted the new group, and `FLUSHDB` said `OK` and left its keys.

**Cause.** "Every group" meant those in the server's own file.

**Fix.** Before a command for every group, the server asks up to eight others, spread over the fleet, which groups they know. It looks up each new name, and takes in those that run (`net/census.rs`).
It waits for half of them, for up to 500 ms. It does the same every 3 s while a client listens to every group or to a channel outside every prefix, and while it owns the only group and that has a prefix, since scripts may then flush.

**Considered and dropped.** Having `init` refuse does nothing for a server that was absent, or restarts with an old file. Trusting another server's file would let one old file break `SCAN` everywhere after a removal.

**A failed attempt.** The first form waited for all eight, but for those that had been silent before. A second model tester showed that after an outage it awaited nobody, and that one distant server slowed every `SCAN`.
It also missed sharded channels and scripts. The four scripts are in `tests/bugs/operator`.

**Tests:** `a_server_that_missed_a_reload_lists_and_flushes_the_new_group`, and W53's test.

**Cost.** Each such command, and so each page of `SCAN`, takes one more round trip and up to eight small questions, which commands that wait together share. It waits 500 ms if most of those servers are silent.

## Its corners

**How they showed.** The group was still left out if it had no majority, or if the servers that answered first lacked it too. Listeners and scripts learnt of it 3 s late, or never.
In a fleet of twelve where one server had the new file, `KEYS` gave nothing and a subscriber stayed deaf.

**Cause.** A server only pulled, from a few others, and believed only a group with a view.

**Fix.** One rule: a group that a server has heard of counts until most of the group's servers disown it (`net/inquiry.rs`). Every server hears before the group starts, since `init` and `force` already send their record to all of them.
With no such order, the founder tells every server at its first view. A group that leaves the file has been heard of too. The list is kept in `other-groups.json`, and the census passes it on.

**Considered and dropped.** Asking a majority of 600 servers for each page of `SCAN`. Gossip at each reload, which races with `init` and adds connections to every start.

**A failed attempt.** The first inquiry left the asker off a roster that another server gave it. One silent server of three was then half of the roster, and the group was never forgotten.

**Tests.** The scripts `operator/a-group-that-most-files-lack-is-left-out` and `operator/flushdb-omits-a-missed-group-that-has-no-majority` failed before. `the_founder_tells_every_server_of_a_group_that_starts_with_no_order` covers `auto_init`.

**Cost.** A command for every group now fails at a server with an old file whenever it would at one with the new. Between the reload that drops a group and its `remove`, every server asks one question a second, and not only those that had used it.
If a removed group's servers have all been switched off, one old file that still has it fails such commands at up to eight other servers, until it is reloaded.

## Servers that were absent

**How it showed.** A server that was absent at the start, and still has its old file, depends on the census. If four of the eight that it asked had been absent too, `FLUSHDB` said `OK` and left the group's keys.

**Cause.** Those who answered and those who had been told need not overlap.

**Fix.** Where a new group is possible at all, a command for every group needs answers from a majority of the file. It asks eight more than it needs, and the rest after 200 ms. An answer to an earlier round no longer counts.
Later pages of a `SCAN` make do with such a round from the last 3 s. The owner of a fleet's only group makes one every 3 s, for its scripts. A server with listeners makes one at once, and then every 3 s for each eight servers.

**Considered and dropped.** One large census at each start misses a server that was only cut off. The four fifths that a restart needs would fail `KEYS` in a fleet of three with one dead server.

**Tests.** `operator/absent-servers-agree-to-omit-a-group` failed before, also with `ALL=1`. `operator/an-absent-server-that-reaches-nobody-omits-a-group` covers too few answers.

**Cost.** None in a fleet of up to nine, or with a group that has no prefix. In any other of 600, a round takes 308 small questions where it took eight.

**What no census can do.** If most servers in a file were absent, their answers look just like those of a fleet with no new group and a dead minority. A listener whose eight were all absent is told only at the next large round.

## Most servers were absent

**How it showed.** Two servers of three were down at the `init`, and came back with their old file. Each took the other's answer for a majority, so `FLUSHDB` said `OK` and left the new group's keys. The third had only to be 100 ms slower.

**Fix.** There are two rules.

1. `init` refuses to add a cache group beside others while most of the fleet is silent. Every majority of those servers then has one that was told.
2. That proves nothing for a file from before the fleet grew. So after its majority, a command also waits up to 500 ms for each server that has never answered this process. An absent server was stopped, so one answer in its next life is enough.

**Tests.** `operator/most-servers-were-absent-and-omit-a-group` and `operator/the-absent-answer-first-and-omit-a-group` both failed before.

**Cost.** Such an `init` needs half of the fleet, or a file without the dead. Where every group has a prefix, a process's first such command asks the whole fleet. Beside a silent server that has never answered it, one can take 500 ms more. Later pages of a `SCAN` did not wait, which was [W465](2027-01-09-w465-a-scan-that-moved.md).

**What is left.** The fleet has grown, most servers of the old file were absent, and the rest of them are silent: `operator/only-the-absent-are-left-of-an-old-file`. Scripts and listeners do not follow the second rule, so for them it is enough that the rest are slow, until a later round hears one. `force` does not follow the first, since it must work when most servers are gone.

Those servers see exactly what they would if the old fleet had restarted beside a dead server. So the only cure is to fail `KEYS`, `SCAN` and `DBSIZE` after every such restart, until the file drops the dead.
That was designed and not built. A process would count only once it had heard from every server, or from another that counts. To pass that on before the next crash, it needs a census at every start, and one of the whole fleet after a power cut or an upgrade.

**Since then.** The rest of W59, but for one case, was cured [in 0.4.0](../2027-01-09-the-clients-and-the-caches-wrong-answers.md).

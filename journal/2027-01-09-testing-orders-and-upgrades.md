# Testing orders and upgrades

A tester who wrote none of 0.4.0 read its changes and ran the unchanged programs on [the rig](../tests/bugs/README.md).
The builds were main at `db1de63e`, at `ba903336`, and at `b23039b1`, which has the ring. Every run is below.

## Finds

| script | what happens | showed | control passed |
| --- | --- | --- | --- |
| `a-keeper-off-the-roster-never-stops-a-false-side` | After a false `--gone` and the forced side's death, a server with the record sells all 100 seats again | 2 of 2 in each of three cases | 2 of 2 |
| `a-cut-makes-a-server-forget-a-group-that-it-had-found` | `KEYS` omits a group, and `FLUSHDB` says `OK` and leaves its keys | 3 of 3 | 2 of 2 |
| `keys-fails-in-the-upgrade-of-a-large-fleet` | `CLUSTERDOWN` at a ready server, in a healthy upgrade of eleven | 2 of 2 | 2 of 2 |
| `a-server-that-left-its-groups-refuses-the-upgrade` | It exits with 1, although every group is in format 7 | 2 of 2 | 1 of 1 |

**The false side** has three causes.

- Only the servers that an order chose ask after the gone, once those are off the roster. `force` tells the operator to take them off.
- An empty replacement of a chosen server joins the false side before the keeper looks. The view is then not all silent, and gets a pass.
- An order that 0.3.0 recorded has no `given_at_ms`, so it is not first-hand.

**The forgotten group.** `shows_removal` takes silence for a removal if the server's own file lacks the silent, and nobody vouches in that one inquiry. A newer server looks like one that has left.
`init` refuses while an answering server's file lacks the group's servers, so it takes a majority of the old file that was `--absent`.

**The upgrade of eleven.** Only the file's first server asks the whole fleet, and 0.3.0 never says that it is informed. My first try, with twelve, passed because the stopped server was in the asker's sample.

**The former member** has a note in format 6, and no `cluster` file, since 0.3.0 writes that only at a server that joins a group or records an order. `migrate` cures it.

**A weaker warning**, seen once, with no script. For an `init --absent` that gives a replaced fleet's keys to a new group, 0.3.0 says `CANNOT BE FENCED`.
This build says that the absent may resume "if one of them loses its disk". Both name the new group's files as those to delete, although the absent have only the old group's.

## What held

| what | runs | result |
| --- | --- | --- |
| A false order, with the keeper's roster unchanged: durable or not, with restarts of the keeper or of the false side, or the forced side's return | 12 variants | The false side stopped. In the five that went on to `force`, it halted |
| Six caches and four groups under load, with kills, stops, pauses, lost disks, truthful and interrupted `force`s. Each start took 0.3.0 or this build at random in five runs | 8 of 150 s | 150,000 sales, 260 `force`s, none lost in silence |
| The same with the ring, copied directories, deleted notes, moves, `remove` and `init`, and faults just after `format = 8` | 8 of 130 s | No loss. One ended early in `two_primaries`, see below |
| `migrate` from 0.2.0, and from 0.3.0 in format 6: after a stop, a crash, a move or a rollback, with one copy or all, and back to 0.3.0 | 14 | No loss. All copies waited for `force` and halted. After a crash, one group of four waited, as the one that is not durable should. One run led to the fourth find |
| Python and Go replicas that read a hashed counter, with cuts, kills, pauses, local errors and sidecars of both releases | 3 of 80 s | 39,000 answers, none stale or forked |
| Nine near caches that ignore a null invalidation, with scripts, `GETEX`, `SET ... GET` and transactions, under cuts, kills and pauses | 4 of 100 s | No stale value in 69 rounds |
| A refill, `RESUME`, `backup` and `restore`, at a member and at an outsider, with a cut link or mixed releases | 4 | As documented |
| `force --erased`, where only the notes were deleted | 1 | Refused without the flag, and the gone did not resume |

The checker of the load runs knew every confirmed key, refilled only groups that had halted, and demanded all keys of the others. It took two primaries for a failure.
In the one run that had them, truthful `force`s had started two groups from servers that had missed their last epoch, and that epoch's servers then came back. The promises list that as a cost.

Thirteen runs could not be played, all by my own mistakes: an `init` that rightly refused, a wait for a server that I had cut off, and a wait for `/owner` of a halted group.
So too one variant of the forgotten group, which stopped four servers of six. Its group did not come back in 30 s beside two old fleet files, probably for want of four fifths.

## Leads not followed

- The two releases rank founders differently where two disks suffice: only this one looks at `has_whole_view`, and at learners' chunks. Each might wait for the other, or an old founder might drop a new command's plan.
- A rollback of a keeper probably drops `given_at_ms` for good.
- `Watch::idle` stops asking a gone server that once had no state in memory, although it may rejoin the false side.
- A false `--absent` for a rival group is never told, since `first_hand` compares names.
- If an informant dies between naming a group and being asked about it, the inquiry has an empty roster, which counts as a removal.
- Both groups of the `two_primaries` run had keepers that had seen both orders, and so might have said which came first.

## The cures

Another helper made these, after the runs above.

**The forgotten group.** A silent server that the file lacks has now left only if an earlier file of this process had it, or if every server of this file has answered and none has it in its own.

| option | why not |
| --- | --- |
| Count only servers that an earlier file had | A process that started after they left, and heard of the group from a stale file, would refuse `KEYS` for good |
| Count silence if the whole sample has answered | The sample may all have been absent. And a server that answers may have the group's servers in its file, and not the group (`a-cut-hides-a-group-whose-servers-another-file-has`) |

The whole fleet is asked only if nothing else stands between an inquiry and a removal. An informant that falls silent before it names a roster now stands in for that roster. No test stages that moment.

**The false side.** Every first-hand keeper now asks after the silent. It asks the members only if one of those has a state or is on the roster, so a returning outsider costs one question for each keeper and group.

Empty replacements were harder, since a view with a member that answered is also what an unfinished order leaves.

| option | result |
| --- | --- |
| Excuse a view only by the very process that answered | By reading, a keeper that was down during a rolling restart would halt a healthy group after a truthful, unfinished order |
| A silent member whose process is older than the order | `force --absent` may truthfully name a running server, which may join later |
| A silent member that has been in the group for longer than the order's age | Chosen. That contradicts the operator directly. It compares a duration with one clock, so the gone's clocks do not matter |

That proves nothing once all of the false side have restarted, and the promise says so. An order that 0.3.0 recorded stays second-hand: it may have been planted by a peer, or have failed, and has no time.

A review found a needless halt (`--members 2 --durable` 770, at `a2958820`), where an order had inherited as silent a server that answered it. An order is now defied only by those that it passed over itself.

**The upgrade of eleven.** A server asks the whole fleet once a server of 0.3.0 has answered it. To do so after any fruitless round would make a cold start beside one dead server quadratic.

**The former member.** The tripwire shows that 0.3.0 has run there, as the `cluster` file does. The script needed 0.2.0's programs, so a case in `tests/stored-formats.sh` replaces it.

**The weaker warning** was not cured with that of `force`, and is back.

**The wholly absent fleet.** To refuse `init` whenever another group's roster is silent would forbid it in an ordinary outage. A server that has never caught up on the fleet's orders is known to be new, so `init` refuses only if all that answer are such, know no group, and another group's whole roster is silent.
It cannot tell if that group is also left out of the file. Then the operator has said that it is gone, and the promises state the rest as an assumption.

**Founders.** By reading, two disks give different founders in the two releases only if the best states are two learners', or differ in `has_whole_view`. Each is proved to lose nothing, so the cost is a wait until the roster has one release. A second ordering would cure it, and was not worth keeping for one upgrade. It is a known issue.

# A cut between groups gives a Redisson lock away

**Found by** a model tester, on fe8d3bce.

**How it showed.** Two groups' servers were cut from each other, and both groups stayed whole. Redisson in cluster mode lost held locks after 40 s, and a third of its writes. On 0.4.0 it loses neither.

**Cause.** Since 52180c69, `stand_in` has a server that reaches any group show itself as the master of one that it cannot reach. Redisson takes its map from any node, every 5 s. Since 1b9124e2 a renewal there gets 1, and never `MOVED`.

**Fix.** A server stands in only if it is a member, or a member has told it that there is no majority. For a group that is silent it names the likely owner, as 0.4.0 did.

**Cost.** That brings back a bug of 0.4.0: if every server of a group is dead, the map shows a dead master, and a lock of a healthy group lapses after 30 s. It is the known issue `a-silent-group-gives-another-groups-redisson-lock-away`. Both lose locks, but that one needs a whole group to be down. By reading, a cut that leaves one of the group's members on this side still makes this side stand in. That was not played.

| Option | Why not |
| --- | --- |
| Stand in if the members' hosts refuse a dial | Not built, and the next to try. It would cure crashes of processes, though not of machines. The links know of a refusal, but the router hears only `NotDelivered` |
| Redirect a renewal to a silent member | Redisson ends its pass at a redirection that fails. Every other pass would do, but each goes to any server |
| Refuse the map | Redisson would keep its last, which has the dead master too |

**Test.** `a-cut-between-groups-gives-a-redisson-lock-away`.

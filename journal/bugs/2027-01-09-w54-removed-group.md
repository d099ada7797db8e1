# W54: a removed group was never forgotten

**Found by** a model tester, at 106a1f9c. After `viewsync remove`, `SCAN` and some `PUBLISH`es failed until a restart. A new group with the same prefix was never followed.

**Cause.** The router kept the share of any group that it had seen running, since a group that the file leaves out may still run.

**Fix.** While its file lacks such a group, a server asks the group's roster, one at a time and about once a second, which groups each has joined or has in its file. It forgets the group once none names it (`net/removal.rs`). A silent server that has left the fleet file counts as not naming it: a second model tester showed that the first form waited for ever for a dead one.

**Considered and dropped.** `remove` could tell every server, but one that is cut off just then would never hear. Forgetting after a silence would let `FLUSHDB` leave out a group that is only down.

**Tests:** `a_group_is_forgotten_once_it_has_been_removed_and_no_sooner`.

**Cost.** One question a second from each server that has seen the group, between the reload and `remove`. While a server of its roster is silent or runs 0.2.0, commands for every group still fail, until that server answers or leaves the file, or the asker restarts.

## Silent and old servers

That cost is gone. A group is now forgotten once more than half of its servers disown it, since the rest cannot serve. The inquiry follows referrals, so servers that the group has moved to count as well.
A server of 0.2.0 is sent an empty batch, which it declines only if it has not joined the group. `operator/a-silent-server-of-a-removed-group-breaks-scan` failed before, also with `HOW=old`.

While half of a group's servers are silent and in the fleet file, nothing tells it from one that is down, so commands for every group fail.

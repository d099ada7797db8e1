# The wholly absent fleet

**The problem.** Every server of a fleet is down while new servers start a new group with `init --absent`. The old ones return with their old file, and `FLUSHDB` there says OK and leaves the new group's keys.
[The cure](2027-01-09-testing-orders-and-upgrades.md#the-cures) had `init` refuse if only new servers answered. It was merged without a run of the cache's tests, and two of `layout::` then failed every time.
One of them, `a_new_group_starts_and_serves_while_an_unrelated_one_is_down`, is that very scene up to the `init`, and requires that it succeed, as it does in 0.3.0.

| option | why not |
| --- | --- |
| A narrower refusal | The test and the script differ only in their sizes: three new servers of six, and three of five. |
| Fail the listing at the old servers | They see just what they would after a plain restart of the whole fleet, when listings must work. |
| Have the new servers tell the old ones, which then fail listings | The old ones may answer before they are told, or be cut off. The script would pass by timing, and the bug would stay. |
| Put the refusal last, behind other servers' reasons | That mends only the other test, which looks at the reason. |

So no rule keeps both. One must either forbid a new group while all the old servers are down, or accept the omission at servers that are then started with an outdated file.
The refusal is reverted, and the issue is listed as a wrong answer, where the promises had called it an assumption.
[The directory](2027-01-09-the-fleet-directory.md) makes the first choice for good reason, since a change of the fleet then needs a majority of the old voters.

## The cure

A wrong answer outweighs a convenience, so fixed fleets now make the first choice too. The refusal is back as it was.
I first tried it without the word on which servers are new, refusing whenever none that answers holds a group. Six scripts then could not be played, since an old server with no group is enough to tell the others.

- `a_new_group_starts_and_serves_while_an_unrelated_one_is_down` now first demands the refusal. Then one of the three old servers starts, their group stays down, and the rest is as it was.
- The other test lost its reason to the new one. `init` now gives up to three distinct reasons, so that test is unchanged.
- Another scene still omits the group. The old servers take the new file, miss the `init`, and are all put back on the first. I made a process wait for the servers of the groups that it remembers, and that changed nothing: it has no address for them.
  Every file that it can see says that those servers have left, which is just how an operator drops dead ones. So the manual forbade it, until [`remove` became the only way to drop a group](2027-01-10-older-files-hide-a-running-group.md).

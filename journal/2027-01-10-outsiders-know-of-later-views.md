# Servers outside a group know of its later views

**The problem.** A durable group tolerates one old disk. With more, it can restart, lose sales, and say nothing. Within one view, the disks equal those of an earlier crash. Across views, a server outside the group could tell. The condition for keeping such a rule was that no healthy restart waits longer.

**The rule (13).** When a durable view has lasted 2 to 4 s and every member has synced it, its first member tells four outsiders. They are the first of the fifteen that a restart asks anyway, and no quorum can do without all four. They keep it beside their records of orders, and add it to the answer that they already give. A member whose view is known to be earlier gets no consent, `status` offers `force`, and that reports a loss.

## What the model showed

It is `spec/restarts` with `--outsider`. Each of its four mistakes is caught.

| Design | Result |
| --- | --- |
| Tell any view, and object to any earlier one | A sound group needs an operator in five steps: a lone founder tells its first view, and loses its disk. |
| Tell any view, and object only from two views back, as a note does | Still stuck, in a roster of two whose founder changes views alone. It would also miss a lone server's one restart. |
| **Tell a view that a majority and two disks have synced, and object to any earlier** | Heals beside one old or empty disk, in up to 1.5 million states. One search, of two servers with three ballots, did not end in its minute. |

The code waits for every member, and not a majority. A member that lagged at a power cut would otherwise wait for another to vouch for it, which is a longer restart.

**A wrong guess.** I expected it to catch any two old disks from before the told view. The model lost a send in three ways. The third disk has the view, but had not synced a send that the two others committed. Or an old disk installs the view again from a sound one, which is then lost. Or a dropped member has stayed up, and vouches for the others, so that nobody asks the fleet.
So the rule holds only if the disks go bad together, and none is left with the told view. That is a restore of all a group's volumes, two old disks beside an empty one, or a lone server.

| Other option | Why not |
| --- | --- |
| Give outsiders an ordinary note | It needs no new field, but a note also holds up rivals, removals and groups that are not durable, so healthy restarts would wait. |
| Outsiders poll the groups | Steady traffic and connections, for a rare event. |
| Ask them although a member has stayed up | Healthy restarts would wait for the fleet. |
| Tell them how far the log has come, every few seconds | It would catch nearly every image, within a view too. But each would cost four syncs for each busy group, and a flush would have to compare its cut. Not built. |

## What it costs

From the start of eight killed servers to the first write, in ten restarts each, taken side by side: 69 to 102 ms before, and 72 to 101 with the rule. The medians are 86 and 90.
A view that lasts costs one question to each member, four calls, and four small syncs, 2 to 4 s later. A group's very first view costs nothing. Each server looks at its groups every 2 s. None of that has been measured in a large fleet.

**Left.** It is no promise. It needs outsiders that were up, run this release, and were not rolled back too. The simulator does not tell them, so only the model and the script test it.

**Test.** `outsiders-know-that-every-disk-is-old`. Each of its three cases sold 100 seats twice before.

**It unstaged one script.** `a-roll-call-waits-for-a-server-that-the-record-has-lost` rolls an outsider's disk back in place, so that it is not known for a copy. That server now replaces `known-orders.json` when it hears of a view, so the old bytes landed in a file with a later birth. It was known for a copy, rightly gave no consent, and `CASE=late` failed in six runs of six.
The script now puts back the old file itself, as a volume's rollback does. What it demands is unchanged.

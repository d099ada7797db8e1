# Placement, replacement and recovery

## The problem

[A managed fleet](2027-01-10-a-managed-fleet.md) needed no file copied, but its operator still chose every roster. To replace a machine took a join, an `apply` and a `retire`, and new machines got no work. Starting took one step more than a fixed fleet, and a recovery took `status`, `force`, a look at the plan, and `RESUME` by hand.
This entry is the design's third stage, and `rebalance` from its fourth. [The manual](../docs/managed.md) says what users get.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| How does `init` start a managed fleet? | Start the directory, and have it order the groups (D4). Start the groups as today, and adopt. | The latter. Under D4 a server that restarts before its application has joined spoils the group for good, which is worse than today on the first day. Either half can be repeated. |
| Who gives `replicas` a roster before there is a directory? | `init` sends one. Every reader of the file works it out. | The latter, with the controller's own function. No message is added, and `check` can judge the result. It needs `managed = true`, since in a fixed fleet a new server would shuffle the groups. |
| Zones and racks | Two keys, as designed. One. | One, the `rack` that broadcasts and warnings already use. Racks within a zone are not told apart. |
| Does a move make an operator's file stale? | Yes, like any edit. No. | No, unless the file has the roster. `show` prints that as a comment. Otherwise `apply` would fail at random, and `--overwrite` would move a group back onto a dead machine. |
| When does a wait begin? | At the server's last report. When the group is first seen running without it. | The latter, and again at a new controller, after a gap in its steps, and when a brake lifts. So a power cut or a zone that returns unevenly replaces nobody. It costs ten seconds, and covers a server that answers with a failed disk. |
| What if no spare is in the dead server's zone? | Wait. Use another zone. | Another. Three copies in two zones are better than two. `status` warns, and `rebalance` repairs it. |
| Does `drain` move a group that has a `roster`? | Yes. No. | No. Its servers may be where its application runs. The command exits with 3, and names it. |
| Where is a drain or a rebalancing kept? | In the command. In the record. | The record, so that each outlives its terminal and a power cut. The printed plan comes from the same function, but the controller chooses each move afresh. |
| A directory of four | As adoption had it. Three. | Three. With three zones, one would have had half. |
| When does `recover` resume a cache? | Never. When only an old disk or an unseen order could have lost anything. | Never. The latter was built first, and [sold seats twice](2027-01-10-recover-resumes-nothing.md). |
| Who is gone? | The operator lists them. The command proposes the silent. | It proposes them at a terminal. With `--yes` it proposes nobody, or a script would force through a partition. |
| `dev` | Both programs managed. Only the cache. | The cache. The sidecar's groups start when a client joins, and restart by `auto_init`, which a managed fleet lacks. |

## What went wrong on the way

- **A directory that grows undid the review's sixth mend.** It took idle servers, which then could not be parked as they stopped, so a power cut after a scale-in waited for them. This was found by reading. Such a server now hands the directory over as it stops.
- **Parking wore a dead zone down.** Its idle servers were parked, and the one busy server left was then no "rack of several". No server of a rack that is down is parked.
- **An erased server held up `recover`.** With the directory down it ran its original file, and so waited for a server that had long been replaced. A server whose file says `managed` now asks its peers for a copy until it has one. Asking once as it started was not enough, since after a power cut they start together.
- **`init --absent` started its groups in format 7**, since a silent server might be old, and then could not adopt them. A managed fleet's orders now allow format 8.
- **`drain` gave up too soon**, in 1 of 58 power cuts in mid-move. The only spare was rejoining another group at that moment. An obstacle must now stand for five seconds.
- **The first plan for a rebalancing looked at every rack for every choice.** It took 2.2 s at 6,000 servers and 42 s at 20,000. Keeping each rack's lightest server in one ordered set made that 0.17 s and 0.64 s (`cargo bench -p viewsync-directory`, on a busy machine). A controller's whole step takes 4 ms at 600 servers, and 70 ms at 6,000.

## Two known issues

- **A wrong address outlived its correction**, since a server starts from its own copy. Asking peers only after a failed bind would have missed the client port, which the application binds later. So every start asks a few peers for a newer copy. One that hangs costs half a second, and all together at most 1.5 s.
- **An edit of `http` hid a running server.** The port could move at run time, or the record could keep both addresses. It is simpler to refuse the edit while the server runs, and the first cure then gives it the address as it starts.

## The checks

- **The model** (`spec/restarts/src/lives`) has D4 to D7 and `retire`, and catches ten planted mistakes. An eleventh, forcing a group that nobody has seen start, broke nothing there, because the forced server's copy has then gone forward and a start needs its whole roster. The rule stays. The model's controller suspects anybody at any time, so the brakes are not needed for safety.
- **Seeds** run the controller among crashes, deaths, failed disks, cut zones, new controllers and commands. An oracle judges each roster by what really happened, and every group must then heal with no operator. The older seeds accepted any refusal once a server was retired. They now demand exactly the refusal of a roster that names one.
- **Planted mistakes.** Ten new ones in the real code are all caught: seven by the 50 seeds, and three only by stories (the tenth's brake, parking a zone, and choosing a failed newcomer again). The 32 older ones were not run again.
- **Real caches.** `a-fleet-heals-under-an-on-sale` plays the four steps, with a power cut in mid-sale after each. The table is one run of `CASE=long`: 12 servers that become 24, with 16 groups of three, in a debug build on four cores of a busy machine. Each healthy server has one buyer, who claims every 20 ms, so this is a test of faults and not of load. No request failed outside the power cuts, and none of 13,156 seats was sold twice or lost.

| The fleet | Longest wait | All ready after the power cut |
| --- | --: | --: |
| Doubles, in 24 moves | 0.23 s | 4.2 s |
| Loses a machine | 0.18 s | 4.7 s |
| Loses a zone for 40 s | 0.49 s | 5.7 s |
| Shrinks | 0.22 s | 6.5 s |

Other scripts have replaced servers return during a power cut, cut the power in mid-move, and give a group a newcomer that cannot join.

## What is left

- A power cut between a death and its replacement leaves two disks of three, which needs `recover`. Five replicas avoid that.
- Load is a count of groups. Memory, traffic and owners are not weighed.
- A dead server is parked, and stays in the record until `retire`.
- The sidecar's `dev` and its Kubernetes manifest are still fixed fleets. A StatefulSet's new pods need `--seed` and their addresses, which the manifest does not give.
- In a fixed fleet, `force` still asks for servers that earlier files had. Beside a catch-all, a removed group's keys still get `CLUSTERDOWN`.
- `status` asks every server, and no fleet of 6,000 processes has been run. The directory and the protocol have still not run together under seeds.

## Two finds by a tester

- **`recover` trusted a stale copy over a newer file, and made a second primary from true statements.** A long dead server came back while the group's new servers were paused. Every command drops the file once a copy answers, and that copy had never heard of them. An adoption, which comes before any order when the directory is down, now refuses a copy that lacks the file's version or one of its servers. The version also covers a server that the old copy has as parked.
  Letting `--gone` name the unknown servers was rejected: the record could neither park nor fence them, and `recover` would have proposed them by itself. The operator must erase them and edit the file.
  The tester also proposed that a server refuse a later record that lacks it. That was left as it is, since taking it is what stops a passed-over server from resuming when it next starts. `status` still offers the order that is then refused. With a file as old as the copy, this is [the stated limit](../docs/promises.md#somebody-remembers-a-move).
- **A move that kept dead servers ended a group's healing.** A group drops a server only for a roster with a running majority, and the controller left a moving group alone. The seeds missed it because their simulated group lacked that rule, which it now has. The controller now goes on placing a group whose wanted roster has no running majority. Choosing only rosters with one would not have been enough, since a server can die just after the choice. The group keeps all its live servers meanwhile.

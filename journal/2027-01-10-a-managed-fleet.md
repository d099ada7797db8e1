# A managed fleet: creating, removing, joining and retiring

## The problem

[The directory's crate](2027-01-09-the-fleet-directory.md) was in the tree, and no program used it. Its wiring could adopt a fleet, but not remove a group, and half of the commands still went by the operator's file.
This entry is the first two of the design's four stages. [The manual](../docs/managed.md) says what users get.

## Decisions

| Question | Options | Choice, and why |
| --- | --- | --- |
| Which keys does a cache group have? | Every server works them out from the record's prefixes. The controller asks the members. The record keeps the `app` table that the group started with. | The last. The first changes a group's share when its neighbour is removed. The second judges an edit by whichever groups are up. A removed group keeps its keys until its tombstone ends. |
| Does `apply` create a group that its file adds? | Yes, as the design hints. No. | No. An old file would bring a removed group back, empty, and it would sell its seats again. To stop that, the record would have to remember every name. `create --from FILE` takes the tables. |
| What does a tombstone name? | An identity that the creation draws. The identities that members have reported. | The latter, since a `force` from nothing draws a new one. Files of any other identity stay until the operator repeats `remove`. The controller does not add them by itself: after a short adoption they could be a live namesake's. |
| Can a group that was never seen to start be forced? | Never, as designed. If some server remembers it. | The latter. If the directory dies just after a start, the group may sell for hours, and must be recoverable. A note shows that the order is spent, which is all that the model's `force_unstarted` needs. |
| Does doubt stop a removal? | Yes, as designed. No. | No. A group that cannot run keeps the record in doubt, so it could never be removed. The operator names the group, and the servers that the adoption missed are its sites. |
| How do reports travel? | A request that the controller holds. An upgraded connection. | The latter. The port takes 128 callers, so held requests displaced each other in any larger fleet. An offer is now pushed, so a creation takes tens of milliseconds. |
| How does a command know that a fleet is managed? | A key in the file. It asks. | It asks up to eight servers, since an adopted fleet's files have no such key. A fixed fleet pays one round trip, or 250 ms if one of those hangs. Servers refuse `init` and `remove` by file in any case. |
| Does a newcomer sign its request? | Yes, as the review asks. No. | No. It has the operator token, with which it could `apply` the same entry. It loads its certificate first, so a server that could never connect is not added. |
| Who tells the fleet of a new epoch? | The founder spreads a fence, as `init` does. Each server looks for the epoch when it sees a new mark. | The latter, which needs no connection to every server. A server forgets its passes for the name, since they were an earlier group's. |
| A damaged copy | Refuse to start. Count it as none. | None. An empty disk is handled already, and the server's groups must not wait for the directory. |

`force` adopts first if nothing can be published, with the same names and one confirmation. D6 is one filter in `Survey::unheard`, so `status`, `force` and `restore` agree. It is off while the record is in doubt.

A first adoption needs every group to be running. Then its sites are its roster and whoever has a note, and no past file matters. It is the operator's word that no server outside the file runs a group.

## The three checks that their author had loosened

| Check | Verdict |
| --- | --- |
| Seed 3,800: a bare majority beside an old disk may lose an edit | Right, and the model finds it too. But it excused any run that had ever had an old disk. It now excuses only one that still lacks a version, and has a vote. 12,000 seeds pass. |
| The model's `stuck` leaves out a directory that some server has promised to forsake, since `status` reports that | Right for the model, and false in the wiring. A server that had taken the new directory's first version reported only to that one, which never started. The controller now asks the silent for their promises. `an_adoption_that_was_cut_short_is_reported_and_can_be_repeated` shows it. |
| After deaths, healing may take a second `adopt` | Right. It is allowed only after a death and only on `Superseded`, whose message says to do just that. Every other assertion follows it unchanged. |

## What the checks found

- **Real caches.** `tests/bugs/managed` has 14 scripts. One showed a mistake, once: just after a power cut, `remove` said that it waited for servers that were running. A new controller had called every server silent that it had yet to hear.
- **A thousand creations and removals**, under 89 kills, took 103 s. 916 started, and none had a wrong owner or left a file. The other 84 commands failed, and their groups were removed. A kill during a creation fails it by design, but the causes were not counted.
- **The scripts about gone servers.** Four that copy no file were played with `MANAGED=1`, and pass. About thirty others edit files and reload, or use the last release, and have not been ported. `a-force-names-only-sites` has the gone return during a power cut, with the directory dead.
- **Seeds.** The crate's seeds now create, remove and retire too. 3,000 of them started 6,313 groups, and broke no rule. The group's start is one step there, and the library's part has a test of its own.
- **Planted mistakes.** All 32 are caught, eleven of them new. The stories caught those eleven, and 100 seeds caught none, so the seeds say little about D4 to D6. They now take a group's disks just after its start, and seed 2 catches a start by any process.
- **No model in the tree has D4 to D6.** They rest on the design's own model, which has neither `retire` nor the three changes above to forcing, identities and doubt.

The review's faults 6, 7, 9 and 12 have scripts or tests with real processes, 8 has stories and a script, and 15 has a script. The others are of later stages.

## Costs

Caches on three cores of a busy machine, with data in memory. Each is the median of five commands, with the range, but `adopt` was run once.

| Servers | `adopt` | `status` | `apply` | `create` | `remove` |
| --: | --: | --: | --: | --: | --: |
| 3 | 50 ms | 12 ms (11 to 13) | 19 (16 to 23) | 34 (33 to 42) | 28 (23 to 34) |
| 150 | 1,240 ms | 145 (80 to 332) | 806 (567 to 842) | 620 (423 to 933) | 624 (500 to 827) |

`apply` and `create` wait for every server to reload, and all 150 shared those cores. Nothing larger has been run.

## What is left

[A later entry](2027-01-10-placement.md) has placement, `init`, `recover`, `rebalance`, and the model of D4 to D6.

**Stage 3**

- Placement (`replicas = N`), replacement with its brakes, `drain` and `hold`. `Controller::retire` already replaces a server on the directory's own roster, and is the pattern. Nothing else moves the directory, so it stays at the size of its adoption.
- One line in the file and `init`, in place of `adopt`; `dev`, the guide and deploy/; and `recover`.
- The handover of keys. A group's share is now fixed by `Life::app`, which pieces must replace. Assigning keys must wait for `may_act_on`, and report `Answer::having_obeyed`. Creation and removal need neither. `remove` must refuse a group with an open move.
- Beside a group with no prefix, nothing can be created, and a removed group's keys get `CLUSTERDOWN` until a group with its prefix is created again.
- While the directory is down or in doubt, `force` still asks for retired servers that an old roster names. A parked server cannot return then, and its address cannot go to another name until it is retired.
- `apply` cannot delete a key, such as a server's `rack`.

**Stage 4**

- `status` still asks every server. `Summary` has what it needs to ask only those of troubled groups.
- Every server rebuilds its whole `Fleet` for each version, and the controller does so twice more to judge an edit. Each command fetches the whole record. A cache's founder tells every server of a first start.
- `known-rosters.json` and `known-groups.json` keep every name that a group has had.
- `rebalance`, and the run with 6,000 servers.

**Unshown**

- `fleet.record` is not in the test of every disk call. It is replaced as the other small files are. It needs a sample at the release.
- No run has had the directory and the protocol together under seeds, or a network that is cut, or a tester other than the author.

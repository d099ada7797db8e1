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

# Orders as plans: `status`, `init`, `force` and `reload`

**The problem.** An operator who followed only the documents and `status` could sell a seat twice. The routine for adding a group, `reload` and a bare `init`, restarted another group that had
lost its disks. One truthful `force` made two primaries, because it was sent to every survivor and each carried it out by its own file. And `status` printed commands that then failed, or said that
a state would be kept when the group started empty. `viewsync-ops` had rules of its own for who must answer (`needed_to_force`, `absent`, `last_agreed`), and they differed from the protocol's.

**What was chosen** (e0083e0). The commands gather each server's standing, and call the protocol's own function on them. `status` prints its obstacle. It offers `force` only if the same function
returns a plan for that very command, and takes the risk from that plan. `init` and `force` print the plan, look again 1.2 s later, and give it to its founder alone.
The commands add one rule: the roster in the operator's own file must answer too.

| lines | at 20cf238 | now |
| --- | --- | --- |
| `overview.rs` and `overview/`, without tests | 767 | 634 |
| with `survey.rs` and the new `explain.rs`, which the commands share | 833 | 832 |

So the code is hardly shorter in all. What went is the second set of rules, the count of who blames whom, and the circle between `group` and `remedy`. What came is a sentence with a cure for each reason to wait.

## Where the standings come from

`/status` is polled, so standings have a request of their own, made only for groups with no primary. The worst case is a new fleet of 600 servers in 150 groups. Both runs were on a busy machine.

| option | `viewsync status` | its memory |
| --- | --- | --- |
| One request, for every server's standing in every such group (e0083e0) | 2.9 s | 190 MB |
| Only the groups that a server has a trace of; then ask those that an answer names | 0.5 s | 16 MB |

I began with the first, because it is simpler, and had guessed a quarter of that memory. The status page does the same work inside a server, just when the fleet is in trouble, so the second won.

## A bare `init`

It starts groups only in a fleet that remembers none. There were two ways to treat a slow server, and only the second was built:

- *Start nothing unless every group is ready.* A bare `init` could then always be repeated. But one slow server in 600 fails all 150 groups.
- *Wait for `--wait`, start those that are ready, and print the command that names the rest.* This was chosen. With one of 600 servers frozen it started 148 groups in 20 to 25 s, and the printed command
  started the other two in 3 s.

No order is given before the wait is over, since a server that is still booting may be the one that remembers.

## Readiness

A group that waits for `init` must not fail `/readyz`, but a server that has lost its disk is just as blank, and a rolling restart relies on its not being ready. To excuse every group that
"needs init" would be wrong, since a blank server says that as soon as it starts. So a blank group is excused only if a reload added it, or if its whole roster answers as blank, and only while
the server is in some other primary. The price: a server stays ready if one of its groups has lost every disk. The alert for a group with no primary covers that.

## A move that was undone waited for a minute

The outside check had seen it once. A sidecar decided between `left` and `left off-roster` when its client *read* the event, by whether the server was on the roster then. If the edit had been undone
meanwhile, the client read a plain `left`, took it for a shutdown, and never joined again. The reason is now why the events ended. The test holds a client between `excluded` and `left`, and fails with the old rule.
The cause was found by reading, and the original run was not replayed.

## What the tests found on the way

- On an overloaded machine, `/readyz` said yes and the next send was refused. The library holds a first view back until its note is written, while the node counted it as taken. Such a server now shows as `learning`.
- A directory in place of a note had come to count as no note, and so as a first start. An old test caught it.
- `status` at first offered `force --gone` for callers that were being turned away. They are evidently running, so it now offers no command while there are any.

## A leaver that went before it confirmed

`force_goes_by_the_files_if_the_whole_roster_of_the_newest_note_is_lost` failed once on a busy machine. A retired server was still serving its last view, and left the group as soon as it gave that up,
before its confirmation was sent. The founder's round then timed out, which with a long `evict_after` takes as long as the order lasts. A leaver now goes once it has confirmed.
One that leaves for another reason between the two rounds still costs an attempt, and the operator must then repeat the command.

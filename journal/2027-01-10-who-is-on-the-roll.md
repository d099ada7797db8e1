# Who is on the roll

**The problem.** [The roll call](2027-01-10-the-roll-call.md) is safe if it hears every server that holds keys. Model testers sold a seat twice in four ways, and each time such a server was not on the roll, or the fleet was not known to have one:
[it had joined by itself](2027-01-10-recover-overlooks-a-paused-server-that-joined-by-itself.md), [had left the file](2027-01-10-adopt-forgets-a-group-whose-servers-left-the-file.md), [was forgotten by 0.4.0](2027-01-10-a-server-of-the-last-release-drops-another-from-the-roll.md), or [the only disk was from before the adoption](2027-01-10-one-disk-from-before-the-adoption-lets-a-source-restart.md).
The roll was a list of whole entries, taken from copies of the record. But in three of the four something still knew the name, and in the fourth the operator's own command had seen it.

**The rule (D11).** The roll has every name that anything remembers, until that is retired. The record already had a set of names with no entry needed, and a change that adds one, so no format changes. There are three new sources:

| Source | What it cures by itself |
| --- | --- |
| Commands note each record's servers and generation in `FILE.roll`, before they change anything | The silent newcomer, and the disk from before the adoption |
| Servers report those that they have seen on the roster of a group which the record lacks. Every release has kept `known-rosters.json` | The deleted servers, and the copy that 0.4.0 gave up |
| A server takes no record that lacks it, and asks to be taken back, which begins a doubt | The newcomer that runs, and [the exit at a start](2027-01-10-a-server-that-the-record-has-lost-exits-at-its-start.md) |

The scripts of the last two delete the `.roll` file, so that each source is tested alone.

## Options

| Option | Result |
| --- | --- |
| A newcomer gets no group until every copy lists it | The model sells twice with one old disk (`known-to-all`, in 9 steps). It would also forbid the commonest repair, a new machine in the place of a dead one. Not built. |
| A newcomer serves only under a lease from the directory | It needs clocks, and stops healthy groups while the directory is down. It would have to last for ever, since all the disks that know of the server can be lost. Not built. |
| Commands rewrite the fleet file | It travels with the file. But files are in version control, are shared with servers, and get put back, which is this very fault. Not built. |
| Commands keep the whole record | A stale copy is then refused, or rebuilt from, where today it is adopted in doubt. The roll call needs only names. Not built. |
| Tell a finished `remove` from none | Nothing on an old disk can, so such servers are named once. |
| **Names beside the file, added by appending** | Chosen. Two commands at once lose nothing, and a line that is cut short is skipped. |

A wrong guess: a server that was taken back after the roll call began a doubt that waited again for the servers that had been called gone, while two groups sold on. The new script showed it. A sure record's parked servers are now excused from that doubt.

## What no rule can cure

Take two histories. In one, a and d stop, and b, c and e are then destroyed. In the other, between those two events, f joins and is given keys with no command that uses the recovering operator's file, and is then cut off.
The disks of a and d, and the operator's files, are the same in both. So `recover` does the same in both, and f cannot learn of it. One of three things must go: that a majority can add a server, that groups serve without the directory, or that a minority can be recovered.
All three are the product, so this is [the fourth assumption](../docs/promises.md#a-roll-call-hears-every-server). The model (`no-witness`) and `a-silent-server-that-nothing-has-seen-is-overlooked` show it. Once f reaches the others, a roll call begins by itself and halts both groups.
That does not happen if f's own copy is of a later generation than the recovered one.

## Costs

- Commands write a second file. If they cannot, one that changes the fleet warns, unless the fleet file has all of it.
- A fleet that once removed a group and then deleted its servers must name them once after `adopt`, and retire them.
- `force` asks for a name for each noted server that no answering copy lists, and `backup` of all groups waits for it.
- A stopped server from a lost history begins a doubt when it starts.
- Nothing changes for a request.

**The model** is `spec/restarts/src/rolls.rs`. Its largest search has 10.5 million states, and each of its six mistakes is caught.

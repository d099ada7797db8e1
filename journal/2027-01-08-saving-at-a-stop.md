# Saving at a stop, below the protocol

**The problem.** A stopping server guessed how long to wait for others to fetch what it held, and the cache guessed again in `lingering.rs`. No deadline was both short and safe, and a stop of a whole group lost everything.
Now the node hands over records, and this is how they reach the disk and come back.

## The file

| question | chosen | instead of |
| --- | --- | --- |
| Checksums | One CRC-32 for each record, each continuing the last, and an end mark | Independent ones, which pass records that are swapped, missing or left from an earlier save. One for the whole file, which checks nothing when it is read again a window at a time |
| When it is checked | Whole, at the start, before any peer is answered | At the load. A server answers from the head, and must not claim a state that it cannot produce |
| Damage | Renamed aside, and the server starts | Left in place, where the next save would overwrite it |
| A read that fails, or a later format | The server does not start | Counting it as absent. If it were readable after a later crash, it would pass for the last thing that the server knew |
| Spent | A synced rename | A flag in the file, which a torn write could turn into damage |
| Who may touch it | Whoever holds the server's port, so the scan comes after the bind | Scanning first, which lets a second process delete the draft of one that is still saving |
| Mode 0700 | For a directory that the server makes. Files are always 0600 | `chmod` on one that exists, which might be `/tmp` or a home directory |

A start syncs the directory before it looks. A process that is killed between the rename to `spent` and its sync leaves a name that the next process sees, and a power cut then takes back.

The tests cut the power at every step of a story of saves, under 64 seeds. They are run again with each sync in the source left out, and must then fail.

## What real processes showed

The first 22 tests on sockets and processes passed at once. Two older tests found the faults.

- **The library cut a stop short before it had saved.** It dropped a group 5 s into a leave that was getting nowhere. The node began to save after 30 beats, which is more than 5 s once `evict_after_ms` is over 830.
  My first thought had been to keep that limit and poll the node before applying it, which covered only a paused process. Two owners of one deadline were the fault. The node now has them all, and the library only drops a group that has left.
- **A `force --gone` was refused for the server that had just stopped.** A leaver now answers inquiries while it saves, and the founder counted that answer until it expired. An answer from a process that has ended is now dropped.
- **The lab's judge of majorities went by member**, and a resumed member has a new name. It now counts a member as kept if SIGTERM ended it and the next view lists its server. A killed one still does not count.
- On a full tmpfs, `status` said of a server that could not save only that no application had joined. It now shows the disk problem too.

With all three disks full, or all read-only, one server exited with 3 once the other two had a view without it. Those two stayed until there was room, and all 1,000 sales came back with no order.

## Times

`bench/stop`, three runs each, on a debug build (opt-level 1), with three servers on four cores and a shared disk. No release build was measured.

| state | stop, ms | start until all three serve, ms |
| --- | --- | --- |
| 1,000 keys | 25, 19, 21 | 449, 442, 443 |
| 1,018 MiB | 4,033, 3,494, 3,479 | 4,978, 5,000, 4,782 |

The files were in the page cache at the start. They are read twice, once to check and once to load, and that has not been profiled.

## What it costs

A group of three in which one member is stalled can now be down until a stopped server returns, where the cache's wait kept it up for as much as 25 s.
A program that does not read its events during a shutdown is waited for, since it may have the last copy: for 3 s if the group has gone on, and 20 s if not.
The library at first gave it 5 s more to read its last events, which made such a stop take 30 s at a long `evict_after_ms`.

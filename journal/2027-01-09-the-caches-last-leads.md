# The cache's last two leads

Both were played on real processes, with debug builds on four busy cores. Neither gave a wrong answer. CI plays a short form of each script.

## A power cut and a lost disk just after a takeover

The worry was that at `"committed"` a follower confirms what a successor has inherited before its disk has it. By reading it cannot: it confirms only what has been delivered, and a durable member delivers only what is synced.

`disks/a-power-cut-just-after-a-takeover-loses-a-sale` pauses the owner or hangs its disk. At the first answer after the keys have moved it kills every server, and drops the writes that are on their way to the disks, each of which takes up to 20 ms.
It then replaces one disk with an empty one: in turn the new owner's, the old one's and another's.

| servers | power cuts, all within the takeover's view | sales confirmed or read | missing | needed `force` |
| --- | --- | --- | --- | --- |
| 3 | 36 | 3,113 | 0 | 0 |
| 5 | 24 | 2,897 | 0 | 0 |

The script was not run against a planted mistake.

## A late write in the restart of a large durable group

[W25](bugs/2027-01-09-w25-late-write-in-doubt.md) was shown with a long `evict_after_ms`. `cache/a-write-lands-late-in-the-restart-of-a-large-group` has default settings, here with 600 MiB.
The group hangs for up to 12 s, and then all its servers are restarted, or the owner, or the other two. Forty buyers at a fourth server append rising numbers, on alternating connections.

| build | restarts | `OK` | `CLUSTERDOWN` | `INDOUBT` | late, lost or repeated |
| --- | --- | --- | --- | --- | --- |
| this one | 30 | 3,742 | 4,297 | 27 | 0 |
| 0.2.0 | 30 | 3,412 | 4,254 | 29 | 0 |

Twelve of each thirty had quicker buyers and no readers. Release 0.2.0 passes too, so these runs did not reach W25, and are no test of its cure. The likely reason is that an outsider gives up on a silent group after 2 s, and then sends it nothing.

## The sidecar's limits on bytes

This lead was left from the stress tests. In `clients/a-sidecar-keeps-its-limits-on-bytes`, 900 clients each send 256 KiB to a member that does not read, then pipeline small sends, and then leave large replies unread.
640 of the large sends got `FULL`, the sidecar took at most 171 MiB, and the member's next send was delivered. It found no bug.

## The cache's first scripts, played again

At eb7c2928, three jobs at a time shared three cores. None of the 19 scripts of late writes, expiry and listeners showed its bug, nor did 21 of the 22 of limits and Lua. The comparison with Redis passed.
The outside check's `cache-stalls` and `cache-groups` held, and 0.2.0 failed them on `no-late-write` and both kinds of listener.

P30's script showed: of 80 forwarded writes of 10 MiB, 21 got `INDOUBT` and 4 `CLUSTERDOWN`, with no view change. With the cores to itself it passed three runs of three, and its slowest write took 7 s. So such writes can still fail on a starved host.
The case of four million expired holds could not place them in time beside the other jobs, and passed alone.

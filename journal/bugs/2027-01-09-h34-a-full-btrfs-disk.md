# H34: full btrfs disks stopped reads

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** A write was `INDOUBT`, every member left, and reads stopped until there was room.

**Cause.** btrfs needs new room to write over a file, so the segments that a log keeps ahead were no reserve.

**Fix.** A new segment is marked NOCOW. Freeing the next checkpoint's room after a refused write was rejected on paper, since whatever filled the disk would take that too.

**Tests.** `tests/bugs/disks/a-full-btrfs-disk-stops-reads`, on real btrfs. Its FUSE stand-in now has that flag too, and still shows the bug with the earlier build.

**Cost, and what is left.** btrfs keeps no checksums of such a file, and so cannot mend it from a mirror. The log has its own. A segment that 0.2.0 made keeps its kind, so it is replaced when it would be reused.

**Still open.** On ZFS, and after a snapshot of btrfs, writing over a file needs room: `tests/bugs/disks/a-full-disk-that-copies-on-write-stops-reads`. A file of ballast was rejected on paper, since a snapshot keeps its blocks too. So was waiting for room without leaving the view: the write in hand can then be neither committed nor dropped, and reads wait behind it.

Refusing sends below some free space was rejected on paper too. Another program can take all of it between a look and the write, as in the script. Reads could pass the write in hand only if the engine kept the state from before it. None of these was built.

# A power cut on an older btrfs halted the group

P621, found by a model tester of 0.4.0, who edited real images to stand in for such a kernel.

**Cause.** Until August 2025, btrfs left a file's birth out of its log of syncs, so a power cut replaced it with whatever bytes lay there. Every file then looked like a copy, which has no vote. The births that the script showed were in the year 4692, in May 1970, and billions of years from now.

**Fix.** On btrfs, a birth before 2001, or over five years after the file's last change, counts as unknown. A real copy has a real birth, so it still shows.

| Other option | Why not |
| --- | --- |
| Ignore births on such kernels | A copy would get a vote, which is worse than a needless `force`. Distributions also backport the kernel's fix. |
| Commit the whole file system after each new file | The next sync logs the inode again. |
| Use the inode's generation | It needs a new kind of stamp, and a copy that is made within one transaction shares it. |

**Cost.** A copy that is made on btrfs while the clock is decades behind is not recognised. **Left.** Stray bytes that happen to be a recent time still need `force`.

**Test.** `a-power-cut-on-an-older-btrfs-halts-the-group`, which needs `btrfs-progs`, and is skipped without. It showed in its one run before the fix, and in none of 13 after, of which over half had stray births at the server that it prints. The rule also has a unit test.

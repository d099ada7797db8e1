# W39: a directory that was restored from a copy voted

**Found by** a model tester, on real processes of 106a1f9c.

**How it showed.** A lone server was restored with `tar` or `cp`, said `ok`, and sold 100 seats again.

**Cause.** A copy had the same bytes as its original.

**Fix.** Each checkpoint, segment and saved file ends with its own birth time, where 0.2.0 does not look. One that differs makes the state no vote and no proof, until the next checkpoint. Inode numbers were rejected on paper: ext4 reuses them at once, and some network volumes change them. A copy over the same files is caught by the end mark that it leaves in place.

**Tests.** `a_restored_log_is_a_state_and_proves_nothing` in `crates/viewsync/tests/sockets/disk_faults.rs`, and the tester's two scripts.

**Cost, and what is left.** A lone server whose directory is moved needs `force`. Each segment takes one more block. Snapshots of whole disks, files of 0.2.0, and file systems without birth times cannot be told.

**Failed runs.** A copied saved file was first renamed to `.spent`, which `another_servers_file_is_set_aside` noticed. It now keeps its name. The new test first demanded another origin after a later restart, but a resumed epoch keeps its origin. A test that cuts the last byte off a saved file now cut only the stamp, which went unnoticed. A broken stamp now counts as damage to a saved file.

**Holes in the first cure.** A model tester copied old files over a log that was never idle, and so had no recent end mark, and copied a directory whose files were still those of 0.2.0 (`tests/bugs/recovery/a-copy-still-passes-for-the-original`). A busy log is now marked every second, for one more sync of the directory, and a start stamps the first segment. A copy that was taken in the last second before a crash, and is put back over the same files, still passes.

The outside check then flipped a bit in a checkpoint's stamp, which nothing noticed. That stamp is now inside the first record, under its checksum, and the others have a checksum of their own. A saved file that has lost exactly its stamp is a sound file of 0.2.0, so it votes, even if it is a copy. The check at first avoided that cut, which a review found too lenient. It now makes it, and counts that file as whole.

**The last two holes.** Each sold 100 of 100 seats twice, and now sells none.

| test in `tests/bugs/recovery` | fix |
| --- | --- |
| `a-copy-from-the-last-second-votes` | A log has a seal: an empty file with 16 KiB allocated beyond its end. `cp` truncates what it writes over, which frees that room |
| `a-copied-save-that-lost-its-end-votes` | A saved file's stamp is at the end of its head, under the checksum. 0.2.0 ignores bytes after a head. The outside check no longer excuses that cut |

Three other ways were rejected on paper. Syncing the end mark with each commit would more than double a commit's time. Renaming it without a sync does not outlast a power cut. A file's `ctime` cannot tell `cp -a` from the `chown` that Kubernetes runs at every mount.
The seal costs two syncs when a log is made. It is made only on ext4, XFS and tmpfs. It was first made on btrfs too, but an image of btrfs that was copied while mounted, as at a power cut, came back without the room. Images of ext4 and XFS kept it, through `fsck` as well.
So on other file systems a copy from the last second still passes. A tool that writes over a file without truncating it is a rollback block for block, which is N2.

**Two more, from model testers.** Each sold 100 of 100 seats twice too.

| test in `tests/bugs` | cause | fix |
| --- | --- | --- |
| `recovery/a-copy-put-back-by-rsync-in-place-votes` | `--inplace` kept the birth times, and `--delete` took the later end mark away | The end mark's name has its own birth time, which the older mark loses when it is made again |
| `operator/a-copy-from-before-the-upgrade-still-votes` | The files of 0.2.0 have no stamps | Once the fleet file says `format = 7`, they are a copy if each was last written before it was born, as after `cp -a`, `tar` or `rsync -a` |

A plain `cp -r` of the files of 0.2.0 leaves no such trace, and the originals must keep their votes. The rule at first held in any format, but a directory of 0.2.0 that is unpacked from an archive must still resume, as `tests/stored-formats.sh` demands.

**The last three scripts** needed two simpler rules.

- The end mark now [follows every write](2027-01-09-w110-one-write-damaged-on-two-disks.md), so a copy from the last second falls short of it on any file system. The seal is gone.
- Once the fleet file says `format = 7`, every log with no mark and every saved file with no stamp is a copy, whatever its times. A server that slept through the upgrade rejoins without its vote. A fleet that is stopped on 0.2.0 and started with `format = 7`, against the manual's order, needs `force`.

Until then a copy of 0.2.0's files still votes, in `operator/a-copy-of-0.2.0-votes-until-format-7`. It has the bytes of a server that is being upgraded, which must keep its vote even if it was unpacked from an archive.

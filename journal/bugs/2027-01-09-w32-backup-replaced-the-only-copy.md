# W32: `backup` replaced the only copy of a lost group

**Found by** a model tester, on 0.2.0.

**How it showed.** `backup` failed beside a lost group, and advised naming the others. That replaced the only file with the lost one.

**Cause.** Only a halt guarded the earlier file.

**Fix.** The earlier file is read whole, and is kept if it is damaged, is of another cluster, has a group that the new one lacks, or changes meanwhile. The advice now says to use another file.

Not covered: a group that lost its keys and is open, under `carry_on` or after a second `init`, still replaces its earlier copy.

**Test.** `no_backup_replaces_one_of_more_groups_or_of_another_cluster`, and the script in `tests/bugs/operator`.

**Cost.** One more read of the earlier file. After a `remove`, a backup needs a new name.

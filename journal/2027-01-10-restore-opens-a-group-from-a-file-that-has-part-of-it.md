# `restore` opened a group from a file that had part of it

A model tester backed up seats and gala to separate files, and restored the first with `--resume` to a fleet in which seats had gala's prefix too. gala's 100 seats were sold again.

**Cause.** A group may leave out the prefix of one that was removed long ago, so a copy that differed only in such prefixes passed for whole. It did so even if the file said that it lacked a group.

**Fix.** That holds only while every group that the file lacks still has keys of its own. A file does not say which prefixes those had, and adding that would not help the files that exist.

**Cost.** Such a file is restored to a fleet that is divided as it was, and the groups are merged afterwards.

**Test.** `tests/bugs/backups/restore-opens-a-group-from-a-file-that-has-part-of-it`, with `CASE=unmanaged`.

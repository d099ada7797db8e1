# S11: one set with a long name filled every disk

**Found by** a model tester, on 0.2.0.

**How it showed.** A state of 10 MiB needed a checkpoint of 800 MiB. None could be written, the log filled the disk, and then even `DEL` was refused.

**Cause.** A snapshot repeated a collection's key for each member, and nothing counted that.

**Fix.** In format 7, a key of over 64 bytes is written once, and later members refer to it. A member counts 100 bytes against the memory limit, so a snapshot is now never larger than the data. Counting the repeated keys as memory was rejected: members of 0.2.0 and of this build would disagree on whether a decision overran the limit, and halt.

**Test.** `a_long_key_is_written_once_but_only_when_that_is_allowed` measures both forms. The script in `tests/bugs/stress` failed before the fix.

**In format 6** a group writes the old form, so that it can roll back. There the owner now refuses a write after which the repeated keys would exceed `max_memory_mib`. Only the owner checks that, so members of 0.2.0 have nothing to disagree with. `tests/bugs/stress/set-with-a-long-name-fills-every-disk-in-format-6` took 400 MiB of disk before, and takes 48.

**Cost.** Until the upgrade's last step, a cache that is mostly collections with keys of over 100 bytes gets `OOM` sooner. An owner that runs 0.2.0 still has the bug.

# A data directory that could not be listed was taken for an empty one

**How it showed.** An independent tester of the operator's tools restarted three sidecars without permission to list their directories. `init` was accepted, and with `auto_init` clients were told of a first start after a stable send had been lost.

**Cause.** Every error in listing the directory was dropped.

**Fix.** Only a directory that does not exist counts as empty. After any other error, each group that the file gives this server has an illegible note, unless its own can be read. `remove` now reports such an error too.

**Test.** `a_data_directory_that_cannot_be_listed_is_not_taken_for_an_empty_one` failed before the fix. In the tester's script `init` is now refused.

**Cost.** A group that really is new needs `force` if one of its servers started with such a directory.

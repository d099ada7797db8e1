# A data directory that could not be listed was taken for an empty one

**How it showed.** An independent tester of the operator's tools restarted three sidecars without permission to list their directories. `init` was accepted, and with `auto_init` clients were told of a first start after a stable send had been lost.

**Cause.** Every error in listing the directory was dropped.

**Fix.** Only a directory that does not exist counts as empty. After any other error the server does not start, and says why. `remove` reports such an error too.

**An attempt that failed.** At first the server started, with an illegible note for each group that its file gave it. A second tester got a first start all the same, with a file that moved the group or left it out.

**Test.** `a_data_directory_that_cannot_be_listed_is_not_taken_for_an_empty_one` failed with that attempt, as its first form did with the old code.

**Cost.** A sidecar whose disk is that broken stays down until it is mended, or is started with another directory.

**Who tried to break it.** After the second fix, an independent tester tried seven odd directories, and found nothing.

# W71: a group that was left out of the file hid another

**Found by** a model tester. Of two groups with one prefix, one was deleted from the file. At its servers `DBSIZE`, `KEYS` and `FLUSHDB` then skipped the other, with no error.

**Cause.** The file gave the other group the whole prefix. That overlapped a known share, so the directory dropped the group from those that hold keys.

**Fix.** Only a share that has been seen can be overruled. A group of the file whose share is a guess is always asked. `SCAN`, pattern subscriptions and broadcast tracking use the same list.

**Test.** `a_group_that_is_left_out_of_the_file_hides_no_other_from_a_command_for_every_group`.

**Cost.** Those commands fail while a server's file lists a group that cannot start because another holds its keys.

**Left open, by reading.** A server that has never seen the left-out group still skips that one.

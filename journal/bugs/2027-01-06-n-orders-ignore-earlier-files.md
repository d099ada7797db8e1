# Two orders ignored the groups of earlier files, and seats were sold twice

**How it showed.** An independent tester of the fixes to orders put back a file from before the servers of a successor were added. In two cases `status` then printed a bare `force`, which worked, and both groups sold the same seats, four times of four.

1. The older group had been removed cleanly, so no server had a note of it.
2. The successor was still in the file, on the roster that it had since moved from.

**Causes.** What the servers [remember of earlier files](2027-01-05-w9-two-groups-one-key.md) was consulted only for a group that already held its share. And a server reported nothing of a group that its present file has with the same keys, whatever its roster had been.

**Fix.** Every `init` and `force` consults it (`Plan::start_vetoes`). A server also reports a group that was once on a server which its present file does not list (`PastFiles::lacking_in`). Silent servers that the file does list had to be named already.

**Tests.** `a_group_with_no_note_waits_for_a_successor_on_servers_that_only_an_earlier_file_lists` and `a_successor_that_is_still_in_the_file_is_remembered_with_the_servers_that_the_file_has_lost`. Without the fix both fail, and with it the tester's script no longer shows the bug.

**Cost.** The `init` of a successor must name, with `--absent`, any server that its predecessor was ever on and that does not answer, even if it has long been deleted. A server's status is longer by each group that has had such a server.

## Attempts to break it

A second independent tester gave the successor the same name as the group before it, or moved a group to new servers and rebuilt the old ones empty. With the earlier file put back, `init` and `force` again started a second seller, since a group's own past was left out.
Its own earlier servers must now answer or be named too. `a_group_with_no_note_waits_for_the_servers_that_an_earlier_file_gave_to_its_own_name` fails without that, and neither of that tester's scripts shows the bug any more.

That change first kept the exception for a group that has a note. A third tester showed that a server which had missed the removal brings back a note that knows nothing of the successor, so the exception is gone.
`a_note_does_not_hide_the_servers_that_an_earlier_file_gave_to_the_same_name` is the test. The cost is that, once a server of a cache group has been deleted from the file, every `force` of that group must name it, and any other silent server that the group was ever on. `status` prints that command.

A fourth tester played that last case with the successor's servers silent, but listed in every file. A server reports a group's own past only if it has a server that the file lacks, so the bare `force` worked, with only its general warning, and both sides sold.
That was [fixed later](2027-01-06-o-force-overlooks-a-roster-that-was-put-back.md).

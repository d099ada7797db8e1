# W79: a backup with an old file left out a group whose servers were silent

A model tester found it, in the cure of W33. That asked the servers' files for unknown servers, and not for unknown groups.

**Fix.** A group that any answering server's file has, and that has a silent server, counts as one of the fleet's. A backup of everything fails, and one of named groups records it as left out.

**Test.** `tests/bugs/operator/backup-with-an-old-file-omits-a-group-whose-servers-are-silent` shows it before the fix and not after. The fix sends no further request.

# Python's `unix://` never connected

**How it showed.** A model tester found it. The member's thread died with `TypeError`.

**Cause.** It passed a TCP option to a Unix socket.

**Fix.** Only TCP gets it.

**Test.** `test_a_replica_connects_to_a_unix_socket` failed with the old client.

**Cost.** None.

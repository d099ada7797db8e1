# A server that the record has lost exits at its start

Found by a model tester of the roll call. 73ef9f96 has it too. Open.

**How it shows.** After an adoption that lost its join, a server with a whole disk and `--seed` exits with `the fleet has no server`.

**Cause.** `managed/joining.rs` takes a peer's newer copy without asking whether that lists this server, and so never asks to join.

**Test.** `a-server-that-the-record-has-lost-exits-at-its-start`, which is expected to fail.

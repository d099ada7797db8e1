# A server that the record has lost exits at its start

Found by a model tester of the roll call. 73ef9f96 has it too.

**How it shows.** After an adoption that lost its join, a server with a whole disk and `--seed` exits with `the fleet has no server`.

**Cause.** `managed/joining.rs` takes a peer's newer copy without asking whether that lists this server, and so never asks to join.

**Fix.** [The roll's rule](2027-01-10-who-is-on-the-roll.md): it starts from its own copy, and asks to be taken back.

**Test.** `a-server-that-the-record-has-lost-exits-at-its-start`, which now goes on until its seats are served.

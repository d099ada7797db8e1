# A rejected command succeeded at a replay

**How it showed.** A model tester found it. A claim had an `ImportError` everywhere, another buyer got the seat, and after a power cut it was the first one's.

**Cause.** A note was ignored by a copy that had not failed.

**Fix.** The note puts that copy in doubt. A right copy replaces it, or the group is halted. Skipping the command would be a guess, since it may have changed the state before it failed.

**Test.** `tests/bugs/clients/a-rejected-command-succeeds-at-a-replay-and-takes-a-sold-seat`.

**Cost.** That halt needs a repair.

# `EXEC` ran after a `WATCH` of too many keys

**Found by** a model tester of the core, by reading the parser.

**How it showed.** A `WATCH` of 270,000 keys was refused as too large. The `EXEC` behind it ran unguarded, and sold a seat again.

**Cause.** The parser refuses such a command at its count of words, before its name has come. So the connection did not know that a `WATCH` had failed.

**Fix.** A command that is refused with no name counts as a `WATCH`. To wait for the name would need another state in the parser.

**Cost.** After any other command of over 262,143 words, the connection's next `EXEC` answers nil once.

**Test.** `tests/bugs/answers/exec-runs-after-a-watch-of-too-many-keys`.

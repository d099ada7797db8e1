# An error at a replay lost a confirmed sale

**How it showed.** Two model testers found it. A module was missing when the log was replayed, and the sale counted as rejected everywhere.

**Cause.** The founder passed its doubt on, and nothing recorded whether the command had failed at the time.

**Fix.** By [the rule for doubts](../2027-01-09-replicas-in-doubt.md), the log has a note of each such rejection, and a founder in doubt passes on its log. The first attempt did only the second, and failed: a lone founder agreed with itself.

**Test.** `tests/bugs/clients/a-failure-at-a-replay-loses-a-confirmed-sale` (also with `WAY=all`), and a test with real sidecars in each language. `one-local-error-in-a-replay-loses-a-sale-at-every-replica` passed without the fix too, in one run.

**Cost.** A group that stops wholly between such an error and its note is halted. So is one whose log from 0.2.0 has a command that panics.

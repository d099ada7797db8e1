# The checkout could not release seats in a full cache

**How it showed.** A model tester suspected it by reading. Once holds had filled a group, the first `release`, `extend` and `buy` each got `OOM`.

**Cause.** redis-py answers `NOSCRIPT` with `SCRIPT LOAD`, and a loaded script counts as data.

**Fix.** The example answers it with `EVAL`, which stores nothing.

**Test.** `tests/bugs/clients/checkout-cannot-release-in-a-full-cache`.

**Cost.** One more round trip for each script at a new owner.

# Go refused a command with a time in a named zone

**How it showed.** A model tester found it. 0.2.0 had sent it.

**Cause.** Commands were checked as snapshots are. They need not be, since the sender too applies the decoded copy.

**Fix.** A command need only be readable, and have valid text.

**Test.** `tests/bugs/clients/go-command-with-a-local-showtime-is-now-refused`.

**Cost.** None.

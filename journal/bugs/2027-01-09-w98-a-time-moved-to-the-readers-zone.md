# A snapshot moved a time to its reader's zone

**How it showed.** A model tester found it. With machines in two zones, 20:00+01:00 became 19:00Z.

**Cause.** Go's decoder calls a time local if it has the machine's offset, and the cure for W73 made it local at the reader too.

**Fix.** It does so only if the offset agrees. A key that disagrees is refused, since the reader cannot tell one from `time.Unix`, which must move, from a command's, which must not.

**Test.** `tests/bugs/clients/go-snapshot-moves-a-time-to-the-readers-zone`.

**Cost.** A fleet with local times for keys needs one `TZ`.

# Tally.java gave no snapshot while counts waited

**How it showed.** A model tester suspected it by reading. With 63 counts waiting at a scripted sidecar, no snapshot came.

**Cause.** Snapshots and counts shared one pool of connections.

**Fix.** Snapshots have their own, as in tally.py.

**Test.** `tests/bugs/clients/java-tally-gives-no-snapshot-while-counts-wait`.

**Cost.** None.

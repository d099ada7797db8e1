# W12: a snapshot from before a sidecar's restart became a joiner's state

**How it showed.** An application outlived its sidecar, and gave a snapshot that the old process had asked for. The new process had a request open under the same id, so a
joiner began without two stable sales.

**Cause.** Snapshot ids began at 1 in every process.

**Fix.** They begin at a random number below 2^52, and so stay below the 2^53 that JavaScript holds exactly. A late snapshot meets an open id with a chance of about one in 2^45, at worst.

**Test.** `a_new_process_does_not_reuse_the_ids_of_snapshots`, in `crates/viewsync-server/tests/sidecar/members.rs`. It fails without the fix.

**Cost.** A client that kept the id in 32 bits must now keep it in 64, as RESP's integers always allowed.

## Attempts to break it

An independent reviewer read the change, reran the review's reproduction, which passes, and saw the test fail with ids that begin at 1. Nothing else was tried.

A second reviewer had three sidecars rejoin eight times, by turns after a kill and after a closed connection. Whenever a snapshot was wanted, it first sent `PART`, `END` and `ABORT` for every earlier id, of any of the three processes.
All 84 got `CANCELLED`, no id came twice or reached 2^53, and each joiner read only the fresh part.

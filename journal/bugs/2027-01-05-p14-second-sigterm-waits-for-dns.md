# P14: a second SIGTERM waited for DNS

**How it showed.** With a peer that has a DNS name, and name servers that do not answer, the process exited 26 s after the second SIGTERM.

**Cause.** `#[tokio::main]` waits for every blocking call when it drops its runtime, and by then nothing listens for signals.

**Fix.** Both programs run under `viewsync_ops::run_to_exit`, which gives such calls one second. That second is for a note that is being written.

**Test.** `a_blocking_call_that_hangs_does_not_keep_the_process_alive`, in `viewsync-ops/src/runtime.rs`. It fails without the fix.

**Cost.** A note whose write is still under way a second after all else has ended is left as a crash would leave it.

## Attempts to break it

An independent reviewer read the change and reran the review's reproduction, in which the process exits 0.2 s after the second signal. Nothing else was tried.

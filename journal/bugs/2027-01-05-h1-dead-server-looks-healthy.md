# H1: after a panic the process stayed up, dead, with `/healthz` at 200

**How it showed.** A guest stopped reading with just under 1 MiB of pongs queued, and the next request for it panicked. Fifteen seconds later the process was still
running, in no group, and passed its liveness probe, so nothing restarted it.

**Causes.**

1. `Links::reach` added the peer, pinged it, and then expected it to be there. The ping overflowed the queue, which closed the connection and forgot the guest.
2. A panic under the server's lock stops the node, and one in any other task only ends that task. Neither program noticed.
3. `/healthz` tested only the runtime.

**Fix.** `reach` pings first and adds the peer afterwards. `ServeArgs::start`, which both programs use, installs a panic hook that reports the panic and exits with 101.
`/healthz` gives 503 once `Server::has_stopped`, for programs that use `Operations` without `ServeArgs`.

**Tests.** Each failed before the fix: `a_guest_whose_queue_is_overflowed_by_the_ping_of_a_call_is_dialled_afresh` in `link/direct.rs`, and both tests in
`viewsync-ops/tests/after_a_panic.rs`.

**Cost.** A panic in a task that serves one client or one operator now ends the process too. That is a crash, which the protocol tolerates.
`/healthz` takes the server's lock, on the server's own runtime, and gives 503 in the last moments of a graceful stop.

## Attempts to break it

An independent reviewer read the fix and reran both of the review's reproductions on the merged code. Neither showed. Neither program catches a panic anywhere, so the hook ends nothing that used to be survived on purpose.
No other panic was tried.

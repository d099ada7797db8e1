# No log reader or file holds up a running server

**The problem.** With standard error a full pipe, the restart of one cache server of five made the other four log a view, and all four froze in `write`. They failed `/healthz`, and the manifest's liveness probe
would then have killed every copy. A log collector, like a mount, is shared, so it stalls all servers at once.

**What else was of that kind.** Every use of a standard stream, a file, the resolver or a thread's `join` in the library, `viewsync-ops`, the sidecar and the cache was read.

| where | thread | now |
| --- | --- | --- |
| Logs, `dev`'s lines, and the error with which `main` ends | the runtime's, with SIGTERM caught | A queue: `output.rs` |
| The panic hook's report | any. The process never reached `exit` | Another thread exits after 2 s |
| A reload: the fleet file, tokens and certificates | the operator port's, so `/healthz` hung. It held a lock that the runtime takes | Read on a thread with no lock, and refused after 10 s: `files.rs` |
| The client port read the tokens again after each reload | the runtime's | It is given what the reload read |
| `RESUME` read the operator's token, for any client | the runtime's | The same |
| `prepare_again` read the certificates | the runtime's | `Server::reload_with`, which opens nothing |
| The status page read `ca.pem` for each survey | the operator port's | It uses what the reload read |
| `Server::start` read notes and certificates | the caller's runtime | `spawn_blocking` |

Lookups, notes, spills and the two `known-*.json` lists were off the runtime already, and nothing reads `/proc`. Still on it, before a server joins or after it has left: binding the operator port and the Unix socket, deleting that socket, the cache's trial write to its
data directory, and `dev` writing its file. `Server::reload` is synchronous, and now says that it blocks.

**Options.**

- *Make standard error non-blocking.* Not tried: the flag is shared with every process that has the pipe, and does nothing for a file on a hung disk.
- *Drop `tracing-appender`'s guard at exit*, as its manual says. Its source rules that out: with a full queue it prints to standard output, which under systemd is the same stalled socket. It also ends the thread, so it works once.
  So `flush_output` counts lines in and out instead. The same wrapper counts failed writes, which the crate ignores.
- *`spawn_blocking` around each later read of a token.* Not built: one hung read would have ended the following of reloads for good, and a token could change between the checksum that `reload` reports and the read that is used.

**Costs.** SIGKILL loses the lines that are still queued. A program that calls `init_logging` and ends without `run_to_exit` or `Service::shutdown` must call `flush_output`. A read that hangs keeps its thread.

**Tests.** `viewsync-cache/tests/cache/blocked_io.rs`, `viewsync-ops/tests/after_a_panic.rs`, and those in `output.rs`.

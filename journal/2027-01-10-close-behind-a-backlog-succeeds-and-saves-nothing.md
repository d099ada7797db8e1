# `close` behind a backlog succeeded and saved nothing

Found by a model tester of the clients, on 73ef9f96. Lost data.

**How it showed.** Three Python or Go replicas were closed behind 39 s of commands. Each `close` succeeded, no state was saved, and the group, which was not durable, lost its 100 sales.

**Cause.** Each library guessed from its own part whether the state was saved. The sidecar gives up after 20 s without progress, and withdraws its request, so the client read just what a member with no state reads. A failure of the sidecar's disk was hidden too.

**Fix.** The sidecar, which knows, says `unsaved` and the reason before `left`, and all three libraries make `close` fail. It is a new kind of event, which clients are told to ignore, because a new item in `left` would look like `off-roster` to the examples. A sidecar with no data directory says nothing, as before.

**Not cured.** The state is still not saved. Like a crash, that loses a group that is not durable if it happens at every member, but the first `close` now says to keep the others running.

**Test.** `close-behind-a-backlog-succeeds-and-saves-nothing`, for Python and Go. Java's part has no test of its own.

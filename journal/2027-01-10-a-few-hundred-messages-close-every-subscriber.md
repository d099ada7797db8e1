# A few hundred messages close every subscriber

Found by a model tester of 0.4.0 at its limits (H608).

**How it shows.** 700 short messages for 10,000 prompt subscribers close them all, and often evict the server. Separately, closing 15,000 deaf subscribers evicts it.

**Causes.** The time spent delivering counted as the owner's silence. A push was charged 0.3 µs and took more, so each poll found its whole 20 ms allowance renewed. And each deaf client was chosen by a walk through all connections.

**Fix.** The feed goes on asking while messages wait, and delivery is charged its real time. Each subscriber gets up to 256 messages at once. Once 256 MiB is unread, messages wait up to 0.5 s for it to be read. The deaf are listed once in each tick, and closed in a slice. See [the design](2027-01-10-work-for-a-crowd.md).

**Tests.** `a-few-hundred-messages-for-many-subscribers-close-them-all`, `closing-many-deaf-subscribers-evicts-their-server`, and the router's `tests/feed/crowds.rs`.

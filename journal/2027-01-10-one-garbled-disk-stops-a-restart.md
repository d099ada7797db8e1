# P605: one garbled small file stopped a restart

A model tester zeroed `known-orders.json` at one server, even a bystander, and the group stayed down after a crash. One flipped bit in `owner` or `cluster` kept a server from starting. Deleting any of them did no harm.

**Cause.** An unreadable record of orders gave no consent until an operator deleted it, although a missing one is only a gap. `owner` and `cluster` had no checksum, and nor had the record, so a flipped digit could change an order.

**Fix.** All three have a checksum, and a damaged one counts as missing. The state of a record that is unreadable but still there is gone. Older `owner` and `cluster` files get theirs at the next start.

**The checksum** is a last line of 32 spaces and tabs (`data_dir/seal.rs`). That is odd, but every release passes over trailing whitespace, so a rollback still reads these files. With a line of hex, 0.4.0 would take
its record for unreadable, and its directory for nobody's. A field in the JSON would serve only the record, and a second file could not be replaced along with the first.

**Left.** `known-groups.json` and `known-rosters.json` have no checksum, and a damaged one still waits for the operator, who may mend it by hand. Neither stops a restart, and neither has a way to say that it has forgotten something.

**Tests.** `tests/bugs/restarts/one-garbled-disk-stops-a-restart`, with `CASE=bystander` and `owner`, and the module's own.

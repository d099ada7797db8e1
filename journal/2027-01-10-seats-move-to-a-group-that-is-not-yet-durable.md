# W610: seats moved to a group that was not yet durable

A model tester applied `durable = true` with `--no-wait` to a group with one hung disk, and merged seats into it. A crash lost 100 of 100 sales.
With a pending change of `when_full`, 100 holds were evicted.

**Cause.** The check read the target's settings from the record, which says only what has been asked for.

**Fix.** The target must be as strong as the source both in the record and in the configuration that [its members have synced](2027-01-10-one-test-of-done.md).
Refusing any target that the controller calls moving was the other option. It would also refuse one whose dead server is being replaced, for no gain.

**Cost.** One request to each of the target's servers.

**Test.** `tests/bugs/durability/seats-move-to-a-group-that-is-not-yet-durable`, with `CASE=evict`.

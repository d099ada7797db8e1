# W51. A lone founder read replays that the next epoch lacked

**Found by** a model tester, on 0.2.0.

**How it showed.** All disks failed under one send. The founder replayed it from memory, entered a view, and lost power. The next epoch had another message in that place, and said `nothing-lost`.

**Cause.** A log that had lost records still counted as proof of all that the founder which it confirmed could have had.

**Fix.** Under safe delivery, such a log records its confirmations without keepers, so it proves nothing after a restart. The running process keeps the keepers, since it still holds the chunks. Otherwise a second attempt to recover would halt the group after any failed write.
Naming no keepers unless two logs hold every replay was rejected by reasoning: power cuts alone could then need `force`.

**Tests.** `a-lone-founders-replay-vanishes-under-nothing-lost`, `no_epoch_claims_to_have_what_a_lone_founder_replayed_from_memory`, and planted mistake 276.

**Cost.** Such a group now waits for `force`, and reports a possible loss.

**What is left.** A replay that only one disk had still vanishes if that disk is lost too: `a_lone_founders_replay_outlives_its_disk`. So the simulator's checks still pass over a lone durable founder. The cure is one more round, which syncs the replays on two disks. It was not tried.

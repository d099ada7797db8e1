# W51. A lone founder read replays that the next epoch lacked

**Found by** a model tester, on 0.2.0.

**How it showed.** All disks failed under one send. The founder replayed it from memory, entered a view, and lost power. The next epoch had another message in that place, and said `nothing-lost`.

**Cause.** A log that had lost records still counted as proof of all that the founder which it confirmed could have had.

**Fix.** Under safe delivery, such a log records its confirmations without keepers, so it proves nothing after a restart. The running process keeps the keepers, since it still holds the chunks. Otherwise a second attempt to recover would halt the group after any failed write.
Naming no keepers unless two logs hold every replay was rejected by reasoning: power cuts alone could then need `force`.

**Tests.** `a-lone-founders-replay-vanishes-under-nothing-lost`, `no_epoch_claims_to_have_what_a_lone_founder_replayed_from_memory`, and planted mistake 276.

**Cost.** Such a group now waits for `force`, and reports a possible loss.

## A replay that only one disk had

It vanished under `nothing-lost` if that disk was lost too.

**Fix.** Under safe delivery, each server's confirmation of a founder also records the last chunk of each sender that the founder may replay. A later proof from two disks must find all of those. Otherwise the group waits for `force`, and reports a possible loss. One more round, to sync the replays on two disks, would spare that halt, and was not built.

**Tests.** `the_loss_of_a_lone_founders_replay_with_its_disk_is_reported`, which was an expected failure and now gives that `force`, and planted mistake 279. The simulator's check of total order no longer passes over a lone founder.

**Cost.** The halt is needless if the founder failed before it replayed. A founder that runs 0.2.0 records nothing. With delivery on receipt, a message that was read and never committed may still vanish, as it may at any member.

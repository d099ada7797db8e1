# A slow member does not return

**Found by** a model tester, as a member that never rejoined in runs with random faults. 0.4.0 does the same.

**How it showed.** One application of three takes 20 ms over each batch. The senders wait until their sends are stable, so it keeps its place, and the group sends 140 large messages a second. After one pause of 0.8 s it is evicted, and the group sends 720. It was still learning 30 s later, about 20,000 messages behind. `status` showed a lag of 241 ms and "waiting for a (donating)", and exited with 0. Nothing is lost, but the group is a replica short.

**Cause**, by reading. `Recipient::handle_report` counts no progress for a learner that reports itself strained, so the throttle does not work for it. That looks deliberate. But [the protocol page](../docs/protocol.md#catching-up-under-load) says that senders are slowed for any learner that makes progress.

**What to try.** State the limit, and have `status` say that the application is too slow. Or slow the senders for a server that was evicted for silence and not for lag.

**Test.** `tests/bugs/progress/a-slow-member-does-not-return`.

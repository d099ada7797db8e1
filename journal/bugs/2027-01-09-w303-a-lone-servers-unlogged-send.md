# W303. A roster of one lost part of the state that it had entered a view with

**Found by** durable seed 130001108, which failed `origin`.

**How it showed.** A write to the log failed under a send. The server founded a new epoch from memory, with that send, and stopped before its first checkpoint. The next epoch lacked the send, and said that nothing was lost. The send had never been committed, but the application may have answered from it.

**Cause.** [W51's rule](2027-01-09-w51-lone-founders-replay.md) held only under safe delivery. Other founders can answer nothing until there is a second disk, and one that is the whole roster does not wait for that.

**Fix.** The rule holds for a roster of one too.

**Test.** `a_lone_server_reports_the_loss_of_a_send_that_it_entered_a_view_with_and_never_logged`, and planted mistake 403.

**Cost.** After those two faults, such a group needs `force` and reports a possible loss.

A graceful stop at that moment had the same cost, which was [P308](2027-01-09-p308-a-stop-after-a-failed-write.md).

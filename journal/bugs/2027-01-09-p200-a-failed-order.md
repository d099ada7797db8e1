# P200. The record of an order that failed held up a restart

**Found by** the simulator, in seed 92001423.

**Cause.** No server could tell an order that failed from one whose epoch ran and was then erased.

**Fix.** The founder syncs that it is to found the epoch, and syncs again after the second round, before the first view. If it drops the order, restarts, or gets no plan within a minute, it says that the order has failed. That counts once every server that the order chose knows of no such epoch, in case the founder's disk was rolled back. To go by missing notes alone was rejected, since an operator may delete those. See [the rule](../2027-01-09-one-rule-for-consent.md).

**Tests.** `a-force-that-failed-stops-a-restart` in both cases, `the_record_of_a_failed_order_holds_up_no_later_restart`, which was an expected failure, and `an_order_that_was_carried_out_holds_after_its_epoch_has_been_erased`.

**Cost.** Two more syncs at the founder, if any server is silent. An order whose founder stays dead, or loses its disk, may have run, and holds until the next `force`.

**A regression.** A model tester found that an order for 60 groups with one founder ran out of time on a slow disk, since each group synced the record in turn. Those that wait now share one write. The test is `an-order-for-many-groups-fails-on-a-slow-disk`.

**Taken back,** since it could lose stable sends: see [irrevocable orders](../2027-01-09-irrevocable-orders.md).

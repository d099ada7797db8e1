# W604: a power cut during a move lost sales with one empty disk

A model tester shrank a group from abcde to cde, where d and e had slow disks, and cut the power as a and b deleted their logs.
With c's disk empty, 15 to 42 confirmed sales were on no disk. With every disk whole, the group needed `force`.

**Cause.** A leaver deleted its log once a majority had installed the next view in memory, or as soon as it heard of any later view or epoch.
The model of restarts had the right rule all along, by accident: an install is one step there, which is the sync. The simulator never cut the power that soon after a move.

**Fix.** `is_log_replaced` (`group/departure.rs`) guards the one place where a server that is off the roster deletes its log. It needs a live primary without that
server, of which a majority has synced the view, and which is more than a founder that is still alone. A standing has a new optional field for that.

**Beside 0.4.0.** Its members lack the field. But a member's application is handed a view only once its disk has it, and a standing already gives the application's view.
So that stands in, except in an epoch's first view, where the leaver waits for the next. A leaver that runs 0.4.0 still has the bug.

**Options.** The application's view alone would need no field, but would keep the leaver of a move to one server for ever. Waiting for every member would let one slow disk keep it.
A timer proves nothing.

**Cost.** A leaver stays for one more sync of the others and one inquiry, which is 100 ms by default. No send waits. If it is stopped sooner it keeps its log, and deletes that after its next start.

**Tests.** `tests/bugs/durability/a-cut-during-a-move-loses-sales-with-one-disk`, with `CASE=whole`. Rule 12 of the model has its planted mistake. A third of the
simulator's durable seeds end with such a cut on lagging disks, and mistake 767 is the old rule. One of those seeds found H618 again.

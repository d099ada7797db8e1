# W401. One rolled-back founder could call its order failed

**Found by** a model tester, by reading.

**How it showed.** A group was forced from ab onto cd, and back. Then a's disk was rolled back, in place, to just before it began that epoch. cd returned, resumed beside b, and sold all 100 seats again.

**Cause.** An order has failed if its founder says so, and none of the servers that it chose knows of its epoch. Those were worked out as its roster less the silent. But the silent include those of earlier orders, so here none was left.

**Fix.** The record keeps the chosen as they were when the order was given. That left a roster of one, so an order has also not failed if any record says that its epoch was seen running.

**Cost.** None.

**Test.** `recovery/a-rolled-back-founder-calls-its-order-failed`, and its twin with a `lone-founder`. The moment lasts for milliseconds, so the scripts rewrite the record in place, and take no image.

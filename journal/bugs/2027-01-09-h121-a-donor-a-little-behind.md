# H121: a donor that was a little behind was evicted as it captured

A model tester of H23's cure found it. Clients took 150 ms over a batch and 2.7 s over a capture, and one restart cost twelve evictions.

**Cause.** A capture stopped the lag from growing, but not the time for which the donor had been behind and had acknowledged nothing. So it reported itself hung.

**Fix.** A capture stops those clocks too, and a window that fills meanwhile does not count.

**Test.** `tests/bugs/core/a-donor-that-is-a-little-behind-is-evicted-as-it-captures`, which failed four runs of four.

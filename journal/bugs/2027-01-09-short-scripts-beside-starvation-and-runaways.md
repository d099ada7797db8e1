# Short scripts were refused on a starved machine, and queued behind runaways

**Found by** earlier tests, which kept both as expected failures.

**Starved.** The 80 ms were counted by the stopwatch, and only one pause was forgiven. A request of few steps is now timed by its thread's processor time once it has taken a millisecond, so ordinary ones make no system call.
`a_short_script_is_not_refused_on_a_starved_machine` now has a host that tells that time, and also demands that a script which really is slow be refused.

**Behind runaways.** Any request of over 0.3 ms joined the line of long ones. It now first gets a trial of 8 ms. A kind of request that has outlasted one gets no other, and at most two fail in each rest.
The first form let a failed trial end its batch, so brief requests no longer passed it. `a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones` now runs real scripts.

**Cost.** Up to 16 ms of each rest. A script that has once run long waits in the line, even when it would be short. Neither fix was measured with real processes.

## P272: beside different runaways

**Found by** a model reviewer. Beside eight runaway clients, a script of 2 ms waited up to 2.7 s.

**Cause.** One failed trial barred a script for good, whatever its arguments, and even if the thread had only been kept from its processor. And eight new runaways took all the trials of four rests.

**Fix.** A failed trial counts against that one request, until it has had its turn, and not at all if the thread was paused in it. Nine may fail in a rest, which is longer by as much. With eight, the earlier test of eight runaways in one batch failed.

**Tests.** In `cache/a-short-script-waits-behind-runaway-ones` the script waited for up to 19 runaways, or 1.1 s, and now for two, or 0.1 s.
`a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones` again has nine sessions and allows two runaways, as in 0.2.0, with real scripts of different texts. It failed with two trials in a rest.

**Cost.** Up to 72 ms more between two long requests, while runaways are new. More than eight that begin at once still delay a modest request, by one run for each eight.

## P283: beside many runaways at one server

**Found by** a model tester. Beside 60 clients of one runaway script, a plain `SET` at their server waited 5 to 7 s.

**Cause.** Each was tried for 0.3 ms in every batch, which ends after 5 ms, and so never came to the sale.

**Fix.** Once a batch has put one request off, it passes over those that are known to be long. The test is `cache/a-sale-waits-behind-many-clients-of-one-runaway-script`.

# Two truthful forces look like two primaries

**How it showed.** An independent tester of the fixes to orders gave `force --gone c,d`, and cut a off. Then c returned empty, a was taken off the roster, and the rest rebooted and were forced. When a was reconnected, `status` said `two_primaries`, and a could not be put back, five times of five. The group went on serving, and nothing was lost.

**Cause.** Only views carry orders, so the reboot forgot the first. The view at a still says that c is gone, and c's view has no trace of that order. That is just how a false order looks.

**Why it is open.** No fix was built. The servers' notes show that the new epoch began after a's, but that is also so if the order was false, and one server of a's side has rebooted and joined the other. To go by it would then overwrite a's sales without a word. Telling the two apart takes the orders in the notes on disk, which is a new format and a new rule of recovery. The present mistake is on the safe side, and a restart of a ends it.

**Test.** `known_issue_a_sleeper_from_between_two_truthful_orders_is_no_second_history`.

**Since cured.** See [false reports of a second history](2027-01-09-p300-false-second-histories.md).

# P333. `status` compares two machines' clocks (open)

**How it showed.** A model tester set a gone server's clock a minute fast, and got a false `TWO PRIMARIES`. With clocks half a minute slow, `status` said `ok` beside a falsely gone side that had sold 100 seats and restarted.

**Cause.** `is_other_side` tells whether a file was written after the order from the file's time and the order's number.

**Left to try.** Tell it without clocks, by whether the file has more than the state that the order began from. That also needs a way to tell a tail that the order reported as lost.

**Test.** `recovery/status-says-two-primaries-after-a-true-force` and `recovery/slow-clocks-hide-a-side-that-sold-and-restarted`.

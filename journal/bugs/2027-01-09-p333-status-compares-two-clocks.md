# P333. `status` compared two machines' clocks

**How it showed.** A model tester set a gone server's clock a minute fast, and got a false `TWO PRIMARIES`. With clocks half a minute slow, `status` said `ok` beside a falsely gone side that had sold 100 seats and restarted.

**Cause.** `is_other_side` told whether a file was written after the order from the file's time and the order's number.

**Fix.** No time is read. Whenever a gone server has loaded its file beside the primary, the group is `contested`, and `status` names the server and says what to do in either case. That ends when the server rejoins, or has the new fleet file.

| rejected on paper | why |
| --- | --- |
| Whether the file has more than the order began from | A true order leaves such a tail too, and may begin from nothing |
| Compare ages, each by its own machine's clock | A reboot is just when a clock is stepped |

**Cost.** After a true order, `status` exits with 3 until the gone have the new file, as in 0.2.0. A side that has restarted is `contested`, and not `two_primaries`.

**Tests.** `recovery/status-says-two-primaries-after-a-true-force` and `recovery/slow-clocks-hide-a-side-that-sold-and-restarted`. The second, and its twin with right clocks, now also accept `contested`, if it names the side and exits with 3.

# `recover` overlooks a server that joined by itself

Found by a model tester of the roll call. Open.

**How it shows.** f joins and gets half of a group while two servers are down. The other three are destroyed, and f is frozen. `recover` and its refill succeed, f wakes, and 100 seats are sold twice. No disk is old. If f keeps running, a repeated `recover` abandons its healthy group, with no double sale.

**Cause.** The only copy that lists f is its own. The fourth assumption and `recover`'s question accept that, although nobody else can know of it. A running f does report, but the controller refuses a server that its record lacks.

**To try.** Put a server that reports on the roll. For a silent one, either a join must be known to more than the directory's majority, or the assumption must name a copy that answers.

**Test.** `recover-overlooks-a-paused-server-that-joined-by-itself`, which is expected to fail in both cases.

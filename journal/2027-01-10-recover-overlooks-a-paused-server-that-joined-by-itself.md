# `recover` overlooks a server that joined by itself

Found by a model tester of the roll call.

**How it shows.** f joins and gets half of a group while two servers are down. The other three are destroyed, and f is frozen. `recover` and its refill succeed, f wakes, and 100 seats are sold twice. No disk is old. If f keeps running, a repeated `recover` abandons its healthy group, with no double sale.

**Cause.** The only copy that lists f is its own. The fourth assumption and `recover`'s question accept that, although nobody else can know of it. A running f does report, but the controller refuses a server that its record lacks.

**Fix.** [The roll's rule](2027-01-10-who-is-on-the-roll.md): `split` has noted f beside the operator's file, so `recover` asks it, and waits for it. One that nothing has noted asks to be taken back.

**Test.** `recover-overlooks-a-paused-server-that-joined-by-itself`. It demanded that `recover` end while f was frozen, which no safe recovery can. It now tries that with and without `--absent f`, wakes f, and goes on until every key is served. `a-server-that-returns-after-the-roll-call-is-taken-back` has the late return.

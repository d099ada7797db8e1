# Two groups sell the same seats

Known since [W9](bugs/2027-01-05-w9-two-groups-one-key.md), where only `status` was made to fail.

**How it showed.** The servers of `seats` were cut off, named as absent, and `seats2` was started with their keys. Thirty seconds after the cut healed, two buyers of one seat both got `OK`.

**Cause.** Nothing but `status` compared running groups. Worse, no server looked: one that had restarted with the new file had never heard of the old group, and a fleet with no prefixes took no census.

**Fix.** Every process now takes the census at its start that only fleets with prefixes took. Whoever finds a group running beside an overlapping one tells both owners. An owner believes none of that. It asks two of the rival's members directly for its share, and has the rival's owner say through a round that it is open. If the rival still runs three seconds later, it halts its own group by an ordinary `HALT`, which is replicated and saved. The code is the router's `net/rivals.rs`.

| Option | Why not |
| --- | --- |
| The server that sees both halts both | Any server's key could then halt any group, and its word may be stale. |
| Refuse clients only while the rival is in sight | Both sell again at the next cut, and the survivor never gets the other's sales. |
| Halt beside any running rival, open or not | A mistaken `force` of a dead group, which starts halted, would stop the healthy one. The operator could not resume either. |
| Halt at the first proof | The faster group would halt before the other had seen it open. A removed group that returns, and stops as soon as it gets the record, would halt its successor. |
| Believe one member | A thief's server could make up a group of one. |

**What is left.** Both sell until they meet, and for about four seconds more. They never meet if the files have dropped each other's servers. A rival of one member halts nobody, although it halts itself. An owner of 0.4.0 does not halt, nor one that takes over after the rival has halted. Movable groups are left out, since their shares say only what they began with. The simulator has no false orders for caches, so this has no model.

**Cost.** In a fleet with no prefixes, a starting process asks eight servers, and the file's first server asks all. While a listed server has never answered, that is repeated every three seconds. A group with `on_loss = "carry_on"` can now halt.

**Tests.** The script of this name, and the router's `tests/rivals`, where six kinds of stale or forged word halt nothing.

# The roll call replaces the audit

**The problem.** After an adoption that may have lost edits, the audit worked the ledger out from whichever groups answered, by ranking their memories. Model testers found eighteen ways to make it sell a seat twice, each cured by one refusal, and then six more. The causes were four: a forced group believed its old share, the audit ranked partial memories, it acted on whoever answered, and commands trusted any copy.

**The design** is in [the mover's rules](../crates/viewsync-moves/README.md#after-a-doubtful-adoption) and D10 of [the directory's](../crates/viewsync-directory/README.md). It was modelled first. Another option was to halt every cache group after such an adoption. That is simpler, and as safe, but a healthy group would then need a refill for no loss of its own.

## Where the build differs from the design, and why

| The design | As built | Why |
| --- | --- | --- |
| Every forced cache becomes `movable` | Only one that is forced with a possible loss while the record is in doubt | A sure record shows that its keys have never moved. Sessions would otherwise halt at their first `force` in any managed fleet. |
| The order carries the record's settings, and `will_await_pieces` goes | A group that starts from a note with other settings halts, as before, and its owner refuses `RESUME` until it has the record's. The founder refuses an order that would do neither. | An order's configuration is worked out by the group protocol from the newest note. It would have had to change for every application. The check is also needed for a group that 0.4.0 forced in mid-audit. |
| No running group's settings change in doubt | They may get stronger | `force` must make a group movable, and a server cannot cheaply tell a stopped group from a running one. The model first failed with this: a replaced directory told a group its pieces under the old `on_loss`. It lacked a rule that the code has, that a group halts if its servers ask for other settings than its note's. With that, all 32 searches end as they must. |
| A sure group that answers halted is halted again | Its refill is only noted | The seeds showed a group that had been resumed during the doubt being halted for nothing, and a refill under way would have had to begin again. |
| One entry for each group | As many groups as fit in half a message | Each entry costs a round of questions. |
| Every list of strays goes | `create` still looks at running groups that the record lacks | A server that was named gone, and was not erased, can still bring one back. |
| An adoption is in doubt if any answering copy is | If the newest copy does not come from that one. Such a copy also refuses a record that is not in doubt, and stops the directory. | Its server may have been absent, with a group that was forced there. An old copy from a doubt that has ended must not begin another. |

**No new format.** An entry's hash covers its changes, so a new kind of change would have split a mixed fleet. "Gone" is an entry that both names and parks a server, which adoptions already wrote. A tombstone is dropped by `Clean`, and a group is taken in by `Set`, `Create` and `Run`. The rest are optional fields.

**The rest of a share.** If the hint has never heard of a group whose keys were split, and one half loses every disk, nothing remembers that half, and `create` cannot make half a share. The model missed this, since its pieces are atoms. Such slots go, halted, to a group with the other half.

## What the tests found

- The seeds of `viewsync-plan`, which run the real adoption, controller, mover and replicas, found a dead end at seed 1,152. Two moves that one version opens have one serial, and the roll call took the source of one for the source of the other. The audit had the same mistake.
- A script that went on until every key was served found that routers kept a piece which the roll call had dropped, and sent its keys to the wrong group for good. A claim that is older than the record now counts only for pieces that the record has.

## Costs

- One silent server, even a parked spare, holds up every forced cache, creation and move until it returns or is named gone. One that was named gone in an earlier doubt must be named again, until it is retired.
- A healthy group halts if a piece comes back to it, and so do sessions that are forced in doubt.
- A removal that the record has lost must be repeated.
- The directory's seeds act on fewer versions, since doubts last longer: 5,898 in 2,000 seeds, below their floor of 6,000. Their operator now names dead servers as gone, which gives 6,235.
- Nothing changes for a request.

**Left.** One group's pieces must still fit in one entry. A forced group whose first share overlaps that of a group which was taken in is refused, and must be removed.

Seeds 300 to 2,799 of `viewsync-plan` stopped at one failure, seed 2,074, which is open. A hint brought back a removed group whose prefix had been used again, and it got the half of those slots whose holder had lost every disk. Every key was served. The operator then removed that group, which nothing refuses, since the other half has another origin. No group can be created for half a prefix. Dropping such a hinted piece whole would cure it, but would leave keys with no group where two groups were created together with one prefix. `remove` should probably object instead.

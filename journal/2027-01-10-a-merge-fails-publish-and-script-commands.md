# A merge fails publish and script commands (P610)

Found by a model tester of 0.4.0. It is cured only in part.

**How it showed.** Ten merges left 7 to 11 `PUBLISH` and `SCRIPT` commands waiting for 10 s, and most then failed.

**Cause.** They name no key, so they go to the emptied group until it is removed, and then stayed with it.

**Fix.** Once a router finds that a group has been removed, what waits for it goes to the group that takes its place, and a write that was under way gets `INDOUBT` at once. In two runs of ten merges, 2 and 4 requests failed, and none took much over a second.

**What is left.** Those errors are true, since the group stops with requests in hand. To avoid them, routers must stop using it first.

| Option | Why not |
| --- | --- |
| Give no channels to a group with no pieces | A channel's home goes by the number of groups. Routers of 0.4.0 would count differently for as long as an empty group exists, and messages between old and new ones would be lost unnoticed |
| Mark the group in the record as about to be removed, and remove it a moment later | It should work, and is the next to try. There was no time |

**Test.** The script of this name, which is still expected to fail.

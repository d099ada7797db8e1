# An old `force` stopped the restart of a new group

P606, found by a model tester of 0.4.0.

**How it showed.** A group is forced, later removed, and created again. After a power cut half a second later, with sixteen sound disks, it needs `force`. Nothing is lost.

**Cause.** An order's record holds against every epoch that is not known to be later. `init` tells each server of its epoch beforehand, but a managed fleet's `create` does not. So each had to see the group running, and first waited 250 ms, and 50 ms more for each server: 30 s in a fleet of 600.

**Fix.** A server keeps, with each order, the version of the record that it rested on. When its copy gains a new group, the first epoch of that, whose nonce is in the record, passes every order from an earlier version.

| Other option | Why not |
| --- | --- |
| Look sooner | It shortens the window, and has hundreds of servers call three at once. |
| Pass every recorded order | A server whose copy lags may hear of the creation after a `force` of the new group, and would undo that fence. |
| Have `create` tell every server, as `init` does | Each creation would wait for the whole fleet. |
| Drop the orders at the tombstone | Most servers never see a short one, and a retired server may still have files. |

**Cost.** One more field in `known-orders.json`. **Left.** An order that 0.4.0 recorded has no version, and waits for a sighting as before.

**Tests.** `an-old-force-stops-the-restart-of-a-new-group`, and `a_creation_passes_only_the_orders_that_are_known_to_be_earlier`.

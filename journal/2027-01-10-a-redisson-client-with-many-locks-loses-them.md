# A Redisson client with many locks loses them

Found by a model tester of the fixes. [The cure of W628](2027-01-10-two-redisson-clients-hold-one-lock.md) caused it, and 0.4.0 with one group does not have it.

**How it shows.** One group, no fault, and Redisson 4.8.0 with its default settings. A client holds many locks, which lapse after 30 s. It is not told, and another client takes them.

| Round trip between members | Locks held | Lost |
| --- | --- | --- |
| 1 ms | 10,000 | 7,011 |
| 4 ms | 5,000 | 2,895, but none on 0.4.0 or with one tag |
| 10 ms | 3,000 | 2,233, but none on 0.4.0 |

**Cause.** After `CROSSSLOT` to its probe, the watchdog sends one script for each slot, and waits for each reply. Otherwise one script renews a hundred locks. Each is a write, which takes a whole round, so a pass outlasts the 20 s that a lock has left.

**Fix.** The probe gets its true answer again, as in 0.4.0. In Redisson 4.8.0 only the watchdog uses that answer. Its two scripts that renew many locks, one for plain locks and one for read locks, are known by their digests. If their keys span groups, the router divides them as it does `MGET`, even while a piece moves (`renewal.rs`). Each lock's renewal stands alone, and may be repeated. That cures W628 too.

| Option | Why not |
| --- | --- |
| Refuse the probe only in a fleet that is managed or has several groups | Every managed fleet would keep this bug, and an `adopt` under a running client the other |
| Always let the probe pass | A release with other scripts would lose all its locks in fleets where it now keeps them |

**What is left.** Where groups part `test1` and `test2`, the probe fails as it did in 0.4.0, and thousands of locks still lapsed, [until renewals stopped waiting](2027-01-10-no-group-holds-up-redissons-watchdog.md). A release of Redisson whose scripts differ has W628, and needs the cluster port.

**Tests.** The script of this name, `two-redisson-clients-hold-one-lock` with a new case for read locks, and the router's `redissons_renewals_are_divided_both_during_a_move_and_after_it`.

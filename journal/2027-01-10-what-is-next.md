# What is cured since 0.4.0, and what is next

This replaces [the list at 0.4.0](2027-01-10-what-was-next-at-0.4.0.md), whose table of speed and size still holds. [The known issues](../docs/known-issues.md) have every open bug, and [the changelog](../CHANGELOG.md) every cure and its cost.

## Lost data and wrong answers that are left, worst first

| Bug | What to try |
| --- | --- |
| [Three holes in the roll call](2027-01-10-testing-the-roll-call.md) | See each entry. Nothing has been tried |
| [`adopt` forgets a group whose servers left the file](2027-01-10-adopt-forgets-a-group-whose-servers-left-the-file.md) | See its entry |
| [A disk from before the adoption](2027-01-10-one-disk-from-before-the-adoption-lets-a-source-restart.md) | Have `adopt` mark the operator's file |
| [A full stream during an upgrade](2027-01-10-a-full-stream-loses-sales-in-a-fleet-that-is-rolling.md), [an old owner](2027-01-10-an-old-owner-confirms-a-seat-that-moved-and-was-lost.md), and [an abandoned import](2027-01-10-an-abandoned-import-undoes-a-flush-or-a-delete.md) | The first and last want format 9, which nothing has used yet |
| [A pop that is not put back](2027-01-10-a-pop-for-a-client-that-has-gone-is-not-put-back.md), and [the last two slots](2027-01-10-the-master-of-the-last-slots-tells-of-no-expiry.md) | Cures caused the lost deadline in the first, and all of the second |
| W628, W629, W630, W632, W633 and W639, of stock clients and near caches | Not begun |
| [Java behind a proxy](2027-01-10-a-stall-behind-a-proxy-makes-java-members-drop-their-states.md) | A rejoin that brings its state |

[The cures cost](2027-01-10-what-the-first-cures-cost.md) the main job nothing that shows, and a hot event about 3%. Then speed, from [the plan for lateness](2027-01-10-a-plan-for-lateness.md). Also open are H601 to H608, H610's large move, H615 to H617, P601, P602, P606 to P613, P616 to P618, P620 and P621.

## Suspected, with no test

- W625: keys that were merged into a second new group can still be missed by a router that has not heard of it.
- One chain of move, removal, creation and merge between two backups passes unnoticed.
- An owner of 0.4.0 that needs a refill and is not halted waits for its upgrade, and nothing says so.
- Beside a heavy restricted reader, a buyer got a quarter as many seats after the rationing of permission checks, in single runs on a busy machine.
- A TLS `close_notify` with no FIN hid a hang-up once in 34 rounds.
- Pipelined `CREATE` and `REMOVE` run side by side. Beside a group that never started, `recover` exits with 1 and prints no refill.
- Pops that are put back reverse their queue. A user who may run scripts can push out other users' script texts.

## Checks that are owed

- **No tester has tried** the wait for pops at a stop, the held-up `REMOVE`, or the mover's last two changes. One tester has tried the roll call, and sold a seat twice, so two clean ones in a row are still owed. Two scripts were changed after [the review of tests](2027-01-10-a-review-of-the-first-cures-tests.md), to adopt before the upgrade. A second checker found both as strict, although no script now begins that move under a new controller.
- Of [the weakened tests](2027-01-10-tests-that-were-weakened.md): `large-forwarded-writes…` is still an expected failure, the bound of 30 MiB is not restored, since the files take 40, and [a copy's second](2027-01-10-one-second-on-slow-disks.md) holds only for syncs of up to 350 ms. `a-scan-skips-keys…` has 300 s and not 150 before it counts as hung, since it now plays all ten rounds, and `restore-understates…`, which sleeps for 110 s, has 240. A checker found both as strict.
- `# shows: by chance` also excuses a script that cannot be played, which is only reported.
- 500 real power cuts during moves, a loaded roll from 0.4.0 under the on-sale, the record of promises with fresh seeds, the planted mistakes as one run, and every row of the table of client settings.
- The 31 listed bugs that nobody has begun have no entry here yet. `redisson-stays-at-a-dead-sole-master` and several new Rust tests were never run without their cure.
- The programs still call themselves 0.4.0, so `status` cannot tell which servers are upgraded. Raise the version before a release.
- The manual is about 2,000 words longer than at 0.4.0, much of it in the known issues.

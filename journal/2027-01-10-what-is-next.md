# What is cured since 0.4.0, and what is next

This replaces [the list at 0.4.0](2027-01-10-what-was-next-at-0.4.0.md). [The known issues](../docs/known-issues.md) have every open bug, and [the changelog](../CHANGELOG.md) every cure and its cost.

## Lost data and wrong answers that are left, worst first

| Bug | What to try |
| --- | --- |
| A server of 0.4.0 in the directory ends a roll call early, and seats are sold twice | Have `apply` refuse to place it there during a doubt, as the controller already does |
| A borrowed server leads `remove` to its old fleet, through the `.roll` file | New with that file. See its entry. `restore` and `backup` can also wait for noted servers without naming it |
| [A pop is not put back by a new owner](2027-01-10-a-pop-is-not-put-back-by-a-new-owner.md) | A tester lost 62 jobs of 13,815 to graceful restarts, and 41 of 14,287 to moves. 0.4.0 puts none back, but the cure before this one lost none, and undid deletes |
| [A pause under an old owner](2027-01-10-a-pause-under-an-old-owner-leaves-a-write-in-doubt.md) gives `INDOUBT`, and loses a pop | New with the cure of W627 |
| Redisson's locks: W633, and [thousands of them](2027-01-10-a-redisson-client-with-many-locks-loses-them.md) where groups part its probe | See the entry. W633 is not begun |
| Near caches: W632 and W639 | Not begun |
| [ioredis with the old settings](2027-01-10-ioredis-forgets-a-watch.md): W629 and W630 | Only the advice changed, since Redis fails too. The checker says that a server could still prevent the case of another group's owner, and that the worker's script has no control |
| [Java behind a proxy](2027-01-10-a-stall-behind-a-proxy-makes-java-members-drop-their-states.md) | A rejoin that brings its state |

Format 9 is still unused. Also open are H603 to H608, H615 to H617, P606 to P613, P616 to P618, P620 and P621.

**One assumption is weaker than it was.** The roll call's fourth now needs a server that knows of a newcomer to *answer*, where a surviving copy used to be enough. The product never kept the older sentence, and [the proof](2027-01-10-who-is-on-the-roll.md) says that none can.

## Lateness and speed

H601, H602, P601 and P602 no longer show in their scripts. [The figures](2027-01-10-lateness-in-turn.md) miss most targets for time. The main job's p99.9 shows no gain, and [the calm figure's entry](2027-01-10-the-calm-figure.md#what-stands-in-the-way) says what stands in the way.

- **Still collapses:** a whole zone's return on half-full links, and [a few seeds](2027-01-10-seeds-after-the-cures-for-lateness.md). Feeds across zones and the flush's search for chunks are the loads that no rule yet rations.
- **A regression is open:** [reordering after a second of doubled packets](2027-01-10-reordering-after-doubled-packets-evicts-a-member.md) evicts a member, since the tally's `surplus` never falls.
- **The chronic state has no measured gain of its own**, and delays an eviction by up to 1.5 s. [The runs that would have priced it](2027-01-10-lateness-on-many-machines.md) were lost. Repeat them, and remove it if it gains nothing.
- `patient` had a p99.9 to committed of 7 and 9 ms in two runs of three, against 0.3.0's 4. That is untraced.
- The code did not shrink as planned: the detector's folder grew by 90 lines, and the routes by 120.
- **Not run:** 1,000 machines, `deployed-churn` three times on 40, and, in turn with 0.4.0, `works`, `stragglers`, `hot-churn` and five of `deployed`'s seven scenarios. `deployed-slow-disk` and `slow-member` ran only with eight servers or fewer.

## Suspected, with no test

- The leads of the three latest testers: [the cache](2027-01-10-testing-pops-and-mixed-fleets.md), [recovery](2027-01-10-testing-the-roll-file.md) and [the protocol](2027-01-10-testing-the-cures-for-lateness.md). The worst is that `status` offers `RESUME` after an owner of 0.4.0 was upgraded first, which may discard the only copy of its sales.
- W625: keys that were merged into a second new group can still be missed by a router that has not heard of it.
- One chain of move, removal, creation and merge between two backups passes unnoticed.
- An owner of 0.4.0 that needs a refill and is not halted waits for its upgrade, and nothing says so.
- Beside a heavy restricted reader, a buyer got a quarter as many seats after the rationing of permission checks, in single runs on a busy machine.
- A TLS `close_notify` with no FIN hid a hang-up once in 34 rounds.
- Pipelined `CREATE` and `REMOVE` run side by side. Beside a group that never started, `recover` exits with 1 and prints no refill.
- A user who may run scripts can push out other users' script texts. With 300 pieces, `RESUME` after a lost disk took over 20 s.
- A gigabyte of state beside a machine of half the speed is probably still evicted as its group is founded.

## Checks that are owed

- **No tester has tried** the last cures of pops and of Redisson's renewal (797820b0), the five cures of the roll (07d6f83a, d63f12ac), or the turns between a checkpoint and its log, which also have no test. Nobody has checked the tests that changed with `PUTBACK`. Every tester of the roll call has sold a seat twice, so two clean ones in a row are still owed.
- The planted mistakes that patch the changed protocol apply, but most were not replayed.
- Of [the weakened tests](2027-01-10-tests-that-were-weakened.md): `large-forwarded-writes…` is still an expected failure, the bound of 30 MiB is not restored, since the files take 40, and [a copy's second](2027-01-10-one-second-on-slow-disks.md) holds only for syncs of up to 350 ms.
- `# shows: by chance` also excuses a script that cannot be played, which is only reported. Two new stories of roots fail with some other `STORY_SEED`s, and `a_burst_after_heavy_traffic…` with a quarter of them, so an unrelated change can turn them.
- 500 real power cuts during moves, a loaded roll from 0.4.0 under the on-sale, the record of promises with fresh seeds, and every row of the table of client settings.
- The listed bugs that nobody has begun have no entry here yet.
- The programs still call themselves 0.4.0, so `status` cannot tell which servers are upgraded. Raise the version before a release.
- The manual is about 2,000 words longer than at 0.4.0, much of it in the known issues.

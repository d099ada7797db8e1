# What is cured since 0.4.0, and what is next

This replaces [the list at 0.4.0](2027-01-10-what-was-next-at-0.4.0.md). [The known issues](../docs/known-issues.md) have every open bug, and [the changelog](../CHANGELOG.md) every cure and its cost.

## Lost data and wrong answers that are left, worst first

| Bug | What to try |
| --- | --- |
| **[A write got `CLUSTERDOWN` and took effect](2027-01-10-a-refused-write-takes-effect-beside-a-move.md)**, in `--moves` 951140004830 | Trace it before any change to the cache, which can give the seed another course |
| **[One send was missing after a graceful stop](2027-01-10-long-checks-after-the-third-cures.md#the-outside-check)**, in the outside check | Run `check/run full --only stops --seed 1694946533` on starved cores, and keep the record. Also `cache-large-durable` with 2426211850, which did not mend, and the other seeds there |
| [A held confirmation outlives a refill](2027-01-10-a-held-confirmation-outlives-a-refill.md) that takes under 10 s | It is cured only for a server that was paused. A check by age would cure the rest, at the price of some `INDOUBT`s |
| Redisson in cluster mode loses a healthy group's locks if all of another group's servers are dead | As in 0.4.0. [A cure for it](2027-01-10-a-cut-between-groups-gives-a-redisson-lock-away.md) lost locks in an ordinary cut, and was taken back |
| [A pop is lost between two quick changes of owner](2027-01-10-a-pop-is-not-put-back-by-a-new-owner.md) | It has no test. A few other lost jobs, in runs with kills, were not traced |
| [A revoked key gets the token](2027-01-10-old-servers-vouch-for-a-key-that-they-have-revoked.md) from a machine with `ca.key` and no `ca.crl`, while every server runs 0.4.0 | The cure's own test had deleted `ca.key` |
| [Contested groups](2027-01-10-two-groups-sell-the-same-seats.md) go on selling if one is movable or has one member | |
| At the cluster port, a write that got `INDOUBT` can land after a redirected one | The manual admits it, and nobody has staged it. To say no `MOVED` while a lane needs its fence would cure only part: a cut-off server must send its clients away, and a client also changes servers when it refreshes its map |
| A refill may miss a piece, and a backup of 0.4.0 is still replaced after a chain of moves | The first is not staged |

Format 9 is still unused.

**One assumption is weaker than it was.** The roll call's fourth now needs a server that knows of a newcomer to *answer*, where a surviving copy used to be enough. The product never kept the older sentence, and [the proof](2027-01-10-who-is-on-the-roll.md) says that none can.

## Other bugs that come next

- **Two are new since 0.4.0:** [slow uploaders hold up large writes](2027-01-10-slow-uploaders-hold-up-everybodys-large-writes.md), and [a rollback of every server at once stops the directory](2027-01-10-a-rollback-of-every-server-stops-the-directory.md).
- Of the 88 that were listed at 0.4.0, these are not cured, or only in part: P610, P611 and P620, and what is left of W633 and P616. W629 and W630 fail on Redis too.
- [A member with no log yet](2027-01-10-a-member-that-missed-durable-counts-as-an-empty-disk.md) counts as an empty disk, after a repeated `apply`, a `create` or a `split`.
- Real attempts failed for [a slow snapshot](2027-01-10-a-slow-snapshot-and-promise-5.md) and [a move of many groups](2027-01-10-moving-many-groups-in-turns.md). Their patches are kept. Buyers' retries were not begun.
- [A slow member does not return](2027-01-10-a-slow-member-does-not-return.md), although the manual says that senders are slowed for it.
- [A returning zone](2027-01-10-a-zone-sends-one-server-ahead.md) still fills half-full links one time in five, and [a few seeds](2027-01-10-seeds-after-the-cures-for-lateness.md) stay full after one fault. The flush's own copies are the load that no rule rations. Plain seed 30500 is late, and untraced.

## Size and speed

- [A managed fleet of 600](2027-01-10-a-managed-fleet-of-600.md) sold no seat twice and needed no operator, but evicted a healthy member in some runs. Twice it was s356 from g012, which is untraced.
- [On 500 machines](2027-01-10-a-thousand-machines.md) every promise held, and evictions missed their target. **A thousand machines were not to be had.**
- [The figures in turn with 0.4.0](2027-01-10-lateness-in-turn.md) miss most targets for time. The main job's p99.9 shows no gain, and [the calm figure's entry](2027-01-10-the-calm-figure.md#what-stands-in-the-way) says what stands in the way.
- **The chronic state has no measured gain of its own**, and delays an eviction by up to 1.5 s. [The runs that would have priced it](2027-01-10-lateness-on-many-machines.md) were lost. Repeat them, and remove it if it gains nothing.
- `patient` had a p99.9 to committed of 7 and 9 ms in two runs of three, against 0.3.0's 4. That is untraced.
- **Not run:** `deployed-churn` three times on 40 machines, and, in turn with 0.4.0, `works`, `stragglers`, `hot-churn` and five of `deployed`'s seven scenarios.

## Suspected, with no test

Each tester's entry ends with its leads: [the operator's tools](2027-01-10-testing-the-operators-tools.md), [recovery and healing](2027-01-10-testing-recovery-and-healing.md), [first logs and known views](2027-01-10-testing-first-logs-and-known-views.md), [clients](2027-01-10-testing-the-cures-for-clients.md), [large requests](2027-01-10-testing-large-requests-scripts-and-pops.md), [crowds](2027-01-10-testing-crowds-loans-and-relays.md) and [the core](2027-01-10-testing-the-core-under-random-faults.md). The worst:

- A group that a rebuilt record has forgotten can only be created, which opens it to buyers before `restore` can halt it.
- A group that carries on and is not durable forgets an ordered halt if it crashes before its refill.
- A renewal that is tried again can shorten a Redisson lock whose holder has since taken a longer lease.
- One power cut in 875, in a move to one server, needed `force` with whole disks.
- A reload that still lists a group makes a server forget its `remove`. After two contested groups halted, a restart of the whole fleet had not brought them back in 30 s.
- A seeker gives way for up to 5 s to a server of its zone that cannot join.
- Beside a heavy restricted reader, a buyer got a quarter as many seats after the rationing of permission checks, in single runs on a busy machine.
- A TLS `close_notify` with no FIN hid a hang-up once in 34 rounds.
- An owner of 0.4.0 that needs a refill and is not halted waits for its upgrade, and nothing says so.
- Pipelined `CREATE` and `REMOVE` run side by side. A user who may run scripts can push out other users' script texts.
- A gigabyte of state beside a machine of half the speed is probably still evicted as its group is founded.

## Checks that are owed

- **Nearly every tester of a cure has found a bug in it**, and the cures for clients had five regressions. No tester has tried the last ones: heartbeats (d9097f69, 155831c9), standing in for a group (beaf021d), renewals and `+sdown` (56a2abab), one stall (da088641), 3047dcf1 and 8d47fe18. Most of those were only read. What held confirmations (3f9b6076) and the checks of scripts (7a24a682) cost is not measured. Two clean testers of recovery in a row are still owed.
- The planted mistakes apply, but most were not replayed. Putting pops back and halting rivals have no model.
- CI skips the scripts for btrfs, which need `btrfs-progs`, and two for `export` and `import`, which need Redis 8.
- Of [the weakened tests](2027-01-10-tests-that-were-weakened.md): the bound of 30 MiB is not restored, since the files take 40, and [a copy's second](2027-01-10-one-second-on-slow-disks.md) holds only for syncs of up to 350 ms. [The third check](2027-01-10-a-third-check-of-changed-tests.md) has more.
- Two stories of roots fail with some other `STORY_SEED`s, and `a_burst_after_heavy_traffic…` with a quarter of them, so an unrelated change can turn them.
- After the last cures: `./test --all`, every listed script, the full outside check at its full length, 500,000 fresh seeds, and a check of clients' records against the promises.
- The programs still call themselves 0.4.0, so `status` cannot tell which servers are upgraded. Raise the version before a release.
- The manual is about 3,600 words longer than at 0.4.0.

# What independent testers tried, and what the fixes since 273bfce cost

Four testers each took a part of the system at 49c2317 for about an hour, and ten more each took some recent fixes. Two more repeated the check of the promises. They had the code, the promises and the known bugs, and none had written what it tested.
A find counted only if it repeated on the unchanged programs, as separate processes, and went away without its trigger. Each has [a file of its own](README.md#bugs). **Every tester found something**, so more is there to be found.

## The parts

| part | what held | finds |
| --- | --- | --- |
| The core, through sidecars | 319 runs of 2 to 40 members, with about 15,000 faults, 1,800 new epochs and 3.1 million confirmed sends | [A spill file had no checksum](bugs/2027-01-06-n-spill-has-no-checksum.md) |
| Clients and connectors | About 120 million commands at the cache and 4.3 million sends at sidecars, through 4,500 faults | [Resent pipelines](bugs/2027-01-06-n-clients-resend-pipelines.md), [`loading` in `INFO`](bugs/2027-01-06-n-one-loading-group-locks-clients-out.md), and two small ones |
| The operator's tools | About 160 runs, with 3,000 edits, 2,600 kills, 680 forces and 6.9 million answers | [A retired server dropped the cut](bugs/2027-01-06-n-retired-server-drops-the-cut.md), two ways in which [a refill](bugs/2027-01-06-n-abandoned-refill.md) overwrote sales, [readiness](bugs/2027-01-06-n-ready-though-out-of-its-group.md), and [an unmet side](bugs/2027-01-06-n-discarding-an-unmet-side.md) |
| Every promise | [Its own record](2027-01-06-the-promises-checked-again.md) | L18, which is the price of W4's fix |

## Attempts to break the fixes

The files of the fixes that broke say how. These held.

| fix | what was tried |
| --- | --- |
| [Skipped terms](bugs/2027-01-05-p8-one-slow-member-delays-others.md) | 13 runs with pauses, delays and 290 restarts, in which about 700 terms were skipped and 425,000 operations were checked. In 28 stalls across a takeover, a claim took 0.1 s at most |
| [The ceiling on memory](bugs/2027-01-05-s7-peer-takes-memory.md) | Four runs swung the limit between 24 MiB and 1 MiB, with lag and kills. Nothing halted, and the replicas stayed equal. It was not confirmed that the ceiling began to measure |
| [A load and a new epoch](bugs/2027-01-05-n-new-epoch-stops-a-load-halfway.md), [a slow disk](bugs/2027-01-05-n-slow-disk-drops-the-only-state.md), [a founder a view behind](bugs/2027-01-05-n-founder-a-view-behind.md), [one state taken for two](bugs/2027-01-05-n-one-state-taken-for-two-histories.md), [a decision from a joiner](bugs/2027-01-05-n-decision-from-a-joiner-ignored.md), and small budgets | One to four aimed runs each, and 1,500 rounds of lost majorities, of which about 215 were founded by a learner |
| [Rolls](bugs/2027-01-05-n-roll-call-outlives-a-run.md), [long leaves](bugs/2027-01-05-n-long-leave-ends-like-a-crash.md), [unnamed callers](bugs/2027-01-05-s4-outsider-stops-a-group.md) and [a server that dialled itself](bugs/2027-01-05-n-server-dials-itself.md) | 25 reboots, 120 leaves with 60,000 sends, both attacks by an outsider, and 410 rounds of random faults. All 124 printed forces that were given worked |
| [Hung applications](bugs/2027-01-05-h3-hung-application-not-evicted.md), [starved servers](bugs/2027-01-05-n-starved-group-gets-no-view.md) and [a coordinator behind lossy paths](bugs/2027-01-05-n-coordinator-behind-lossy-paths.md) | 43 runs of applications, 16 of starved or throttled servers, and 10 of such coordinators. The member went within 4 s |
| [The checksum](bugs/2027-01-06-n-spill-has-no-checksum.md) and [the backlog's room](bugs/2027-01-06-n-backlog-takes-the-snapshots-room.md) | 15 damaged files gave no wrong value. If both donors then die too, everything is lost and the group halts. Several backlogs on one small disk were not tried |
| [`force` and a loading learner](bugs/2027-01-06-n-force-passes-over-a-loading-learner.md) | Seven runs of the first script, and nine storms |
| [A refused part](bugs/2027-01-06-n-refused-part-ends-a-snapshot.md) and [`loading`](bugs/2027-01-06-n-one-loading-group-locks-clients-out.md) | Ten joins with 59 broken connections and oversized parts; four states of a server, and ioredis |
| [Inline escapes](bugs/2027-01-06-n-inline-escapes.md) | All 256 bytes went round through `redis-cli`. The fix for [marks](bugs/2027-01-06-n-mark-of-another-server.md) was only read |
| [Version 4](2027-01-05-one-version-for-two-protocols.md) | A mixed fleet, its rollback, and a full upgrade, which read the old notes |
| [Former groups in dry runs](bugs/2027-01-06-n-former-groups-outgrow-the-dry-run.md) | With 9,600 of them, all 12 unsafe orders were refused, and all 3 truthful ones taken |

Two fixes were undone, since each caused a worse bug: [turns for modest connections](bugs/2027-01-05-h5-fleet-never-recovers.md#an-attempt-to-refuse-no-modest-connection), and [joiners that wait for a backlog](bugs/2027-01-06-n-slow-applications-under-churn.md).

## Tests that are looser than they were

The testers also read every changed test. [Some were made strict again](bugs/2027-01-06-n-tests-that-had-been-loosened.md). These remain looser, and each reader found the reason sound or had it disclosed.

- The simulator's oracle forgives the time that a stopped clock lost.
- The outside check's driver allows `force` after one fault has ended every application, allows `--gone` for older notes, and does not need all views whole in one round.
- The test of an overloaded server's late error asks again after `BUSY`, within the same limit.
- The test of an outsider's epoch no longer has a server that voted for it, since none does.
- No test has backlogs grow side by side, and none reaches the check at the end of a channel's snapshot, since its first part is now refused.
- The largest search of the owners' model runs without skipped terms.

## What the fixes cost

None of these fixes has been timed against 20d61ca.

- **Formats.** The protocol is version 4, and the cache's messages and snapshots have changed. A fleet of an earlier build must be stopped as a whole.
- **Orders.** `init` and `force` of a cache group must name silent servers that earlier files gave its keys to. `reload` fails while a server that has left cannot be shown to have noted that.
- **Refills.** The operator can write only to a halted group, on a connection from that halt.
- **Restarts.** No server is ready in its first 3 to 7 s. A leave beside a slow member can take about 50 s, and a retired server keeps its state until the next view has the cut.
- **Errors.** In a pipeline, `LOADING` mostly becomes `CLUSTERDOWN`, and the first error has no message.
- **Distance.** A member up to 750 ms away keeps its place, so stable sends go at its pace, and an eviction beside it can take 1.5 s.

## Checks of the merged fixes

- The final protocol passed 200,000 seeds from 9330000000, of which 7 were excused. Builds on the way to it passed 190,000 others. All 118 planted mistakes were caught.
- At 7d59187, no reproduction of table W showed its bug, and one each of W6, W9 and W16 could not be played, as before. Those of table S speak version 3, so they were last played at 49c2317, where none showed.
- The quick searches of the models hold, but no model has the wait for a retired server, or a leave's deadlines.
- [The runs on 600 servers failed](bugs/2027-01-05-h5-fleet-never-recovers.md#on-a-slower-machine-600-servers-still-collapse), as did one of 273bfce on the same machine.

## Leads that were not traced

- Two of 1,500 storms took over 12 s to regain the whole roster. Three groups of 17 or 40, with `evict_after_ms` at 10 or 50, were not whole within 45 s on three saturated cores.
- One draft of a test paused two servers before two primaries met, and the sides did not stop in time.
- One edit that both moves a group and lowers `evict_after_ms` shortens the time for which a rebuilt server listens.

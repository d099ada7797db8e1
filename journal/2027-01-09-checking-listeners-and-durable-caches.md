# The outside check gains listeners and durable caches

[The outside check](../check/README.md) saw none of W25 and W52 to W58. It had no subscribers or tracking clients, stalled no owner for 10 s,
and let an `INDOUBT` write land at any later time. Five of its six cache fleets were not durable.

## Listeners, holds and late writes

Trackers cache seats, because the next write to a hot key would hide a missed invalidation. A listener has 8 s to be told: the manual's 3 s, and the usual 5.
Each change of the groups is followed by 9 quiet seconds, or the next one would disconnect a deaf subscriber. Holds now last up to 15 s.
W35 and W36 need wrong clocks, which the check still lacks, so `expires-on-time` holds on 0.2.0 too.

Making 0.2.0 land a late write took four tries.

1. Under steady load, the doubtful write and its successor wait in one queue. Nothing showed.
2. At an idle server, the writes got `CLUSTERDOWN`. They got `INDOUBT` only once the fleet's `tiny` group had the long `evict_after_ms` too.
3. A server outside the group sends no write to a silent owner, and at a member a large write did not make the doubtful batch lose its race.
4. A large read puts the doubtful batch in a later session than the second writes take. That showed W25 in three runs of three.

## Durable fleets

Four cache fleets have durable twins. Six bouts are left out of them. Two were seen to demand what the manual does not promise: `file_names_the_dead` wants a crashed roster to wait,
and `power_loss_after_reload` wants a member with a full disk in its view. The other four were left out for the same reasons, by reading.
`no-creep` lets each durable group's files grow by the documented 65 MiB. Its limit on memory is unchanged.

The short form has durable moves, slow links and false orders, on disks in memory. It leaves out what meets P109, and the full form keeps that.

## One primary

The judge believed a killed member that had read no view, and any file of the group. The driver now records by when each file was written: a saved state by its digest, and a log by the time of its copy.
A file counts only if it is newer than the member. For a member that read no view, the judge works out which lives of its server can have had that name, and one of them must have been stopped gracefully.
A later life may still be killed before it spends the file. The four new doctored records are a kill, an earlier life's stop, and two outdated files.

The servers' logs name the view of a file, but a kill can lose their last lines, so they were not used. The judge therefore knows whose file it is, and not the number of its view.
The simulator still takes a node's word that it has resumed.

## The forced view

Seed 52734405 failed because the driver spent 3.4 s connecting to servers in turn. It now connects to all of them while `force` runs, and asks all at once.
The limit is still 5 s from the start of the command. CI still draws fresh seeds: a seed fixes only the order of faults, so a fixed one would test less and be no steadier in its timing.

## Runs

All ran on three cores of a busy machine, most of them beside another run. "Morning" is a release build of main from before the day's second round of fixes. Later builds are debug builds unless marked.

| build | seed | what | verdict |
| --- | --- | --- | --- |
| 0.2.0 | 346713071 | batch 8 | **failed**: `no-late-write` 4, `subscribers-miss-nothing` 47, `sold-seats-are-invalidated` 860 |
| 0.2.0 | 2910043171, 2247767274 | the idle server | **failed**: `no-late-write` 2 and 9 |
| 0.2.0 | 3253290708 | its third try | held |
| 0.2.0 | 1194730164 | batch 8, with a blackout | **failed**: both kinds of listener, and seats sold twice on two old disks and an empty one |
| 0.2.0, morning | 556341911, 689083827 | a first draft, with trackers in stalls | **failed**. The draft sent no `SPUBLISH`. The morning build also showed [W149](bugs/2027-01-09-w149-invalidation-behind-a-stall.md) |
| morning | 3278625479, 1835819425 | batch 8, with a blackout | held |
| later | 2291384979, 495640687, 1048284479, 2055946334 (release) | batch 8 | held. No listener waited over 2.2 s |
| with the cure of W149 | 2870861080, 3437236402, 1882100928 | `cache-stalls` with trackers, which the runs of batch 8 above lacked there | held. No listener waited over 3.4 s |
| morning | 631308376 | every short cache fleet, durable | **failed** in the two bouts above |
| morning, later | 1867633449, 2457528135, 279924753 | batch 9, with `cache-small-durable` and disasters | held |
| later | 853212271, 2235790318 (release) | batch 9 | held |
| morning | 1284011432, 1639307175 | stops and cuts, before the judge changed | held |
| morning, later | 3001737900, 6114332, 532569955 | stops, cuts and recoveries, after it | held: 319 cases of `one-primary`, and 16 forced views in the last two |
| morning | 1168481547 | `cache-operated-durable`, 7 minutes | **failed**: [P109](bugs/2027-01-09-p109-an-old-copy-passes-for-a-second-primary.md) |
| morning | 207390736 | `cache-small-durable`, 8 minutes | **failed**: `no-creep` |
| morning | 2175995549 | the same, 12 minutes | **failed**: `no-creep`, and a false `two_primaries` beside old copies, as in P109 |

The full form was not run, nor were `cache-large-durable` and `cache-joins-durable`.

**The creep is not explained.** In both runs a server that was never killed, and was in three groups, grew from about 25 to over 50 MiB, and had not clearly stopped. One in a single group reached 37.
It may be a leak or a bounded store that fills slowly. `check/run full --only cache-small-durable --seconds 480` shows it.

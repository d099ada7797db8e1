# Testing the cures for waits, import and export

The programs were unchanged, and had [the rule for stalled waits](2027-01-10-waits-behind-other-commands.md) or [the cures for moving in](2027-01-10-testing-moving-in.md). Redis was 7.0.15.

## Found

Each script in `tests/bugs` showed its bug in three runs of three, and passed with `CONTROL=1`. The causes come from reading the code.

| Script | What happens | Cause |
| --- | --- | --- |
| `export-keeps-an-earlier-deadline` | Holds that were extended in the cache keep their old deadlines in Redis, and 100 of 100 are taken again. The export mentions "other deadlines", and exits with 0. | `Standing::of` forgives an earlier deadline by any amount if the source is the cache. |
| `a-paused-server-takes-a-job-for-nobody` | 20 of 20 jobs go to workers that sent one `BLPOP` and hung up while their server was paused. | A pause of the server is no stall of the connection, and a try's age counts from its reading. |
| `import-trusts-a-replica-that-hears-nothing` | 50 of 100 seats are sold again, from a replica whose upstream is cut off or silent. | `master_link_status` describes one link, and is up to 60 s late. |
| `an-old-wait-costs-a-client-its-replies` | A client that closes only its own side gets no reply to a fresh `BLPOP` on a full list, or to the `SET` behind it. No job is lost. It passes on `d0918d9b`. | `Presence::Doubted` lasts until the next wait, however new that is. |
| `short-stalls-take-a-job-for-nobody` | 20 of 20 jobs go to workers that had closed their side, behind 50 holds of 40 ms. A full close loses none. | Each hold is compared with `PATIENCE` alone. |

Seen once, with no script: `export URL seats-2027-01-10T10:05` is refused, since `is_url` takes the minutes for a port.

## What held

- Two runs of 100 s on four servers met 68 kills, stops, pauses and cuts, with 26,960 waits by `BLPOP`, `BLMOVE` and `XREADGROUP`, most behind other commands. Of 9,490 confirmed jobs none was given twice. No wait hung or ended early. Two `BLPOP` jobs were lost, in a run with 30 pops whose outcome was unknown, which the manual allows.
- 17 pipelines were each ended in two ways, in six settings. Only the cases above lost a job.
- With the group down, up to 1,000 workers, with up to 8,000 writes or 1 MB before their waits, took nothing.
- Named users could import and export. An import that would evict was refused, for a named user too.

## Leads left

- With the owner paused, 2 to 5 of 50 workers took a job behind a write of 100 kB, and 4 of 400 behind one of 60 kB. Their tries may have been on the way, which the manual allows.
- Hanging up over TLS or a Unix socket, and during a split or a merge.
- A Redis Cluster that is moving slots, and a full disk during an export.

## What became of the finds

The three about waits have [one cure](2027-01-10-waits-behind-other-commands.md). `import` now refuses every replica, since none can know that it is current. An export copies a key again if its deadline is later in the cache. The file name that looks like a host is still refused; write `./` before it.

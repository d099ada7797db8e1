# Near caches that read from many groups freeze their server

Found by `bench/client-limits`, on its first run.

**How it shows.** 1,600 tracking clients each read one key from each of 150 groups. The job took 68 s, a `PING` waited 62 s, and the server was evicted from every group.

| Cause | Fix | The job then took |
| --- | --- | --- |
| A tracked read waited for one group's feed after another, and every blocked command was tried again after each answer, in one turn | All its groups are asked at once, and retries go in [slices](2027-01-10-work-for-a-crowd.md) | 10 s, still with evictions |
| Each group's part of the command looked up every remaining key's group. The desk read the clock only after eight connections, which was 48 ms | The keys are sorted once, and the clock is read after each connection | 3.3 s, with none |

**Test.** `near-caches-that-read-from-many-groups-freeze-their-server`.

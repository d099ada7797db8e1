# A move of many groups fails requests (open)

An attempt at [the find](2027-01-09-testing-many-groups.md) that one reload of 1,500 groups on four servers fails requests. It ended the evictions and not the errors, so none of it was kept. [The patch](patches/groups-take-turns-to-change.patch) has all four steps.

Each row adds to the one above. They are single runs of `operations/a-move-of-many-groups-fails-requests` on four cores, unless two are given. **All but the first row shared those cores with a full test run**, so the times do not compare. The counts are of failed requests.

| change | reload, s | longest wait, s | errors | evictions |
| --- | --- | --- | --- | --- |
| None (four runs) | 20 to 26 | 10.1 to 11.3 | 14 to 19 | over 500, in the run whose logs were counted |
| A server asks for 32 changes at once, in the order of the groups' names, each for up to 2 s | 43, 52 | 9.1, 10.3 | 78, 111 | none in the second |
| A cache does not lay out its file again after each group that it leaves. A newcomer's lookups of rosters give way to searches for owners | 51, 36 | 10.1, 10.0 | 99, 48 | none in the second |
| `MoveWriter` reviews only the groups that may have changed | 40 | 10.1 | 89 | not counted |

With turns alone, 600 groups moved in 7 s, with a longest wait of 1.7 s and no errors. `CASE=setting` passed once with no change at all, with a longest wait of 3.3 s.

**What was learnt.**

- Without turns, one server falls seconds behind, and the others evict it as lagging from hundreds of groups.
- Two costs are quadratic. `Cache::run` parses every group's settings after each departure. `MoveWriter` reviews every unfinished move at each change of any note, and each review has that group polled.
- With turns, a `PING` is answered within 0.6 s and mostly 0.1, and many requests wait just over 3 s, which is the router's `LOADING_WAIT`. So an outsider seems not to find the owner in time. Its allowance of questions shrinks as its peers are late, and here that lateness lasts longer. That is a guess from reading: no question was counted.

**Wrong guesses.** That turns alone would do, and then that each quadratic cost was what kept the servers late.

**Next.** Count the router's searches that its allowance refuses, on quiet cores. See also what 375 newcomers that wait for their turns cost, and the `reload` command's polling of every status, which with the servers' answers took a sixth of the samples.

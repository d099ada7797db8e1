# The manual's contradictions, and the journal's open ends

A model reviewer of 0.2.0 listed 17 places where the documents contradict each other, and 84 open ends of this journal.
Each contradiction is settled for the stronger promise: either the product keeps it, or [the known issues](../docs/known-issues.md) say that it does not.
These verdicts are model-labelled, and by reading.

## Contradictions

| | about | verdict |
| --- | --- | --- |
| 1 | Both of two primaries stop when they meet | Listed |
| 2 | What can lose data | The known issues now have old disks, gone servers and late confirmations. Wrong clocks were cured as W35 and W36, and `auto_init` as W38 |
| 3 | A frozen machine ends holds early | Cured as W35 |
| 4 | Durable recovery has one exception or two | Both are listed |
| 5 | Three servers survive one failure | Listed as N1 |
| 6 | Disk space | Listed |
| 7 | Runaway scripts | `a_script_of_a_few_milliseconds_goes_ahead_of_runaway_ones` |
| 8 | Differences from Redis | The cache's page now points to both lists |
| 9 | The budget | Listed |
| 10 | Counting memory | The engine's page was right, and is now the only one with the figures |
| 11 | Distant members | Listed under "Members are far apart" |
| 12 | A stopping server's wait | No conflict in what is promised: it waits for its own sends while they make progress, and not for members as such |
| 13 | Noticing a crash | The changelog of 0.2.0 left out the rustdoc's exceptions, in which the keeper dies with the server. The timeout then applies |
| 14 | No request fails | Listed |
| 15 | `force` with old fleet files | The rest is N4: the order is false |
| 16 | `auto_init` | The rustdoc was wrong |
| 17 | Killing a stopping server | Listed |

## Open ends

- **Became numbered bugs:** A1 to A8, A10 to A12 and A14, which are W19, W30, W31, W34 to W36, W39, W40, W42, W48 and W51. A9 is N4.
- **Now listed:** A15, B7, C1 to C4, D2 and D14. C6 was a mistake in the manual.
- **Already among the README's limits or rows:** B1, B2, B5, B6, D1 and D4 to D8.
- **No promise is broken:** A13, since the group halts and a refill names every seat. C5, which needs a fleet that has chosen to have no operator token. D3, which is about members' names.
- **Seen once and never traced, so there is nothing to stage:** A16, B9, D9 to D12, D15 and D18.

# The outside check's `slow-links` fails behind a flood (open)

Three runs of 130 s were aimed at it, at 965fe7d6, with debug builds on four shared cores.

| fleet | bouts | seed | cases | broken |
| --- | --- | --- | --: | --: |
| `small` | `slow_link` | 2639635706 | 35 | 0 |
| `heavy` | `slow_link` | 2854696026 | 18 | 0 |
| `heavy` | `squeeze`, `slow_link` | 843647228 | 7 | 1 |

In that case, this was the longest wait of the sends made in each second. The link was slowed at 0.

| second | -5 | -4 | -3 | -2 | -1 | 0 | 1 | 2 | 3 | 4 | 5 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| seconds to stable | 8.1 | 7.3 | 7.0 | 6.2 | 5.6 | 5.0 | 4.2 | 3.6 | 2.5 | 1.9 | 1.3 |

So the backlog drained as fast with the slow link as before it, as [in the last full run](../2027-01-08-making-the-outside-check-hold.md#a-flood-was-blamed-on-a-slow-link-seed-2297911049). A sender's messages stay in order, and no handling of links can get one past its own flood. The promises exclude that case, and the judge does not.

**Nothing was changed.** Reviewers have rejected a drain and an excuse. What remains is to keep the link slow until the flood has drained, and to judge a further second then. The README lists it. The short form plays no flood in a fleet with slow links, so its failures had [another cause](2027-01-09-p440-a-starved-server-keeps-a-slow-link.md).

# 200,000 seeds after the cures for lateness

These ran at f113a0c0, with `viewsync-sim --from N --seeds 50000`. **None showed a wrong answer or a lost send.** Seventeen failed, for lateness, for an operator who was needed, or for a connection that was closed. Only the last kind was traced to its cause.

| what failed | plain, 931000000000 + | `--lossy`, 932000000000 + | `--durable`, 933000000000 + | both, 934000000000 + |
| --- | --- | --- | --- | --- |
| A narrow uplink is still full 20 s after one fault | 6248, 24366, 25268, 43900 | | | |
| A group stops for two primaries after truthful orders | | | 10141, 33632, 41066 | 64 |
| A restart needs an operator | 2166, 15871 | | | 35502 |
| A pause holds up a commit | 30699 | | 14628 | |
| A recovery takes over 5 s | | 35373 | 47954 | |
| [A relay is sent its own post](2027-01-10-a-relay-was-sent-its-own-post.md), since cured | | | 44753 | 34125 |

- **H602's kind is not gone.** Only large groups get narrow uplinks, and with `--members 18` two seeds in 1,000 left one full (925000000674 and 925000000971, at about f2b70493). Two of the four above begin with a crash, and two with a cut. With the last cure, which changes their course, 24366 passes and the rest still fail.
- **The false alarm of two primaries** is also seed 7500494. All five were read later, and are the known issue "An unfinished order stops a group that has moved". An order is recorded and never carried out, the group goes on, and its roster then moves to one server that the order had passed over. Before these cures, 927860bc failed 4 of the same 50,000 durable seeds, where this build fails 6, and two of those also log two primaries.
- `--cache` 684 and `--moves` 1216, at about 25eaaf05, also ended in a restart that needs an operator.

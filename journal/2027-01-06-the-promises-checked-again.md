# The promises at 49c2317

Release builds of commit 49c2317 were run as separate processes, under load and faults, and what their clients recorded was judged against the list of promises that was frozen at 20d61ca.
Within what the promises assume, no run lost a confirmed write unannounced or sold a seat twice. The machine was busy with other work throughout, and each run had three to six cores.

## The runs

| what was run | seed | operations | faults | verdict |
| --- | --- | --- | --- | --- |
| The promise check | 868113849 | 2,688,611 | 236 | It failed. 112 promises held, and L18 and S10 were marked broken, by 3 cases. |
| The promise check | 686393384 | 3,240,500 | 247 | It failed in the same way, by 1 case. |
| The promise check | 973132786 | 2,987,408 | 244 | It failed in the same way, by 5 cases. |
| Its scene `unequal-survivors` | 917034180 | 70,148 | 7 | It failed in the same way, by 2 cases. |
| That scene's control, with equal survivors | 455951557 | 67,011 | 7 | It held. |
| Its scene for P16 | 334895982 | 186,663 | 18 | It held. |
| A second checker, for the cache | 396193166 | 204,622 | 28 | It failed by its own mistake: it blamed a server for connections that its own rolling restart had closed. |
| The same, corrected | 60562761 | 733,555 | 154 | It held. |
| A second checker, for the sidecar | 606353924 | 78,009 | 32 | It held. |
| The same | 953954825 | 325,443 | 138 | It held. |
| Short scenes for promises that the check does not see | none | | | Twenty of 22 held. Those for O18 and O25 were written wrongly, and held once they had been corrected. |

The second checker sends every command for keys, pipelined in RESP3, and searches each key's history for a linearization. Under that load it turns TLS on, replaces the authority, edits a roster, and harms one server at a time.
For the sidecar it reads a channel and a safe group, with `READ` and `ACK` and binary payloads of the largest size.

## The verdict for each promise

**L18 is broken as the list words it.** The list says that nothing is replayed to a founder unless the epoch says "nothing lost". All eleven cases above were founders that were given replays in an epoch that said "may have lost".
That is the fix for W4, which keeps what another survivor holds (`bound`, in `recovery/remains.rs`), and the documents now describe it. The rest of L18 held: no refused send was replayed, and replays kept their order.
**S10** is marked only because the same judge holds it. Events came in the documented order.

**L33 and O8 hold only as the decision on W7 narrowed them.** In the three full runs a group waited for `force` 45 times with no survivor, and once with a note gone. The check allows that, and the list's words do not.

**C19 is still broken when the cache is starved of CPU,** as Known issues says. The script `a-starved-sale-leaves-buyers-unanswered.py` left 785 buyers unanswered in its one run. C19 held in the promise check.

**A member can still forge the sender of a message (P15),** against X9 as the list words it. That too is a known issue. X9's rules for certificates held.

**These held in all three full runs,** as far as the check sees them: B1 to B13; L1 to L17, L19 to L30, L34, L37 and L40; S1 to S9, S11 to S17, S19, S20 and S22; C1 to C13, C15 to C18, C20 to C26, C28 and C29;
O1, O2, O4 to O7, O9, O10, O12 to O16 and O21; and X3 to X7.

**These held under the second checker or in the short scenes,** which is lighter evidence: L31, L32, L38, L39, S18, S21, C14, C27, O3, O11, O17 to O20, O22, O23, O25, X1, X2, X8, X10 and X13.
For L36, a sidecar's memory, descriptors and disk stayed level for three minutes, and so did a cache server's descriptors. That is too short to show a slow creep.
L35 and X12 were tried only by the reproductions of S6 and S7, which did not show.

**B14, O24 and X11 were not checked.** Nor were the other known issues, whose tests are in Rust, played again.

## The reproductions of the known bugs

All 98 were run, and the 34 of table W were run again with `ANSWER_AT=stable`. Of the 98, 91 did not show, two showed, and five could not be played as they stand.

| bug | what happened |
| --- | --- |
| P15 | It shows. |
| H15 | It is reported as showing, but only because its group never starts now that `auto_init` is off by default. With that set, the longest freeze in eight runs was 31 to 234 ms, and one run exceeded the test's limit of 200 ms. The freezes of seconds are gone. A member was excluded in seven runs, which the test allows at that load. |
| H5 | It could not be played in three tries, since the machine could not carry its ordinary rate on 200 servers. That proves nothing either way. Of its two remainders under Known issues, the starved sale showed, and the late errors did not. |
| W6, `auto-init-gives-two-groups-the-same-keys.py` | It could not be played, since `init` now refuses while servers are silent. With those servers up for the first start, it does not show. |
| W9, `force-starts-a-group-on-another-groups-keys.py` | It could not be played, for the same reason. With `--absent d`, it does not show. |
| W16 | It could not be played, since no request passed through its proxy. With the outsider restarted first, it does not show at either `answer_at`. |
| P12, `offered-chunks-outgrow-the-budget.patch` | Its test did not run in a build without a network. Run by itself, it passes. |
| W4, `sales-lost-although-a-survivor-has-them.py` | It does not show at `committed`. At `stable` it cannot be played, since it needs a sale that is confirmed while a member lacks it. |

At `stable`, nothing in table W showed, and the same scripts for W6, W9 and W16 could not be played.
One script for W10 counts as not shown because `status` now says `contested` and exits with 3. After that false `force` both sides still sell, as the manual warns.

## The promises at 0716a3c

The check of the promises was repeated on release builds of commit 0716a3c. It failed: C20 is broken, as well as L18 and S10. No judge found a confirmed write lost unannounced, or a seat sold twice.
The runs had six cores of a busy machine. The first had them to itself, and the later ones overlapped.

| what was run | seed | verdict |
| --- | --- | --- |
| The promise check, with 2,824,521 operations and 165 faults | 718862200 | It failed. 110 promises held, O13 met no case, L18 and S10 were marked by 3 cases, and C20 by 120. |
| Its scene `overload`, for the cache | 227543761 | It failed. C20 was broken in 59 cases. |
| The same scene at 49c2317 | 227543761 | It held. |
| The 21 earlier findings about recovery | none | It failed. Seventeen did not show, three showed, and one could not be played. |
| 600 idle cache servers, twice | none | It failed both times, with 3.2 cores against a limit of 3. All 150 groups sold, after 13 s and 19 s. |
| The same at 49c2317 | none | It failed, with 4.6 cores. All groups sold after 12 s. |
| `tests/security/run` | none | It failed. Fourteen scripts held, and `revoked-key.py` could not be played. |

**C20 held at 49c2317 and is broken now.** While the whole fleet is overloaded, a server outside a group answers `BUSY` even on a connection with little unanswered. Such a command has no effect.
Commit a49b501 brought this back on purpose, because the cure kept 600 servers from recovering, and it is listed under Known issues.

**L18 and S10 are marked as they were before.** In all three cases a founder was given replays in an epoch that said "may have lost", which is the fix for W4.

**The four findings about recovery come from deliberate changes.** `rack_lost` and routine 9 showed, and `false_split` could not be played, because `force` and `init` refuse while servers that may hold the same keys are silent.
Routine 9 did the same at 49c2317. The other two did the same in a second run at 0716a3c and in one at 49c2317, and so did routine 9 in a second run at 0716a3c. With the silent servers named by `--absent`, none of the three showed, in one run each.
Routine 6 showed, twice, because it asks `/readyz` within the three seconds for which a new server now stays unready (70f7b73). It did not show at 49c2317 or d2c15ee, and did at b1f2a47.
When it first waited for the servers to be ready, which took 3.2 s, they stayed ready while a group was added.

**`revoked-key.py` was out of date.** It encodes a batch by hand, and 5abaa2f added a field to batches. With that field added, and the thief writing as a buyer, the promise held in one run.

The refusals and the wait are held by the tests of [W9](bugs/2027-01-05-w9-two-groups-one-key.md) and of [readiness](bugs/2027-01-06-n-ready-though-out-of-its-group.md). `a_group_that_waits_for_init_leaves_servers_ready_but_a_lost_disk_does_not` demands what routine 6 does.

## The promises at 7d59187

**The check of the promises** ran once, with seed 380738223, for 6.4 minutes: 3,216,375 operations, 188 faults and 74 edits. It caught all 124 doctored histories. It failed: 111 promises held, O13 was not seen, and L18 and S10 were broken.
Both broke on one case of the judge `replays`, in which a founder was given 33 replays in a view that says `may-have-lost`. That is a known issue. C20, which is also known to break, held in this run.

**The fix to `reload` held in the cases that it is for.** While the command waited for a move, an independent tester dropped the operator's link, killed all the old servers, or dropped the link while two old disks were stalled. It exited with 3 in each case, three times of three.
A `reload` of a group that has never started still exits with 0, three times of three: at first, with a new roster, after restarts, as an added group, with one server named, and beside another group's move.

**`reload` can still exit with 0 too early, in two other ways.** Both break O10, and both are in lines that the fix did not change.

- If no server answers the dry run, and all answer the order to reload, the command follows no group. With the operator's link down for the first 2.5 s, it printed only "6 of 6 servers reloaded" and exited with 0 although the group had not moved, five times of five. Once the old servers were stopped, a new one could not find the group.
  It exited with 3 with no outage (three runs), and with outages of 1, 3.5 and 4.5 s (one run each). `Plan::make` makes no targets from an empty survey, and the exit code ignores who missed the dry run.
- A repeated `reload` takes a group that has agreed on the file and has no primary for done, and does not look at the notes. With two of three old disks stalled and still holding the old roster, the first `reload` exited with 3. The second exited with 0 when two of the three new servers were killed while it waited, five times of five.
  It did the same when the new servers were cut apart, and when the two stalled servers were killed as well, twice each. With no such fault it exited with 3, three times of three. The tester did not go on to form a second primary from those notes.

**The simulator's operator at 5cba7db** was read, and not run. It is at least as strict as before, with one exception, which its author notes. A server's stake is now judged by the note on its disk and not by the one in its memory, so a server without a state whose older, written note still lists it could get a file that it was refused before.
Every other change can only withhold a file, and no random draw, limit or deadline changed.

Both faults of `reload` [have since been fixed](bugs/2027-01-06-n-reload-succeeds-when-all-fall-silent.md#two-more-ways).

## The promises at 2ed9d90

Release builds of commit 2ed9d90 were checked once, with seed 28505625, for 6.6 minutes: 3,278,501 operations, 156 faults and 72 edits. The check caught all 123 of its doctored histories.
It failed: 112 promises held, and L18 and S10 were broken, because three founders were given replays in epochs that said "may have lost".
Within what the promises assume, no run lost a confirmed write unannounced or sold a seat twice.

Other runs showed four more promises to be broken, all as known issues. C20 held in the full check, but the scene `overload` (seed 799131870) gave 71 `BUSY` replies on connections with under 16 KiB unanswered.
Against C19, a starved sale left 70,329 buyers unanswered when it ran alone, and 307,772 beside other load. Against C5, `CLUSTERDOWN` came after 8.8 and 8.9 s, where the control took 2.1 s. Against X9, a member forged another's message.
L33 and O8 held only as the decision on W7 narrowed them: a group with no survivor waited for `force` 14 times.

L31, L32, L35, L38, L39, S18 (without `missed`), S21, C14, C27, O3, O11, O17 to O20, O22, O23, O25, X1, X2, X8, X10, X13, and parts of X11 and X12 held in short scenes, which is lighter evidence.
B6 and B8 held by the lab's own judges, with 40 servers at 80,000 messages a second, although two sampled seconds after the last rejoin had only 17,420 and 38,637 stable sends. For B14, 600 servers were run only nearly idle. L36 and O24 were not checked.
Two runs of a second checker gave no verdict. One wrongly blamed a group for `HALTED` on an `MGET` that spanned groups. In the other a wait ran out while the wall clock stepped, and its seed then held twice on the monotonic clock.

W1 did not show in 300 restarts at `stable` or in 300 at `committed`, with 32 MiB of state. At 20d61ca the same script failed on its first restart, though it passed 70 restarts with 8 MiB on an old build whose commit is not known.
Six of the review's scripts could not be played. Adapted versions of those for W6, W9 and W16 did not show, and nor did those for S6, S7 and H1 in `tests/security`. The review's script for P15 passes wrongly.
Its scripts for W1, H5 and P16, all of its patches, and the known issues that have only Rust tests were not run.

## The promises at aabb5c5

Release builds of commit aabb5c5 were checked three times on fresh seeds, against the list that was frozen at 20d61ca. No run was repeated or left out. Each took about six and a half minutes, on six cores of a busy machine.
All three failed, on promises that were already known to be broken. Within what the promises assume, no judge found a confirmed write lost unannounced, or a seat sold twice.

| seed | operations | faults | edits | doctored histories caught | held | not seen | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 220160349 | 3,262,417 | 178 | 67 | 125 of 125 | 110 | O13 | L18 and S10, by 3 cases; C20, by 425 |
| 626060017 | 3,598,100 | 191 | 73 | 121 of 121 | 111 | none | L18 and S10, by 5 cases; C20, by 294 |
| 695006595 | 3,305,092 | 189 | 79 | 125 of 125 | 112 | O13 | C20, by 74 cases |

### The verdict for each promise

**L18 is broken as the list words it.** In all eight cases a founder was given replays in an epoch that said "may have lost", which is the fix for W4. The third run met no such case, and that does not undo the other two.
**S10** is marked only because the same judge holds it. The other judges of both, `events` and `committed-not-lost`, held.

**C20 is broken,** in all three runs, as Known issues says. Connections that never had 16 KiB unanswered were told `BUSY`. The six cases that each run printed all fell in the scene `overload`.

**C5 is broken after a slow spell,** although it held in the check. The script for that known issue got `CLUSTERDOWN` after 9.0 s, where its control took 2.2 s.
C19 also held in the check, but the starved sale that broke it at 2ed9d90 was not played again, so it remains a known issue.

**X9 is broken as the list words it,** since a member can still forge the sender of a message (P15). That too is a known issue.

**L33 and O8 hold only as the decision on W7 narrowed them.** A group with no survivor waited for `force` 6, 6 and 12 times in the three runs.

**These held in all three runs,** as far as the check sees them: B1 to B13; L1 to L17, L19 to L30, L34, L37 and L40; S1 to S9, S11 to S17, S19, S20 and S22; C1 to C13, C15 to C19, C21 to C26, C28 and C29;
O1, O2, O4 to O7, O9, O10, O12, O14 to O16 and O21; and X3 to X7. O13 held in the one run that met a case of it.
In the first run, 129 confirmed sales were lost beside a survivor where a group's file said `answer_at = "committed"`. The decision on W2 allows that.

**The rest were not checked at this commit,** beyond what the reproductions below touch: B14, L31, L32, L35, L36, L38, L39, S18, S21, C14, C27, O3, O11, O17 to O20, O22 to O25, X1, X2, X8 and X10 to X13.

### The reproductions of the known bugs

Each was played once, unless its row says otherwise. Several ran at a time, except for H5 and P16, which ran alone. Only P15 showed.

| bug | what happened |
| --- | --- |
| W1 | It did not show in either script, in 44 restarts with 412,850 sales at `committed`, and in 84 restarts at `stable`. The tests in both of its patches passed. |
| W2 to W16 | Of their 30 scripts, 27 did not show, and the three below could not be played. One for W10 counts as not shown because `status` says `contested` and exits with 3, although after that false `force` both sides still sell. |
| W6, `auto-init-gives-two-groups-the-same-keys.py` | It could not be played, since its groups did not start while some servers were silent. With those servers up for the first start, it did not show. |
| W9, `force-starts-a-group-on-another-groups-keys.py` | It could not be played, and nor could its earlier adaptation, since `remove` now fails while any server is down. With that failure ignored and `--absent d`, it did not show: the second group was not started. |
| W16 | It could not be played as it stands. Its earlier adaptation did not show at either `answer_at`. |
| S1 to S8, and H1 | `tests/security/run` exited with 1. Fourteen of its 15 scripts did not show, and `revoked-key.py` (S3) could not be played in two tries, because it encodes a cache request without the field `meant_for`, which 388333b added. With that field, it did not show. The review's scripts for table S speak an older protocol and were not run. Its script for H1 does too, and could not be played. |
| H2 to H4, H6 to H14 and H16 | None of their 19 scripts showed. |
| H5 | It could not be played, since four cores did not carry the ordinary rate on 200 servers even before the burst. That proves nothing either way. The fleet was still answering some requests with `BUSY` 50 s after the burst. |
| P1 to P5, P7 to P11, P13 and P14 | None of their 17 scripts showed. |
| P15 | It showed, in the script in `tests/known-issues`. |
| P16 | It did not show, with seed 477169444, in 24 faults and 248,521 operations. |
| Other patches | The tests in seven passed: both for P6, those for S6, H16, P9 and P14, and `two-views-overshoot-the-budget.patch` for P12. Those for S7 and H1, and the other for P12, no longer apply, and their tests were not run. Nor was that for H15. |

The known issues whose tests are in Rust were not played again.

One more run, of 55e16cd with seed 806189122, was made by the maintainer. It failed by 24 cases of C20 alone. `revoked-key.py` has since been given its field.
The scene `overload` alone broke C20 in two runs of two at 2ed9d90 (79 and 339 cases), and in two of two at aabb5c5 (255 and 441). Four small fixes for servers that are being stopped came after aabb5c5, and this check was not repeated on them before this was written.

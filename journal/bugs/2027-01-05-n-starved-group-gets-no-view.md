# A group whose servers were all starved got no view (partly open)

**How it showed.** Seven caches shared one core with six busy loops at nice 14 to 18, and got no view for over 30 s after a kill, in six runs of six. 78766f6 had done so in one run of two ([H3](2027-01-05-h3-hung-application-not-evicted.md#attempts-to-break-the-second-fix)).

**It was no regression.** At that priority a server runs for a few milliseconds every half second to a second or so. The simulator played that with both builds: seven servers, each running for 3 or 20 ms between stalls of random length, and one crash.
The table gives the runs of 20 that had a view within 5 s, and within 30 s. The real processes were not run again.

| mean stall | 78766f6 | before this fix | with it |
| --- | --- | --- | --- |
| 300 ms | 20 and 20 | 20 and 20 | 20 and 20 |
| 400 ms | 15 and 20 | 15 and 20 | 20 and 20 |
| 500 ms | 3 and 19 | 8 and 20 | 16 and 20 |
| 700 ms | 0 and 2 | 6 and 20 | 11 and 20 |
| 1 s | 0 and 0 | 0 and 17 | 0 and 20 |
| 1.5 s | 0 and 1 | 1 and 3 | 1 and 9 |

The one quick run at 1.5 s is an accident of the trial: its victim had just been dropped.

**The cause.** Every survivor knew of the crash, and no ballot began. A verdict needs fresh opinions of a majority at once. An opinion lasts 300 ms, and a stall of that length voids it, so such a server seldom held more than one or two.

**The fix.** A member that finds another crashed counts the latest word of that from each member whom it does not suspect, if that word has come since its own finding (`Detector::review_crashes`).
It asks everyone each beat meanwhile, so the word is no older than its patience and what its own stalls excuse. Silence and lag still need fresh opinions, since starved servers often err about those.

**Tests.** `a_starved_member_adds_up_word_of_a_crash_across_its_stalls` fails without the fix. `old_word_of_a_crash_does_not_count_if_it_came_before_the_members_own_finding` guards against haste.
The story `a_crashed_member_is_dropped_in_time_though_every_server_is_starved` holds the limit at half a second, and passed before too.

**The cost.** Among patient servers, a member whose dials firewalls refuse can be dropped on a word that is over 300 ms old, whose retraction is still on its way.

**What is left.** A view takes at least three round trips, and each takes such servers up to two stalls. So five seconds cannot be kept with stalls of a second. From 1.5 s, a round trip takes longer than a phase of a ballot may ever last. At two seconds no ballot began in a minute, and sends were neither refused nor answered.
`known_issue_servers_that_run_only_every_two_seconds_drop_a_crashed_member_in_time` shows it.

**An attempt that was taken back.** A coordinator also wants fresh opinions of a majority before it begins. To let it go by whom it has heard in 1.5 s cut the worst cases at a second by about a half, but made some at half a second later.
It would also let a member that has just woken disturb a flush, so it was not kept.

## Attempts to break it

An independent reviewer played 80 simulated runs in a view of five. A firewall refused one member's dials to the first in rank throughout, and to one other at a time, for 50 ms to 1 s each, with and without shared stalls of 400 ms.
So a majority called it crashed in turn, and never at once. Nobody was dropped, with the fix or without it.

# `force` overlooked the silent roster of a file that had been put back, and seats were sold twice

**How it showed.** An independent tester of [the fixes to orders](2027-01-06-n-orders-ignore-earlier-files.md) moved a group, or removed it and started it again elsewhere, while one of its servers was down. The new servers were then cut off,
the old file was put back, and that server returned with its note. `status` printed a bare `force`, which worked, and both sides sold the same 40 seats.

**Cause.** A server reported a group's earlier rosters only if its file no longer listed one of their servers, and only for a cache group.

**Fix.** Every server keeps the rosters that its files have given each group, in order, in `known-rosters.json` (`past_rosters.rs`). A survey asks for those of any stopped group, and a `force` that may lose data must hear from, or name, their servers (`Survey::unheard`).
Only one thing rules a roster out: a `reload` has since seen the group run as the server's file says, with no member that wants another roster.
By their files alone, servers cannot tell a group that has moved from a file that was put back.

**An attempt that failed.** The first fix also ruled out a roster that a server had had only before it *first* had the roster of the group's newest note, which it took for an ordinary move.
But that is also what a server sees if it never recorded the old roster: it was down while the old file was current, or has been added, rebuilt or upgraded since the move.
A second independent tester showed this on real servers, once with spares that were down for one edit and once with spares that were upgraded, and sold 40 seats twice each time. That rule has been removed, and with it the checksums that it needed.

**Tests.** `force_waits_for_a_silent_roster_of_a_file_that_was_put_back`, which was the expected failure `force_overlooks_...`, and `force_waits_for_a_silent_server_that_only_an_earlier_file_put_in_the_group` for sidecars, both fail without the fix.
`force_need_not_name_a_server_that_reload_has_seen_the_group_come_back_from` fails if `reload` rules nothing out. The first tester's script is now refused, with a removal and with a move.
`force_doubts_a_file_that_was_put_back_at_servers_that_never_had_it` was an expected failure while the removed rule stood. It now passes, and also checks the command that `status` prints.
Both forms of the second tester's script showed the bug with that rule. Without it, each was refused in three runs of three, and `status` printed `--absent x,y,z`.
`the_note_of_an_earlier_life_is_older_than_the_living_groups` expected a bare `force` onto new servers while one of the old roster was silent and nobody had a note. It now expects `--absent` with that server, since a silent old roster may still be serving.

**Cost.** Every server with a data directory has one more file, which grows by each new roster until a `reload` sees the group run. While a group is stopped, a survey makes one more request of each server, and so does a `reload` that sees a group run.
Until such a `reload`, a `force` must name the silent or deleted servers of every earlier roster. That is so after an ordinary move too, if it was made by SIGHUP or by restarts, or if a server that answers missed the `reload`. `status` prints that command, and one more `reload` while the group runs ends the need. A server of an older build tells of no rosters.

**Still open.** If no server that answers remembers the newer file, nothing tells of the move. That is the known issue `a_force_founds_nothing_though_most_files_are_from_before_a_move`.

**Who tried to break it.** The second tester, while the removed rule still stood, also played 60 random histories of moves, rollbacks and retirements, in which every printed command named the hidden roster or worked, and six kinds of damage to the list. It read the changed tests, and found none weaker.
After the rule was removed, the outside check of the promises was aimed at edits and `force` (seed 493538625: 112 edits and 163 faults), with an operator who never passes `--absent`. Every promise about orders held. Only the known issue about replays to a founder showed.
The author also played 24 more of that tester's random histories, and none broke it.
A third tester then attacked the fix as it now is, and found two sentences that said too little. A server also forgets the newer file if its disk could not be written until it restarted, and a cache group's deleted servers must be named even after a `reload`. The documents now say both.

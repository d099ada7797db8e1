# `force` overlooked the silent roster of a file that had been put back, and seats were sold twice

**How it showed.** An independent tester of [the fixes to orders](2027-01-06-n-orders-ignore-earlier-files.md) moved a group, or removed it and started it again elsewhere, while one of its servers was down. The new servers were then cut off,
the old file was put back, and that server returned with its note. `status` printed a bare `force`, which worked, and both sides sold the same 40 seats.

**Cause.** A server reported a group's earlier rosters only if its file no longer listed one of their servers, and only for a cache group.

**Fix.** Every server keeps the rosters that its files have given each group, in order, in `known-rosters.json` (`past_rosters.rs`). A survey asks for those of any stopped group, and a `force` that may lose data must hear from, or name, their servers (`Survey::unheard`).
Two things rule a roster out, so that ordinary orders need no `--absent`:

- The server had it only before it *first* had the roster of the group's newest note. That is an ordinary move, however the file was delivered.
- A `reload` has since seen the group run as the server's file says, with no member that wants another roster. By their files alone, a group that has moved there and back cannot be told from a file that was put back. With only the first rule, every later `force` of such a group would have had to name those servers.

**Tests.** `force_waits_for_a_silent_roster_of_a_file_that_was_put_back`, which was the expected failure `force_overlooks_...`, and `force_waits_for_a_silent_server_that_only_an_earlier_file_put_in_the_group` for sidecars, both fail without the fix.
`force_need_not_name_a_server_that_reload_has_seen_the_group_come_back_from` fails without the second rule. The tester's script is now refused, with a removal and with a move.
`the_note_of_an_earlier_life_is_older_than_the_living_groups` expected a bare `force` onto new servers while one of the old roster was silent and nobody had a note. It now expects `--absent` with that server, since a silent old roster may still be serving.

**Cost.** Every server with a data directory has one more file, which grows by a checksum for each new roster, and by the roster itself until a `reload` sees the group run. While a group is stopped, a survey makes one more request of each server, and so does a `reload` that sees a group run.
Until such a `reload`, a `force` must name the silent or deleted servers of an edit that was undone, and those of any earlier roster if no note is left or the newest is from the middle of a move. `status` prints that command. A server of an older build tells of no rosters.

**Still open.** If every server that remembers the newer roster had it before it ever had the old one, they see just what they would in an ordinary move the other way. That takes servers that were all added, rebuilt or upgraded since the move, or were down while the old file was current. A second tester showed the last two on real servers, and sold 40 seats twice.
Dropping the first rule would close it, but then a move that was finished by SIGHUP or by restarts would have every `force` name the retired servers.
`known_issue_force_doubts_a_file_that_was_put_back_at_servers_that_never_had_it` is the expected failure.

**Who tried to break it.** That tester also played 60 random histories of moves, rollbacks and retirements, in which every printed command named the hidden roster or worked, and six kinds of damage to the list. It read the changed tests, and found none weaker.

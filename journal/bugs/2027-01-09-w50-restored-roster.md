# W50. A roster that was restored from before a move becomes a second primary

**Open.** The known issue `a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing` shows it.

**Cause.** A recovery with no witness asks only the servers that its notes and files name.

**An unfinished attempt,** made with that for W19. The founder first asked the whole fleet, and that test passed. But one dead server anywhere then holds up such a recovery: `a_note_that_later_ones_of_its_epoch_replace_does_not_keep_a_dead_server_awaited` failed. One of 600 fresh seeds (91000539) missed its five seconds, and was not traced.

# A server that missed a merge listed and flushed too few keys (W625)

**Found by** a model tester of moves.

**How it showed.** A group was created and merged while a server was paused. `KEYS` and `DBSIZE` there gave 100 of 200 keys, and `FLUSHDB` said `OK` and left 100.

**Cause.** The owner turned the listing back, and named its new pieces. The router sent the same parts again, and never asked for keys that had begun in a group it had not known.

**Fix.** A listing keeps the groups in which its pieces began. If the router knows of another by the time a part is answered, the listing fails:
with `CLUSTERDOWN`, or `INDOUBT` for a flush. A member now tells its router of its pieces before it answers by a mark.

**Options.** The design had each listing name all its pieces, for the owner to compare. Owners already turn back a batch from a router that has not heard of their
latest gain, so the router can judge, with no new request that older owners could not read. To plan the listing again would spare the error, but a flush is half done by then.

**A second way.** If the keys were merged into a group that was split off meanwhile, the router knew that group's name but no piece, and did not ask it. That was first only reasoned. Staged, it showed in two runs of three: `DBSIZE` said 200 of 300, and `FLUSHDB` said `OK` and left 100.

Every listing already waits for a census. Its question now has the asker's version of the record, and a server with a later one adds all that it knows of pieces. To ask every group, even one with no pieces, would also do, but an empty group that is down would then stop every listing. A server of 0.4.0 adds nothing, so a census that only those answer still has the bug.

**Cost.** Such a listing must be repeated.

**Tests.** The script of this name, also with `CASE=second`, `a_census_brings_word_of_the_pieces…`, and the router's `a_listing_fails_if_its_group_turns_out_to_have_keys_that_began_in_an_unknown_one`.

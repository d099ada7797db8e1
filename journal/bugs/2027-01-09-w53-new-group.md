# W53: subscribers missed a new group's first messages

**Found by** a model tester, at 106a1f9c. A group was added, and subscribers missed up to 20 confirmed messages and stayed connected.

**Cause.** A new feed begins at the owner's present position, and that was no gap.

**Fix.** A group that joins or leaves the directory is a gap, so subscribers are closed and `BCAST` clients drop everything. A subscriber whose channel has another home than before is closed too.

**Considered and dropped.** Following a new group from its first change would keep subscribers connected. But a server cannot tell a new group from an old one that it hears of late, whose old messages it would deliver.

**Tests:** `listeners_are_told_of_a_new_group_even_if_their_server_missed_the_reload`.

**Cost.** Adding or removing a group disconnects every subscriber once, but for sharded channels that keep their group.

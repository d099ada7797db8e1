# Testing the `.roll` file, large moves and `force`

A model tester tried [the roll](2027-01-10-who-is-on-the-roll.md), [large moves](2027-01-10-a-move-too-large-to-record.md) and the wait for the disks, with real processes. Five bugs have their own entries.

**What held.** No seat was sold twice in any of these.

- About 170 random disasters, with newcomers, splits, merges and moved rosters, then destroyed, frozen and stopped servers and one old disk.
- An unnoted newcomer that runs, also behind servers that drop packets. It was taken back within seconds.
- An unnoted, frozen newcomer whose only witnesses ran 0.4.0, when it had a moved group, a group that was made again, or a moved tag. It was still awaited after `remove`.
- 75 tags beside 60 long prefixes, followed by a rebuild from the file, a roll call, or a power cut in a merge. Servers of 0.4.0 answered rightly beside a compressed list, but under their controller `move-keys` did not end in 100 s.

**The fourth assumption** promises less than it did, and has two gaps. It excepts only a server that adds itself, but one that was added by `apply` with another file is as unknown. And it no longer asks that the file show that the fleet is managed: if 0.4.0's command adopted the fleet, there is no `.roll` file. Without one, `one-disk-from-before-the-adoption-lets-a-source-restart` still sells twice.

**Leads.**

- With the old fleet dead and the file edited to list new machines, `restore` and `backup` wait for the noted servers, and do not name the `.roll` file.
- `recover --gone` also refuses a parked server that the group never had, once the doubt has ended.
- A group that the record lacks, and of which a server has stale files, blocks `backup`, and `recover` says only to bring back servers that are gone.
- After a lost change of roster, `recover` can exit with 3 while `status` exits with 0.
- An unconfirmed `recover` says that nothing was changed, even after it has replaced the directory.
- By reading: a pipelined `REMOVE` that waits behind a slow command counts as no older than the last answer to `CREATE` or `REMOVE`.
- Not tried: two losses in an open move beside 0.4.0, and two fleets that share one file through `--seed`.

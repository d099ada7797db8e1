# Older files hide a running group

This is the scene that [the wholly absent fleet](2027-01-10-the-wholly-absent-fleet.md) left, and the manual forbade.

**How it showed.** A fleet got three servers and a group, and its old servers were then given their first file again. `KEYS` there gave nothing, and `FLUSHDB` said `OK` and left the group's keys. It showed by a reload, by a restart, and at a server that had missed the `init`.

**Cause.** The silence of a server that the file had dropped counted as its word that the group was removed. And a restart forgot any group that had been in the file.

**Fix.** Dropping servers from a file removes no group. One that a server's file has had, or that an order told it of, counts until its own servers disown it or an operator runs `remove`, which now tells every server. `other-groups.json` keeps the file's groups too, so a restart is like a reload. A managed fleet is unchanged, since only `retire` drops a server there.

**The other option** was to keep the dropped servers' addresses, and ask them. Listings would then work, and not just fail. But to delete a server from the file is one way to shut it out, and a cut at that moment would still have hidden the group.

**What is left.** A server that never had the newer file, or has lost its disk, and hears of the group only from another, still lets it go once every server of its file has answered that it lacks those servers. Otherwise one server could make up a group that failed listings for good.

**Cost.** If a group and most of its servers leave the file while those are silent, listings, flushes and pattern subscriptions fail until `viewsync remove`, even if it never started. `status` does not say so, but `INFO` names the group. A server that was away, or a `remove` of 0.4.0, needs the command again. A server writes one more small file when its groups change.

**Test.** The script of this name, in three cases. Each ends by removing the group.

# W5: one wrong file made a sidecar hand out empty snapshots

**How it showed.** One server's file said `app.channel = true` for an ordinary group. After a restart that sidecar took the seat itself and gave joiners
empty snapshots. Two graceful restarts of the others lost all 20 stable sends, and `status` said `ok`.

**Cause.** The sidecar decided from its own file whether a group was a channel.

**Fix.** It goes by the agreed settings, which the library now offers as `Server::agreed` and `Server::watch_agreed`. The file counts only while the server has no
legible note. Such a server takes a note as it begins to learn, so the sidecar checks again at `Reset` and `SnapshotEnd`, and against each view's own settings.
If the group is no channel it drops its events without acknowledging that one, so it never holds the state, gives a snapshot or becomes a member. An edit between the two kinds now follows the view, and not the reload.

**Tests.** In `crates/viewsync-server/tests/sidecar/channels.rs`, `a_blank_server_whose_file_alone_says_channel_never_becomes_a_member_itself` and
`a_group_becomes_a_channel_only_once_its_members_have_agreed`. Both fail without the fix.

**Cost.** An ordinary group becomes a channel only while it has members to agree on that, so its clients must be joined when the edit is made. A blank server with
the wrong file refuses `JOIN` until it has found the group.

## Attempts to break it

An independent reviewer ran real sidecars, and the fix held.
- A group of five was made a channel, and then an ordinary group again while two servers were down. Those two came back with notes and files that said `channel`. Then came 50 restarts, in two runs, each with the
  server's own note, a stale one or none, and each beside a pause of another server. Every client kept every stable send.
- Two of three were killed, and one or both came back blank with the wrong file. In all four runs the group formed anew with the survivor's state, and clients got the seats.

The review's reproduction passes, and both tests fail when the sidecar goes by its file again.

A second independent reviewer attacked it from the other side, and found that [a client could take a channel's empty snapshot](2027-01-05-n-client-takes-a-channels-snapshot.md). That is fixed, and the review's reproduction still passes.
The cache's use of agreed settings held through 257 edits and moves of real servers, in which each `OOM` was [checked against the limit](../2027-01-05-second-look-at-the-library.md#the-cache-against-an-exact-model). All of their files were the same.

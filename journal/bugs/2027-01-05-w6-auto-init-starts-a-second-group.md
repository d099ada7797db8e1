# W6: `auto_init` started a second copy of a running group

**How it showed.** In six reproductions of the review. The documented move to new servers resold every seat with no fault at all. So did one old file, one emptied note, a second group for a held prefix,
and a loopback fleet that lost its disks and had never asked for `auto_init`.

**The causes.** It was the silent default on loopback. With an explicit `true` nobody off the roster was asked. By default 32 neighbours were, but only by a server with no note at all, and 300 ms of silence counted as consent.
Only the founder's file was read, as it was when the group was joined. The cache compared a new share only with the server's own groups.

**The fix.**

- It is off unless a file sets it. `dev` and the examples do.
- Every participant that has joined must agree (`all_start_by_themselves`), and a reload takes effect at once.
- A server whose roster has no legible note agrees only for half a minute after a roll call (`recovery/auto_init.rs`, and `server/roll_call.rs` in the library). Every server of its file must answer and set `auto_init`.
  None off the roster may have a note of the group, or be about to join it. In the cache, none may have a part in a group whose share overlaps, started or not (`Application::are_rivals`).
- The roll call begins only when the whole roster has joined. The file's first server makes it on behalf of all who are waiting, over connections that close after five seconds. For each founder to ask 600 servers would have taken some 50,000 connections.

The first version kept its askers waiting for the next roll, polled the roster at full pace meanwhile, and needed every answer within five seconds. With 300 or 600 servers on four cores, no group ever started.
Now a call waits up to 30 s for late answers, a group that waits for one polls as slowly as one that waits for `init`, and the first server sends the roll to all who wait. A server ignores a roll that it did not answer with its present process and file, so of two rivals at least one sees the other.

The review suggested that a cache group should not start by itself if any other group is remembered. Then a new fleet's first group would have stopped the other 149, so shares are compared instead.

**Tests.** `crates/viewsync/tests/sockets/auto_init.rs`; the cache's `a_second_group_for_the_same_keys_does_not_start_by_itself_and_one_for_other_keys_does`;
`auto_init_stands_in_for_an_order_only_if_every_file_sets_it`; `groups_wait_for_init_unless_the_file_says_otherwise_even_on_loopback`.

**The cost.** A loopback fleet needs `init` or the setting. Under `auto_init`, any server of the file that is down, or does not set it, holds up every first start, and `status` then offers `init`. So does a retired server's note of a group of that name or share.
The roll call is three new messages on a channel of its own. An older build declines them, so a mixed fleet needs `init`. No existing encoding has changed. The first server is believed about the others' answers.

A first start is also dearer, since the whole fleet waits for its last server and then forms every group at once. On four cores, with a build that lacks link-time optimisation, every group of a cache of 400 servers sold after 7 s, where it had taken 3 s.
With 600 servers it took 41 s, where it had taken 7 s. Those cores are nearly full with such a fleet idle.

**What is left.** A fleet that sets `auto_init` still takes the loss of every disk for a first start. It cannot see a group that runs only on servers which its files lack.

## Tests that changed

- The harnesses of the library's, the sidecar's, the commands' and the cache's tests relied on the default. They now write `auto_init = true`, and so do `tests/status-page.js` and a few unit tests.
- Tests whose file lists servers that are started only later now give `init`: `Cluster::form` in the library's harness, and in the cache `sold`, `status_reveals_a_false_force_onto_other_servers` and
  `a_new_group_starts_and_serves_while_an_unrelated_one_is_down`. What they demand afterwards is the same.
- `reloading_adds_a_server_and_a_group_and_removes_a_server` now starts its new server before it waits for its new group.
- `one_edit_replaces_every_server_and_keeps_the_data` waited until the new servers had heard of the group from their neighbours. They no longer ask for standings there, so it gives them a second in which they must not start.

The review's `auto-init-gives-two-groups-the-same-keys.py` no longer gets its *first* group started, since three servers of its file are off: that now rightly takes `init --absent`. With that added, it does not show the bug.

## Attempts to break it

An independent reviewer read the roll call and the rules, and broke two things.

**A rebuilt server went by the roll that had first started its group.** The first server handed that roll out for 15 s, and it still showed the same wish. If the group had moved meanwhile, the server started a second copy.
Each answer now carries a number that is drawn at every start and reload, and a server goes only by a roll that has its present one. `a_rebuilt_server_does_not_go_by_the_roll_that_first_started_its_group` failed before that.

**600 servers on four cores started almost no group.** A fleet that waits takes three to four cores, as it does for `init`, so the first server had a few milliseconds in each second. The roll was complete within seconds, but its 600 askers
each gave up after 500 ms and dialled again. A server with a permit also made its whole roster poll at full pace. Now the first server sends the roll out, with 16 questions open at a time, and servers of a large fleet ask for one more rarely.
Only the first server of a roster, which is the founder, stops dozing. A status also counts each distinct file once. The review's test of 600 servers is the only one that shows this: all 150 groups now start, though on four cores not within its 30 s.
After the change to dozing, 5,000 fresh seeds from 81230000 passed. The Spin models have no timing, and were not run.

By reading only: a roll over 256 KiB starts nothing, and now leaves a warning. A lying first server could start a second copy, which is within the assumption that servers do not lie.
A legible note on the roster skipped the roll call. That has since been closed: see W7.

**The changed tests.** `one_edit_replaces_every_server_and_keeps_the_data` still demands the old epoch and its data at the new servers, which a second start would break, so it is as strict.
The refusal that stops `auto-init-gives-two-groups-the-same-keys.py` is the one that was decided: every server of the file must answer. `a_group_waits_for_a_server_of_the_file_that_is_not_on_its_roster` holds that refusal.
`a_second_group_for_the_same_keys_does_not_start_by_itself_and_one_for_other_keys_does` plays the rest, and demands as the script does that no seat is sold twice.

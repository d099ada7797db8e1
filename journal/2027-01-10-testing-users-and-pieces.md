# Testing users, compaction and pieces

A tester who wrote none of it tried [named users](2027-01-10-users.md), [giving memory back](2027-01-10-memory-is-what-it-says.md) and [pieces](2027-01-10-moving-keys.md), with the unchanged programs of addb325b on four shared cores. No confirmed write was lost. Four bugs were found, and none is mended here.

## Finds

Each showed at least twice, and passes with `CONTROL=1`.

| Script in `tests/bugs` | What happens | Cause |
| --- | --- | --- |
| `operations/a-user-for-metrics-locks-out-every-client` | A cache with no clients' token adds the manual's user for Prometheus. `check`, `reload` and `status` pass, and every new client gets `NOAUTH`. | `Fleet::authenticates_clients` counts only users that are clients, but the cache gives its gate all of them. |
| `notifications/a-reload-of-rules-leaves-a-near-cache-stale` | A user's keys are widened. Its idle reader is ended, but the `REDIRECT` subscriber stays open and misses a sale. | `follow_user` runs only at a connection's next command or push. A redirected invalidation is neither. |
| `answers/a-removed-users-connection-lives-on` | A user is removed, and added again with a new token. A connection that was idle overwrites a seat. | The same. It then compares only the rules, which are equal. |
| `memory/values-just-over-80-kib-take-128` | Appended strings of 73,000 bytes hold 887 MiB at a limit of 512, and 600 if they have 71,000. Plain ones of 82,000 hold 806. 0.3.0 holds 887 too, but did not promise 1.5 times. | Probably that mimalloc rounds to 64 KiB above 80 KiB, and `APPEND` adds an eighth. It needs a pipeline: written one at a time, they hold 617. |

One look at every connection, when the gate's generation changes, should cure the second and third. The second hid at first, because an ending connection still sends invalidations during its 5 s of lingering.

## What held

- **[A roll under load](results/2027-01-10-users-and-pieces.py):** four servers and three groups go from 0.3.0 to format 8 and get a user. Then come kills, a pause, a cut, an erased disk and a crash of all.
  Writers compare strings, counters, hashes, sorted sets and lists with exact models, and scans change server, and so release, at each page. Backups of 0.3.0, format 7 and format 8 are restored.
  Three runs, one at `"committed"`, made 6,636 checks, with 146 scans, 139 sweeps that moved data, and 9 restores. None was wrong, and no request got an error reply before the faults.
  The load is light, and a writer gives up a key whose write failed. The checker was not tried on a planted mistake.
- **Random commands**, 2,500 for each of 133, direct and in scripts: a user read or changed no key of another, and a read-only user changed nothing. Nine never succeeded, among them `RESTORE`, `LINSERT` and those by `LEX`. A first run's one alarm was the harness's own expiring key.
- **A user's script** is held like anybody's at a restarted member, an erased one and a fresh outsider, and while the owner is paused or killed.
- **A managed fleet** keeps its users through `adopt`, `reload` and a crash. `apply` refuses them clearly. `backup` works with no clients' token.
- **Eight fillings** with values of 90 to 450 KB peaked at 267 MiB for a limit of 192, and ended at 125 for 88.

## Changed tests

These were read, and not run. `claims` listed none.

| Test | As strict? |
| --- | --- |
| `a_token_that_cannot_be_sent_is_not_blamed_on_the_servers` | Yes. It demands both messages. |
| `recent_replies_are_kept_up_to…` | Yes, as a test: it pins both sides of the bound. The product keeps less, 1 MiB for 8, and the manual says so. |
| The simulator's cache buyers | Yes. An unchecked `SET PX` became a checked hold, and checks of order were added. |
| Seed 16_912_049_558 of `a_file_that_is_loaded_during_an_order_is_not_owed_to_its_epoch` | **No.** It plays differently, and nothing asserts that it reaches its case. The other seed still guards it without the cache. |
| `cache-read-without-barrier`, `cache-read-without-follower` | The same conditions go, now for marks too. They apply. Nobody has replayed them. |
| `cache-applied-on-delivery-at-committed` | **Not shown.** The same term goes, but the new `now < self.has_readers_until` hides the mistake while members have readers, as the seeds now do. Replay it. |

## Leads

- At an outsider that starts before its group, a named user's script gets `CLUSTERDOWN` after 0.5 s, where `default`'s waits and succeeds (twice in two). The manual allows that.
- A warrant is made from the operator token's first line only, so servers disagree about warrants while the old line is being deleted.
- `AUTH` as another user keeps a connection's tracking, whose invalidations the new rules then filter.
- Not tried: a router that is paused for over 10 s beside more than 1 MiB of replies, two live processes of one server, a roll back to 0.3.0, stock libraries as named users, and moves, which no user can reach.

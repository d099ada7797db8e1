# Testing managed fleets

A tester who wrote none of [the managed fleet](2027-01-10-a-managed-fleet.md) read its code, and tried the likeliest faults on the unchanged programs of addb325b.
All runs had real caches, data in memory, and four shared cores. A power cut here is a `SIGKILL` of every server, so no unsynced write was dropped.

## Finds

Each has a script in `tests/bugs/managed`, and a row in [the known issues](../docs/known-issues.md). None is mended.

### A retired server goes on selling

`retire-frees-the-keys-of-a-running-group`. A group's three servers are cut off, or paused. `remove` says that its keys are free once they have deleted their files, "or are retired".
`retire` succeeds after ten silent seconds, and warns only that the names are spent. The cut heals, a new group takes the prefix, and both sell all 100 seats. `status` exits with 0. Without `retire`, none is sold twice.

`Controller::retire` takes silence for death, and `Change::Retire` ends the tombstone. The retired are told so, but their reporter only logs it, and they are never offered the tombstone.
It resembles a false `--gone`, with two differences. No prompt, page or assumption asks for the operator's word that they are off. And the sides do not stop when they meet.
A server that hears of its retirement could drop its groups. That leaves the time of the cut, for which `retire` must ask what `--gone` does.

### An edit of `http` hides a running server

`an-edit-of-http-hides-the-directory`. The manual says that a setting which needs a restart holds up nothing else. But commands dial the record's new address at once, where nothing listens yet.
If that is the controller's, every later edit fails, the undoing too. If it is everybody's, `status` says that none of three healthy servers answers, and offers `adopt --gone a,b,c`.
`adopt` then says that no server has the record. `check_edit` limits changes of `address`, and not of `http`. Clients are served throughout.

### A wrong address outlives its correction

`a-corrected-address-never-reaches-its-server`. An edit gives a server a port that is in use. It exits at its next start, and still does after `apply` and its own file have been corrected, since it binds by its own copy before it hears of another.
With `address`, 25 starts of 25 failed. With `client` it races its reporter, and took 5 to 22 starts in five trials. `--seed` gets it out, but neither the error nor the manual says so. The error suggests setting `listen`, which was not tried.
`apply` and `status` also say nothing of a changed `client` that waits for a restart.

## What held

Each was run once.

| Trial | Verdict |
| --- | --- |
| Four runs of 60 s on six servers. Buyers claim seats while groups are created and moved, the directory is moved and adopted again, and servers are killed (all at once too), stopped, paused and cut off. Two runs also erase disks. | 14,538 seats: none had two owners, and none was lost. One run ended with the directory down, after an `adopt` that a stop cut short and that said so. |
| Twelve kills of every server, each within 250 ms of the start of an `adopt` | The group came back each time, and a last `adopt` worked. It warned that edits may be lost, although all three answered. |
| `KEYS`, `SCAN`, `DBSIZE` and `FLUSHDB` at a server that missed a `create`, cut off or restarted with the directory dead | Right, or an error. |
| `WATCH`, tracking and subscriptions across `create`, `remove` and a namesake | Aborted, invalidated or disconnected. |
| Retired servers that were stopped return with their disks: rosters of three, of one, and not durable | None served in the 20 s that it was watched. Their clients get no answer. |
| Removing one of two groups that share a prefix, and a nested one; a power cut; creating them again | No key changed groups. |
| A power cut after a creation or a namesake that one server missed, and after a move that a member missed, with the directory dead | The groups came back whole. |
| Replacing and retiring all three servers, then a stop and a power cut. Three stops of a fleet with idle servers. | Nothing was lost but the group that was not durable, in the power cut. |
| A server of 0.3.0 is `--absent` at the adoption, returns, sees a power cut, and is upgraded | It answers rightly throughout. |
| Nine bad edits | Refused. A `client` address that another server has is taken. |

## The changed tests, read a second time

These were read, and not run.

| Test | As strict? |
| --- | --- |
| `a_file_overwrites_only_what_it_has_seen` | Yes. It has the same assertions, and its valid item is still not applied beside a stale one. |
| `an_operators_group_may_be_called_directory` | Yes. Both names must still be accepted, now by `create`. |
| The seeds' excuse for a bare majority | Tighter: a living server must still hold an older copy than it once had. |
| `known_issue_a_server_that_missed_a_keys_removal_shuts_it_out` | Not the same claim. The new tests are strict about `revoke`. The old one was expected to fail, so no guard is lost. But its case, a key that is only taken out of the file, is unchanged, and now has neither a test nor a row. |
| The assertion on an edit's outcome in `seeds.rs`, **which was not listed** | Looser. Once any server is retired, it accepts any refusal. It should accept only a `BadItem` that names a retired server. The older test of seeds retires nobody, so it is as strict as it was. |

## Leads

- Two revoked servers of a roster of three went on confirming sales, although the manual calls a revocation a crash. `force` refused, rightly. A guess that `remove` and `retire` would then give the first find was wrong: they still report to the controller, so they took the tombstone, and `retire` refused. After a change of tokens it may hold. That was not run.
- If every server's address changes while the fleet is down, nothing in the manual starts it: files are ignored, and the directory needs the old addresses. Not run.
- `force` keeps the client of the record that it found first, even after its adoption has found a newer one. Only read.
- A server that fails after it has joined stays in the record, and counts in restarts until it is parked. Only read.
- Not tried: the sidecar's `CREATE` and `REMOVE`, parking after five silent minutes, `--pick`, full or failing disks under `fleet.record`, and joins under random faults.

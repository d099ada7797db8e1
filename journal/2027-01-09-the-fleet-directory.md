# The fleet directory: its record, its copies and adoption

## The problem

Replacing one dead machine takes six manual steps, because every server has its own fleet file. The cure is a *directory*: an ordinary durable group that holds the fleet's description, which each server copies to its disk and follows in place of its file. Sends, view changes and restarts never ask it.

A deeper design would make it the authority on epochs too. That fails the requirement that a group restarts with the directory dead, so the fences stay as they are.

This is the first of four stages. [The crate](../crates/viewsync-directory/README.md) and [its model](../spec/README.md#the-fleet-directory) are in the tree. The wiring works, but was only a patch, until [the next entry](2027-01-10-a-managed-fleet.md): an adoption cannot be undone, and a managed fleet cannot yet remove a group.

## What changed from the design

A review had mended the design mostly by reasoning. Five of its mends belong to this stage: doubt after a short adoption, parking, adopting before a `force`, putting each item into effect separately, and a tiebreak. Building them changed these things.

| The design said | What goes wrong | The rule now |
| --- | --- | --- |
| Servers that are called gone stop counting at once | Of five, two are called gone, and two of the other three publish. The gone return, and with the third are a bare majority that has never seen the edit. The model shows it as `silent-never-count`. | While those who answered are a majority, the gone leave the voters by an ordinary joint change. Only otherwise are the voters replaced. |
| A serial includes the generation, so none is used again | The survivors of a disaster can miss a whole generation, and pick a lower one. "The highest serial wins" then prefers the older act. Seed 121,804 found it. The model had missed it, since it asked only that serials differ. | The latest generation that a group has obeyed counts as its servers' promise. The directory stops before its doubt ends, and asks for another `adopt`. |
| A parked server leaves the list that restarts count | A directory that is cut off could park the other side, and so shrink the fleet to servers that have heard of no `force`. This was reasoned, and is a story. | It leaves only once it is no voter, which shows that the parking was published. A controller takes no step unless a majority is reporting. |
| An edit changes the list that publishing counts | Listing 17 servers that never start, in a fleet of three, would keep every later edit from being published. | Voters are the controller's business. A server becomes one once it has a copy. |
| A copy takes only what extends it, by a hash | One hash cannot show that of a whole record, and all the hashes grow for ever. | 1,024 to 2,048 are kept, and only those before a published version are dropped. An older copy is an ancestor or can never be published. This is argued, and not modelled. |
| An empty disk counts once the directory gives it a copy | A deposed owner, or a late reply, can give it less than it once acknowledged. | The gift names the process, and follows a barrier. |

A file with no version counts as from before the first adoption. So the old fleet file cannot silently undo later edits, and can still add things.

Entries are checked once, and apply only to the version that they were made for. The other choice was to broadcast edits and check them at each member. Builds with different checks would then have different records.

## What the checks found

- **The model** has 43 searches, of which 38 run in CI, in about ten seconds of CPU. Its 18 planted mistakes are all caught. The largest search has 8 million states.
- **The seeds** run the crate's own code, with the directory's group as one step. They are in the crate, and not in `viewsync-sim`, so nothing yet runs this code and the protocol together under seeds.
  - Seed 489: an adoption was refused if the only survivors were parked. An adoption now unparks whoever answers.
  - Seed 3,800: the check was wrong. It demanded every edit of an adoption that had a bare majority beside an old disk, which is just what the plan warns of.
  - Seed 121,804: the falling serial above.
  - After those mends, seeds 0 to 1,999 and 200,000 to 224,999 pass. The latter act on 81,010 versions.
- **21 mistakes** planted in the crate are all caught. Within 2,000 seeds, the seeds catch only nine, and the stories catch every one. Several need a coincidence, such as two empty disks and a late reply.
- One search failed once the model had four servers and three deaths. A late offer superseded a new directory. `status` is to report that, so `stuck` now means stuck with nothing to report.

## Costs

From `cargo bench -p viewsync-directory`, with a group of five for every five servers. Each is the median of nine, on one core of a busy machine. An earlier run that shared its core took up to five times as long, and gave the column for 600.

| | 600 | 6,000 | 20,000 |
| --- | --: | --: | --: |
| Answer a report from every server, which is due every 2 s | 0.7 ms | 11 ms | 39 ms |
| Look for the controller's next step | 1.2 ms | 16 ms | 78 ms |
| Check a whole file with one change, without the library's checks | 0.2 ms | 4.7 ms | 34 ms |
| Offer that change to every server | 1.2 ms | 15 ms | 52 ms |
| Take it at one server, and encode the copy | 0.3 ms | 9 ms | 36 ms |
| The copy | 96 kB | 963 kB | 3.2 MB |

A report is 95 bytes and that offer is 115, at any size. Each version rewrites the whole copy. A log would save that, but edits are rare.

## The wiring

The patch adds `viewsync-ops/src/managed/`, `POST /directory`, the file `fleet.record`, and the commands `adopt`, `show` and `apply`. Reports go through the operator port, because peers refuse a parked server's links.
`tests/bugs/run managed` then plays seven scripts on real caches, which all passed:

- A fleet with TLS is adopted and a group is moved, under load, with no failed request. So is one that has just rolled from 0.3.0.
- With the directory dead, a power cut needs no operator. With its disks erased, `adopt` restores the record.
- Scaled-in servers do not stop a restart, and can return. A setting that needs a restart holds up no move.
- The last server of three recovers, by `adopt --gone` and then `force`.

Their first run found that an edit can move the directory itself. So the command waits for publication, and not the controller that took the edit.
Of the tests of unmanaged fleets, only seven scripts of `operations` were run with the patch, and passed. No managed sidecar has been run, nor more than seven servers.

### To do before it lands

1. Run every test with it. Have someone else test it, with the sidecar too.
2. `force` must adopt first when `Controller::can_publish` is false, and must record its roster. `status` must show `Trouble`, the items that wait for a restart, and parked servers. Both, and `init`, `check` and `backup`, still go by the operator's file, and not by the record.
3. `reload` rereads only certificates and tokens in a managed fleet, and must point to `apply`. `apply` ignores a change to `tls`, `auth`, `insecure` or `listen`, and must refuse it. It should print a plan, and wait for moves. `adopt` should ask, as `force` does.
4. `Reloader::judge` takes every group of the record for one that has started, with the share that the controller computes. Put the agreed `app` table in `GroupReport`, and use that. Until then an `apply` is judged on less than a `reload` is.
5. `viewsync show > fleet.toml` empties the file that the command needs, and prints absolute paths. Commands need a way to find the fleet without it, such as a seed.
6. The first adoption passes no past rosters to `plan_from_files`. `force` must not trust sites until it does.
7. Only `ServeArgs` loads a copy. A program that uses `Operations::builder` cannot be adopted, and is wrongly told that it has no data directory.
8. For 6,000 servers: each report opens a connection, which the controller holds for up to 1.5 s. Keep one open, and mind the port's limit on callers. The controller looks five times a second, which would take 8% of a core. Each server rebuilds its `Fleet` through TOML for each edit. The first adoption sends the whole record to everyone, and each command fetches up to eight.
9. Add sample bytes of format 8, `fleet.record` to the test of every disk call, and the manual's pages.

### For the later stages

Creation, tombstones, placement and pieces are each a new `Change`, a new optional field of `Record`, and a rule in `controller/steps.rs`. After a release, each needs a new format, and the directory's group must be in it first.
Nothing final may happen unless `may_act_on` is true. That asks for the newest version, so a busy directory should compare `published` with the order's own count instead. The first act must come with a call to `Answer::having_obeyed`, which the patch does not need yet.
A group that never starts keeps the record in doubt, so the creation of groups must exempt it.

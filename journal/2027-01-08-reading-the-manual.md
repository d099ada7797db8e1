# Reading the manual against the product

The manual had just been rewritten, so a reader who wrote none of it tried its statements on the release binaries of f7dceb9c: three or four servers on two cores, in private network namespaces.
The reader is a model, and these verdicts are model-labelled. It opened the source only to follow up a contradiction or an unclear sentence.

## What was tried

Roughly 250 statements, by an estimate for each page and not an itemized count. Most were tried once, without load.

| Pages | About | What |
| --- | --- | --- |
| operations | 60 | `init`, a move, adding and removing a group, exit statuses, file names and modes, seven rows of the table of recoveries, `force`, a refill, two primaries, backups, full and damaged disks, the operator port, metrics and alerts' names |
| cache, its clients | 70 | Special commands, error codes, both sides of seven limits, commands across groups, Sentinel, pub/sub, tracking, a deadline, a paused owner at each `answer_at` |
| sidecar | 50 | Commands and their errors, the events of a start, an eviction, a leave and a join, channels, limits |
| configuration, security | 30 | Ranges, names, TLS and tokens, renewal, changing the authority, turning TLS on, the time to authenticate |
| README, guide, Python client, lab | 30 | Their examples, and the report's keys |
| changelog, upgrades | 10 | The five steps from 0.1.0's own binary, and renaming files that were set aside |

## The product contradicted the manual once

**`reload` succeeds before a group that was made durable is on disk.** With 250 MB in a cache group of three, changing `durable` to `true` printed "now running as the file says" after 0.2 s. Killing all three servers just then lost everything, and `status` said so.
Requests wait for the first checkpoint, for another 0.5 s with 400 MB. Killing the servers straight after the first answered write lost nothing, in three runs of three. So the protocol is right, and only the command's success is early.

Three messages mislead. `status --help` omits some causes of exit status 3 that the manual gives. `/owner/GROUP` at a healthy member that is not the owner says that it "does not serve that group". The error for an unknown cache setting offers `share`, which no page describes.

## Corrected in the manual

| It said | What happens |
| --- | --- |
| After a start with too old a build, rename `GROUP.saved-aside-N`. | A cache group is durable by default, and has no such file. Renaming its checkpoint and logs brought every key back. They had been set aside for a missing note, since no older build has this format. |
| A fleet file of five lines is complete. | Neither the sidecar nor the cache starts with it, and `init` reaches nobody. |
| `RESUME` needs the token unless the user is `operator`. | With no operator token, giving one is a syntax error, and any client can resume. |
| `init` refuses a group that any server remembers. | It exits with 0 if the group is running. |
| A group with one surviving state "recovers by itself". | It does, but can report a loss, and a cache then halts. |
| If there are no later sales, "add `--resume`". | A second `restore` with that option fails, because the group now has keys. |
| A `view` event is bulk strings, and `CALL` gives `member result reply`. | The members, and each answer, are nested arrays. |
| A view's id looks like `1-9f3a62c1#7`, and the sidecar's `HELLO` is Redis 7.0's. | An epoch begins with a time in ms, and `HELLO` says 7.4.0. |
| A command can be 16 MiB. | One that writes 15 MiB is refused, at the engine's limit of 12. |
| `group_budget_mib` is at least 1. | It is also at most 1,048,576. |

The manual also left out `HALT`, the error for a key that no prefix covers, and that `certs` makes no tokens without `[tls]`.
The known issues said that a note holds a view, and to "revoke" a key, against the protocol and security pages. The operations page used *primary*, *epoch*, *note* and *founder* without defining them. Six sentences that could not be followed at first reading were rewritten.

## Not tried

- Anything that needs a build: installing, the Debian package, the Rust examples and API, the Go client, the simulator and `./test`.
- systemd, Kubernetes, Docker, DNS, many machines, `viewsync-onsale`, and a format above 6.
- Wrong clocks, old, slow or failing disks, partitions and relays.
- The sidecar's `INDOUBT`, `FULL` and `QUICKRETURN`, and the limits on buffers and memory.
- Client libraries other than redis-py, and every measured figure.

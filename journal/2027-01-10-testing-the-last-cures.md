# Testing the last cures

This tests the cures from 40dabb98 to 18cfee8f, on the programs of 18cfee8f. Four bugs showed. Each script passes with `CONTROL=1`. The causes come from reading the code, and no cure was tried.

| Script | What happens | Cause |
| --- | --- | --- |
| `an-audit-revives-a-longer-prefix` | While a is down, "gala:vip:" leaves a group that carries on, and is removed. A new, healthy group gets "gala:". After `recover --gone b,c`, 200 of its 200 seats are sold again (2 of 2). `status` and `backup` exit with 0. No disk is old. This had been only reasoned. | `settle` notices a reused prefix only if it is the same, and routers prefer the longer one. |
| `an-audit-takes-a-reused-prefix-from-a-halted-group` | The prefix is the same, but the new group is on b, c and d, so it is forced too. Both groups then hold "gala:", and the old one sells 100 seats again while the new one is halted (4 of 4). `backup` exits with 0. No disk is old. | `settle` protects only a group that is sure and not halted. |
| `a-forced-source-serves-the-keys-of-a-known-group` | One old disk hides a `move-keys` to an older group from an adoption. `recover` restarts the source, which carries on, and exits with 0. It sells 100 seats again (3 of 3). Routers are right 8 s later, and `status` exits with 0, but backups fail. | `check_strays` refuses only beside a group that the record lacks. |
| `a-long-pipeline-hides-a-hang-up` | Workers send a paused server a `BLPOP` and 500 KB, and hang up. It wakes and takes 20 of 20 jobs (3 of 3). So it does with 150 KB, but not with 50 KB (1 run each). The manual's limit is 1 MiB. | The close waits in the client's kernel behind what the server's socket had no room for, so the look at the socket cannot see it. |

## Tried

Twelve workers sent pipelines of `BLMOVE` and hung up, during five pauses and five crashes of three servers. None of 12,220 confirmed jobs was lost or given twice (1 run).

`import` and `export` were read, and not run.

## Leads left

- `export` forgives a hold that is extended between its check and its verification, and exits with 0. That needs a program that still writes.
- An operator's `HALT` of the new group probably ends the protection of a reused prefix too.
- The first two scripts with an old group that halts, followed by the printed refill.
- Restoring a backup in which two groups hold one key.
- `Presence::Seen` may outlive a command that is refused, and so vouch for a later one.
- Hang-ups over TLS, and the leads of [the last test of the audit](2027-01-10-testing-the-audit.md#leads-left).

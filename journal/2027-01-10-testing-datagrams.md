# Testing datagrams, IPv6 and names with two addresses

A tester who wrote none of them tried to break [datagrams](2027-01-10-datagrams-with-parity.md) and [names](2027-01-10-names-and-shares.md), with the
unchanged programs of addb325b. No confirmed data was lost, and no answer was wrong. Two bugs delay sends. All runs shared four crowded cores, so the times are rough.

## Parity overfills a thin link

[The script](../tests/bugs/progress/parity-overfills-a-thin-link) gives one member of five a link of 325 KB a second, and a load of 245. Then 1% of packets are lost for two seconds. In the next 70 s:

| run | KB a second | evictions | longest send |
| --- | --- | --- | --- |
| As it is, twice | 316, 261 | 2, 1 | 1.8 s, 2.1 s |
| No loss | 238 | 0 | 0.10 s |
| UDP blocked | 244 | 0 | 0.11 s |
| 0.3.0 | 236 | 0 | 0.11 s |

Parity does not fit, and its overflow refreshes `Channel::lost_at`. `Sender::stop` rests for 10 ms to 10 s, so datagrams return once the queue has drained.
The overflow takes TCP's segments too, so the member is evicted as lossy. No numbered promise forbids that, but the loss is the product's own.
In trials with a shorter queue, on a starved machine, it sometimes began with no staged loss, and sometimes ended by itself after 20 s.

## A dead second address hides a crash

In [the script](../tests/bugs/progress/a-dead-second-address-hides-a-crash), with `evict_after_ms = 4000`, a write waited 4.3 and 4.5 s after the owner's crash. It waited 0.12 s if both addresses answered, and 4.2 s at 0.3.0.
`Host::try_each` goes on from the refusal to the next address, and the node drops the dial before that fails. So it never hears of the refusal, although the protocol page says that a crash is noticed at once.

## Random faults

Each server had its own network namespace, and every path lost 1.5% or 3%. The faults were kills, stops, pauses, cuts, resets and heavier loss. UDP alone was dropped, rejected, policed, limited in size,
reordered and repeated, and TCP alone was dropped. Most kills, stops and pauses had a second fault during the flush. Messages were of up to 250 KB.

For sidecars, the checker compared each view's members, messages and first state, each sender's order, every payload, and the outcomes with the last state.
For caches it looked for a seat sold twice or lost, a repeated `INCR`, and a stale read at any member. No mistake was planted to test it.

| servers | settings | seconds | stable sends, or increments | longest wait | verdict |
| --- | --- | --- | --- | --- | --- |
| 5 sidecars† | | 30 | 13,978 | 0.4 s | Passed |
| 3 caches† | IPv6 | 30 | 2,762 | 0.5 s | Passed |
| 5 sidecars† | TLS, three on 0.3.0 | 35 | 12,693 | 0.7 s | Passed |
| 9 sidecars† | Durable, quick returns, both families | 50 | 28,954 | 0.4 s | Passed |
| 5 caches† | TLS | 50 | 5,016 | 1.5 s | Passed |
| 5 caches | TLS, both families | 70 | 4,829 | 3.2 s | Passed |
| 3 sidecars | Total order, one 60 ms away | 70 | 3,620 | 2.3 s | Passed |
| 5 caches | Three on 0.3.0 | 70 | 4,071 | 1.5 s | Passed, but hardly any datagrams were sent |
| 7 sidecars | IPv6 | 70 | 29,188 | 2.0 s | Passed |
| 3 caches | `committed`, one 60 ms away | 70 | 3,604 | 2.0 s | Passed |

† These began before the programs of addb325b were ready, so they ran, or may have run, on a slightly earlier build.

On that earlier build, a fleet whose IPv6 swallowed every packet started, failed over and restarted. Each start cost 2 s more. When IPv6 failed under load, a server outside the group gave one `INDOUBT`.

## Tests that changed

These were read, and not run.

| change | as strict? |
| --- | --- |
| `port.py` uses fresh connections | Yes. Every check remains, and there are more |
| `every-server-of-an-old-file-was-absent` is a known issue again | No. It can no longer fail a run, since the cure was taken out. The known issues say so |
| The slow reader is staged up to ten times | Yes. Any other event still fails it, and so do ten withdrawals |
| `timeouts-on-a-stalled-group…` has a second process, and reads side by side | For dials, stricter: none may be ignored. For reads, looser: a delay in each no longer adds up 300 times |
| `equally-slow-disks…` has four cores, and the lanes leave half spare | The checks are the same, but the machine is kinder. A bug that needs scarce CPU would now pass |
| `surge.rs` spoils no UDP during two deadlines | As strict as before datagrams, and looser than one commit earlier. Those deadlines now say nothing of lost datagrams |
| A log's bound while its checkpoint is late | Stricter, as it may now fail. But it takes any stall of a second after 24 MiB for the bound, so a slow disk could pass it early |

## Leads

- A name server that rotates its answers might keep a dead address at the place that is tried next. Two stagings did not show it.
- A full UDP send buffer stops `poll_datagrams`, and so the timeout that would return to TCP. That needs a queue which holds only UDP.
- A port with TLS and a token takes IPv6 at `0.0.0.0`. A reload that makes it `insecure` may leave that open.
- Not tried: NAT, a change of MTU, a change of key after 2²³ datagrams, heavy load on a long path, groups above nine, and stock clients over IPv6.

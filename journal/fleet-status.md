# Seeing a whole fleet when no server knows it

**Problem.** Groups share nothing, so a server knows only its own groups and its own lag. Someone on call needs all
150 groups, each member's lag, and one name to blame.

**Options.** Only the last was built.

- *Carry status in the protocol.* It would put fleet-wide state into a design that has none, and would fail exactly when
  the protocol does.
- *Leave it to Prometheus.* Too slow for a stall of half a second, and absent from a first run.
- *Let the browser ask every server.* It would need a route to 600 ports, and trust in 600 certificates.
- **Ask every server's operator port, and merge.** The same code serves `viewsync status` and the page. It asks 128 at
  a time, for 2 s each. A server keeps the result for 5 ms for each server asked, however many pages are open.

**Merging is the hard part**, because servers disagree just when it matters. One that is cut off blames everybody, and
one that has just woken up believes that it is primary. So only members of the newest view count as a primary, and if
there is one, only its members' complaints count.

**Measured** with the code of 9dcf202: 600 real processes with TLS, 150 idle groups (five of 40, the rest of 3 to 12),
`evict_after_ms = 60000`, 1,024 open files, on 16 cores of a machine whose load average was about 50. Expect noise.

| | |
|---|---|
| `status`, all answering (three runs) | 3.7, 2.3, 1.8 s |
| `status`, one server paused and one killed | 2.0 s, naming the paused one |
| `status`, none answering (599 paused) | 10.1 s: five rounds of timeouts |
| `/fleet`, gathered and then cached | 1.9 s and 0.01 s; 257 kB |
| Peak memory of the server that gathered, and of another | 21 and 10 MiB |
| `reload` | 2.3 s |

The operator port has a thread and a runtime of its own, so that 600 handshakes take no turns from the protocol. What
they would have cost on the protocol's thread was not measured.

**What was wrong at first.** Screenshots showed `3/3` members beside a group with two dead, since its last view still
listed them; it now counts those that answer. On a linear five-minute timeline, a crash and its rejoin were one smudge;
it is now logarithmic. And `/readyz` passed while the server still refused sends, because a member was reported as
primary before its application had taken the view. A real-process test caught that (f821dc1).

# TLS between peers: names in URIs, a lobby, and a curve that we did not choose

## A fleet that never connected

**The problem.** With TLS and too few cores, groups of 40 never formed. The logs were full of handshakes that had timed
out, so we blamed the fixed timeout. That was mostly wrong.

Five groups of 40 (200 processes) on one core, shared with other work; a lab run with 3 s of load; one run each:

| | whole run | connections opened |
|---|---|---|
| no TLS | 19 to 22 s | 8,200 to 9,300 |
| TLS, fixed timeout of 4 s | not done in 60 s | 44,000 |
| the timeout doubles up to 16 s (bec805b) | not done in 60 s | 34,000 |
| and P-256 certificates | not done in 60 s | 55,000 |
| and X25519 listed first | not done in 60 s | 44,000 |
| and P-384 not offered at all (f3e4916) | 39 s | 15,000 |

A profile showed two thirds of the time in P-384 arithmetic, for which *ring* has only generic code. We had taken the
defaults: rcgen's for keys, and rustls's for key exchange. Putting X25519 first changed nothing, since the server ranks
the groups itself. A test now checks what is negotiated. The price is 128-bit security in place of 192.

The doubling stayed, though it was not shown to be needed once the curves were fixed. It applies only after TCP has
connected, so a cut still heals within two seconds. Starting is still twice as slow with TLS as without, when CPU is this
short: every pair of servers dials both ways, and one of the two connections is thrown away.

## Which server is this?

Options, on paper: the *common name* (deprecated, and outside what name constraints cover); a *DNS name*; a *URI*.

DNS names are what rustls checks for free. But the same certificate serves stock clients, so it must list the server's
hosts too, and then a server on host `b` could vote as server `b`. DNS names also ignore case, and server names do not.
So the identity is a URI, `viewsync://CLUSTER/NAME`, at the cost of a custom verifier that makes every check but the host's.

## Bounding strangers

A semaphore on handshakes bounds memory, and hands an attacker a way to lock peers out: hold every permit. So the lobby
drops an old caller for each new one, from the source that has the most.

Floods of 8 s over loopback at one of three loaded TLS servers that shared a process (0d4ed57, busy machine, one run each):

| flood | connections | peak descriptors | peak RSS | msg/s | view changes |
|---|---|---|---|---|---|
| none | 0 | 21 | 14 MiB | 1.3M | 0 |
| 64 KiB of an unfinished handshake | 100,585 | 293 | 47 MiB | 0.39M | 0 |
| that, silence, real hellos and random bytes | 79,757 | 289 | 45 MiB | 0.71M | 0 |

Memory and membership hold. Throughput does not, since strangers are served on the groups' thread. A thread for
handshakes would fix that, and was not built.

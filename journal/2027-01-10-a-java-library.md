# A Java library

**The problem.** Most users of group communication are on the JVM, and Java had only a 160-line example over raw commands, which died with its sidecar.
The library is `clients/java`: `JChannel`, `Receiver`, `View` and `Message`, and no ledger.

## Choices

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| How to send | Pipelined `SEND`s on a second connection | `SUBMIT` is tied to its member by construction, but a `FULL` in a pipeline would let later sends overtake. A pool of blocking connections, as in Go, keeps no order |
| A send in doubt | One answer | With `RESOLVE`, replies keep their order, so a minority's refusals would wait behind the doubt |
| Outcomes | A future that completes only if the send is stable | With a future of an enum, `send(it).get()` looks like success when it is not |
| The wire | Jedis's encoder and parser, on our own sockets | Jedis's `Connection` cannot write while it reads, and has no Unix sockets. Lettuce needs Netty's native transport for those. Neither was built |
| A broken connection | It ends all four of that `JOIN`, with a reset | Redialling one alone would spare a state transfer, but the old one's sends could then follow the new one's |
| `reset` | `setState`, with what `getState` wrote at `connect` | A callback of its own is one that JGroups' users would forget, and their states would differ silently |
| A receiver that throws | The member leaves unacknowledged, and rejoins | JGroups logs and goes on, with a state that may differ. The price is that a message which every member throws on empties the group |
| `close` | It waits for earlier sends | `LEAVE` is on another connection, so it could overtake them |
| Quick return | Off, with a setter | It replays messages and not views, so it is wrong for a state that depends on views. Its gain was not measured here |

## What was shown

`tests/java-client.sh` runs three Java members and two Rust ones through eleven faults: kills and pauses of programs and of sidecars, cuts, and resets between a program and its sidecar.
They write the outside check's records, and twelve of its judges read them unchanged. One run had 26 views, 41,500 deliveries, 10,253 stable sends, 1,225 refusals, 315 doubts and 1,627 barriers, and broke nothing. The slowest new view took 1.2 s.

Two planted mistakes run in the lane. Acknowledging before applying is caught by `stable-means-saved`, and ignoring replays by `state-transfer`.

## Speed

[The library's page](../clients/java/README.md#speed) has the table. Java is level with Go for small messages, and 2.6 to 4 times as quick for larger ones, where Go encodes JSON. So there was no gap to Go to close, and nothing was tuned.
The rest are single runs on the same two busy cores, beside `redis-benchmark` as the sender to the same three Java members:

| | Java | `redis-benchmark` |
| --- | --- | --- |
| One small send at a time | 13.8 ms | 12.5 ms |
| 200,000 sends of 64 bytes, pipelined | 56,000 and then 68,000 a second | 98,000 |
| A join with a state of 200 MiB | 1.8 to 2.9 s | |

A lone small send is slower than one of 200,000 bytes (8 ms). It is so from any client, so the time is the group's and not the library's.

## What is left

- The faults in the lane hit a group in memory with sender order. Durable groups, and a large state under load, have not met Java members.
- A rebooted sidecar's machine is noticed by keepalive, which no test exercises.
- It is not on Maven Central, and has no unicast or RPC.

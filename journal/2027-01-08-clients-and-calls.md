# Clients, calls, and traps in the library

**The problem.** Each user of the sidecar wrote their own acknowledgements, snapshots, retries and ordering, and the library had traps that failed in silence.

## The clients

They are a replicated state machine and nothing more, since that is the part which is easy to get wrong.

- **A command is sent again until it is stable, and counts once.** The group keeps each replica's open answers in its state. To wait for a doubt to be resolved would not do: an excluded member never learns the outcome.
- **They answer at stable,** as the cache does, and halt after a possible loss. At first a halt refused every call, so the only way on sold the lost seats again. The independent check found that, and calls can now ask to pass it.
- **Each send is tied to a view that is known to have total order.** The order could have been a new item of every `view` event, but the released examples match that event exactly. So `JOIN` asks for it.
- **Python reads JSON by the function's annotations.** With plain `json`, integer keys would come back from a snapshot as text, and a joiner would sell those seats again. Go refuses unexported fields for the same reason.

The tally examples stay. They show the bare commands on a group with no total order, and share one with Java, so the clients do not replace them.

Twenty sales of 50 faults in each language, six at a time on two cores beside a build, sold 45,487 seats from Python and 26,161 from Go, each once.

## Calls

| option | verdict |
| --- | --- |
| Broadcast the request, and reply directly | Ordered with messages, but every payload would need an envelope. Not built |
| **Ask each member on a channel that bears its name** | Built. No format changes, and a restarted server cannot answer for the member that it was |

A broken connection looks like a crash until a view says which it was. So a call has a time limit, and a request that may have been seen waits for a view or for that.

## The traps

- **A part over 256 KiB.** To return the error would break every `match` arm that calls `send`, and to log it would leave the join looping. Such a part now travels in pieces.
- **`suspect`.** A successor pings its owner every 20 ms, in the library's wrapper. The cache drives the core itself, and pays nothing.
- **Starting a group.** `Server::init` is called at every server, and only the founder acts. One call at any server would be shorter, but would let any peer give an order that needs the operator's token today.

## The sidecar's speed

A profile of pipelined 64-byte sends to a channel had no function over 4.1%. Semaphores took 7%, waking the channel's readers 6%, and the protocol's polls more than they should: each command spent several of its task's 128 operations, which made small chunks.
Permits are now tried first, four commands count as one operation, and readers are woken once for each run. The three were not timed apart.

Eight runs of each in turn, with three sidecars and `redis-benchmark` on two cores of a busy machine, at opt-level 1. Thousands of sends a second: the median, and the range.

| connections, and commands in flight on each | before | after |
| --- | --- | --- |
| 1, 1,000 | 219 (195 to 271) | 283 (229 to 351) |
| 4, 1,000 | 216 (183 to 291) | 304 (278 to 429) |
| 50, 16 | 233 (166 to 303) | 234 (205 to 326) |

The ranges overlap, and it has not been timed on a quiet machine. The library is still ten times as fast. The rest is spread over allocations for each command and event,
so the next step is the cache's design: handle a whole read at once, with one lease and one reply for each run of sends.

## Answers and repairs that outlived a loss

[An independent tester](2027-01-08-independent-test-4.md) sold a seat twice in two ways. A stored answer from before a loss overruled the operator's repair, and `resume` ended a later halt than the one that had been repaired.
The cache already had the rule for both: nothing from one epoch vouches for the next if that may have lost data. Now a loss voids every stored answer, and `resume` names the epoch in which its replica began to repair. A replica that resumes for another still cannot tell.

Afterwards one run of the Go inventory failed, because a shop ended with no word while it was paused. Its shell had exited in that second, and the kernel hangs up an orphaned process group that has a stopped member. That is a likely cause, and is not proven.
Twelve more runs of 50 faults passed, and the fixture now prints each exit status.

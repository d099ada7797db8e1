# Taking a stalled owner's keys without a view change

## The problem

With writes answered at stable, one member that paused for 120 ms each second gave every buyer a p99 of 118 ms. Answering at committed is not enough. The paused member
still owns a third of the keys, and replies on a connection leave in order, so within a few milliseconds every connection is waiting behind one of its keys.
Its keys have to move, while it says nothing, and with no help from a clock.

## Options

| option | why not, or why |
| --- | --- |
| Evict sooner | A pause of 150 ms must change no view, and a patient group would wait for seconds |
| A view change that keeps the member but marks it | A flush keeps only those who report. A silent member may have delivered messages beyond the cut |
| The owner resigns when it wakes | It cures a stutter after the first pause, but a freeze still lasts until the eviction, at 230 ms or more |
| Leases | No promise here rests on a clock |
| Versions, so that the new owner's writes win | A late update for several keys would be applied in part, and a forwarder could not learn whether its write happened |
| Have members stop acknowledging the owner's stream | Its uncommitted chunks could still be in the cut, so the application would have to void them anyway |
| **A short log for each partition of the keys, with terms, above the broadcast** | Kept. It is Raft's change of leader, with the broadcast doing the replication |

## The design

[The protocol](../docs/protocol.md#owning-keys) has the steps and the argument. Two choices in it are not obvious.

- **A term's opening waits for a majority of the view, and not just for the witness.** The old owner's last decisions may be held by two members of five. If both died, the cut could have the new owner's `INCR` without the one that it built on.
- **Only three members take part in a fence,** because durability comes from the commit. So a decision costs two direct messages in a view of any size. The price is that if two of the three stall together, the partition waits for an eviction.

## Several keys at once

A decision is opaque, and is applied whole or not at all, so it is atomic for any keys of one partition. The application chooses the number of partitions. With one, any keys of the group can be decided together.
With more, keys that must go together have to hash together.

## What it gained

One run of the comparison's limits at e8b35fc, on a quiet 32-core machine. Times are in ms, for the clients of the unharmed servers.

| three servers unless said | before | now | limit |
| --- | --- | --- | --- |
| a member pauses for 120 ms each second: p99 | 118 | 1.3 | 20 |
| a member freezes for 3 s: p99, longest | 356 | 1.4, 30 | 20, 400 |
| a member is killed: p99 | | 1.5 | 10 |
| 200,000 claims a second: p99 | failed at 120,000 | 2.9 | 20 |
| 350,000 mixed requests a second: p99 | failed above 240,000 | 7.9 | 20 |
| five servers, one restarts with a million keys: p99.9 | | 5.6 | 30 |

Five servers gave the same within 0.2 ms for the first three rows. Claims alone had been slow because a connection could have only 128 keys in flight, and a claim takes longer than a read.

A second run, at f0f4a11, gave the same but for the two rows of throughput: 5.9 ms for claims, and **40 ms at 350,000 mixed, which misses the limit**. That commit has the rule below that lets fewer keys in.
Four more runs of that row gave 10 to 57 ms (median 38) without the rule, and 38 to 88 ms (median 64) with it. So the first run was a lucky one, the limit is not held, and the rule may cost something there.

Forwarding moved onto the library's connections (4da82ce) because that removes a second network, with its own addresses, proof of identity and failures. It was not timed against separate connections with everything else equal.

## What the outside check found

- **An outsider refused requests for 0.4 s after its cut had healed** (fixed in e8b35fc). It had learned to refuse at once when it reached none of a group, but its evidence was a dial from before the request came, and TCP repeats a dial only once a second.
  It now holds such a request for 1.5 s. For the same reason `status` looks a second time before it fails for a path alone.
- **With 1,024 keys in flight the check could no longer overload a server,** so `busy-had-no-effect` had no case. That was a fault of the cache and not of the check: what has been let in can no longer be refused when it goes stale.
  A connection now goes back to 128 while its answers take more than 50 ms, and the same bout gives 61,478 cases.

The cache's own tests, on two busy cores, found one more. **A `SET` got `OOM` just after a `DEL` had made room,** because the `DEL` was committed and had yet to reach the other key's owner. A group that is nearly full now waits for every member before it answers such a write.

## Tests that were replaced

| test | why, and what stands in its place |
| --- | --- |
| The check's `break_forwarding` (f962264) | It dropped or reset packets between servers at the client port, where there now are none, so it did nothing. It now resets one packet in twenty on every link of its victims, or silences their links to every server outside the group and to as many members as leaves a majority. It makes the same random draws, and the judges are the same |
| The check's full group | It left `tiny` full and later expected `status` to succeed, which a full group now forbids. It demands that `status` fails, deletes one value of the ten, and demands that it succeeds |
| The planted mistakes `no-barrier` and `no-view-tie` | The code that they patched is gone. `unconfirmed-reads` is the first again. An untied decision now does no harm, since members ignore one from another view, so three others attack the change of owner |
| `a_client_cannot_speak_as_a_server`, and the client port's test that clients do not hold up a server | `PEER` and its dial-back are gone, so the first shows that it is an unknown command, and the second went with the code that it tested. The cache's own test that clients cannot crowd servers out is unchanged |
| The cache's tests of broken links and idle connections | They break and count connections at the port for peers, which is where requests now travel. The idle test counts only those to other groups' servers, since a group's own are always open |
| `a_dead_owners_write_is_not_shown_until_every_survivor_has_applied_it` | That is now promised only at stable, so it sets `answer_at = "stable"` |

| planted mistake | faults | keys that are not linearizable |
| --- | --- | --- |
| a new owner serves before it has applied what was committed | 100 brief | 8 of 3,962 |
| a view begins before the last one's logs are applied | 18 | 80 of 3,108 |
| an owner answers with no deputy's confirmation | 100 brief | 42 of 3,956 |
| reads are not confirmed | 18 | 223 of 3,083 |

## A second reader, a model and mutants

Somebody who had not written the layer then tried to break it, by reading it and the cache's use of it, and found no wrong answer. Three things now hold it beside the outside check.

- **[A Spin model](../spec/owners.pml)** of one partition, which tries every cut in every state. It finds no violation with up to five members, three takeovers or four decisions, though not all at once ([the sizes](../spec/README.md#results)).
  Each of its 17 rules has a search that fails without it. One guess was wrong: a deputy's confirmation from an earlier term cannot settle a wrong *decision*, since whatever it confirmed is below the next opening. It does its harm by counting towards the majority for an *opening*.
- **Seeded tests of the code** in views of one to five, at committed and at stable, which end with only half of the members, as a new epoch may.
- **Seeded tests of joiners and founders** through three views of two partitions, with a snapshot or an exclusion at any point.

The cache's `replica.rs`, `queue.rs`, `ledger.rs` and `tentative.rs` are in none of these, and the layer is still not in the simulator.

Mechanical mutants were first run on four files, where 37 of 174 survived the unit tests. One of those was unsafe, since it let a confirmation from another term count.
A second run found **another unsafe survivor, which 12,000 seeds had missed**: a late fence of an earlier term could lift a later one, so that the witness confirmed again. The code was right, but no test said so. A story and a rule of the model now do.

```text
cargo mutants -p viewsync -f 'crates/viewsync/src/owners/*.rs' -C --lib --timeout 15 -- owners
```

That now makes 264 mutants that compile. The unit tests catch 248, and the tests over sockets another 12 (`-C --test=sockets`). Of those 260, twelve are caught by running out of time. None of the four that survive can change an answer:

| survivor | what it changes |
| --- | --- |
| `MAX_DECISION_BYTES` divides instead of subtracting | The largest decision is smaller |
| `poll_timer` also moves the timer for an equal deadline | Nothing |
| `distance` is always zero | A far owner is replaced sooner, which is safe |
| A reply to a fence is kept after it has been delivered | Nothing, since only one that was refused is sent again |

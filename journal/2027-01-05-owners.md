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

In each view the keys are divided by hash into **partitions**. Three members look after each: its *home*, the next in rank, and a *witness*, the one after that. The home owns the
partition in even **terms** and the next member in odd ones, so each term has one possible **successor**, and there are no elections. A view begins in term 0.

1. The owner broadcasts each **decision**, tied to the view, with its term and its index in the partition's log. A read is an empty decision.
2. Members append it to their logs, and do not apply it yet. The successor and the witness **confirm** it, in a direct message.
3. It is **settled** when it is committed and *one* of those two has confirmed it. Then the owner applies it and answers. Its next decision tells the others to apply it.
4. To take over, the successor stops confirming and broadcasts a **fence**. The witness stops confirming too, and says how long its log is. The owner, if it is awake, stops deciding and says so.
5. With either reply, and a log as long as the witness's, the successor appends the **opening** of the next term. A member that has the log up to there drops whatever else the old owner sent.
6. The opening is settled when a *majority of the view* has confirmed it. The successor applies its whole log, and only then decides anything.
7. When the view ends, every log is applied to its end.

## Why a seat is not sold twice

There is no total order of broadcasts. The argument uses only that each sender's messages arrive in order, that survivors deliver the same ones, and that a committed one is among them.

- **Everyone builds the same log.** A term has one sender, and one opening follows it, which names the index where it ends. A member keeps a later term's messages aside until its log reaches that index.
  So the log is a function of the *set* of messages delivered, and not of their interleaving. The set is the same at all survivors, and so is the state when the view ends.
- **A settled decision is in every later term.** Its confirmer had it, and had not yet been fenced. If that was the successor, the decision is in the successor's log. If it was the witness, then the successor either waited for the witness's length,
  or had the owner's own reply, which follows all the owner's decisions.
- **A settled decision outlives the view.** It is committed, so it is in the cut, and so is everything before it in its term. What it inherited from earlier terms was delivered by a majority before the opening was settled, and a cut is the most that any of a majority holds.
  This is why step 6 asks a majority and not just the witness. The old owner's last decisions may be held by two members of five. If both died, the cut could have the new owner's `INCR` without the one that it built on.
- **Only settled decisions are applied before the view ends**, so nothing is ever undone.
- **A read is current.** Its empty decision was sent after it read. That was committed, so no later view had been decided when it read. It was confirmed, so no later term had been opened. Everything that it read is earlier in the log, and so is settled too.
- **A refusal leaves no hole.** A minority can refuse a decision while the view goes on. Members ignore any decision whose index is not the next, and the owner reuses the index.
- **A write happens once.** A forwarded batch is tied to a term as well as a view. Once a later term's opening has been applied, or a later view has begun, the ledger says for certain whether the batch happened.

Timeouts only choose *when* to take over. Taking over from a healthy owner is safe, and is how a member gets its keys back.

Three members are enough for the fence because durability comes from the commit. So a decision costs two direct messages in a view of any size. The price is that if two of the three stall together, the partition waits for an eviction.

## Several keys at once

A decision is opaque, and is applied whole or not at all, so it is atomic for any keys of one partition. The application chooses the number of partitions. With one, any keys of the group can be decided together.
With more, keys that must go together have to hash together.

# A fuzzer that finds nothing has to be tested too

**The problem.** The first `nonsense` target (8def4d9) ran for ten minutes against a protocol that was half an hour old,
and found nothing. That said more about the target than about the protocol.

So we took eight checks on peers' input out of the protocol, one at a time, and gave the fuzzer three minutes on one busy
core for each, from an empty corpus.

| Check removed | alters one integer of any frame | aims at kinds of message and lengths of lists (46ec7b2) |
|---|---|---|
| the length of `Resume`'s counters | found | found |
| a counter's sender | found | found |
| a chunk's sender | found | found |
| a chunk's order and the window | missed | found |
| the shape of a decision | missed | found |
| the shape of a proposal | missed | found |
| the shape of a promise | missed | found |
| the shape of a feed's first item | missed | **missed** |

The first version spent its time on data frames, since most frames are, and a changed list length only made a frame
undecodable. The second sets traps for a kind of message, shortens and lengthens lists consistently, and can run a whole
crash and rejoin in one step.

Deriving `Arbitrary` for the wire's types would reach more. It was not tried: it puts a fuzzing feature into the protocol's
crate, and its values would still need real view and member names pasted in to get past the first comparison.

## What has been run

With debug assertions and overflow checks on, and no sanitizer, since these crates have no `unsafe` of their own.

| Target | Minutes | Inputs | Found |
|---|---|---|---|
| `config` | 10 | 6.5M | nothing |
| `resp` | 10 | 4.8M | nothing |
| `frames`, at fa339eb | 10 | 1.6M | nothing |
| `nonsense`, at f54d0d7 | 10 on four cores | 185,000 | nothing |
| `nonsense`, at fa339eb | 10 on two cores | 130,000 | nothing |
| `frames`, at db48625 | 10 | 2.5M | nothing |
| `nonsense`, at db48625 | 10 | 329,000 | nothing |

`nonsense` manages only a few hundred inputs a second, so ten minutes is thin. It is weakest inside a learner's feed.

## After the security review

Each had ten minutes of one processor, twice: before the second set of fixes, and with nearly all of them. The second run began from the first one's corpus. The last three are the seeded tests, on fresh seeds.

| Target | Inputs at 78766f6 | Inputs at 0d8b6fa | Found |
|---|---|---|---|
| `client` | 2.1M | 1.3M | nothing |
| `config` | 24M | 23M | nothing |
| `frames` | 853,000 | 722,000 | nothing |
| `nonsense` | 93,000 | 68,000 | nothing |
| `outsiders` | 138,000 | 108,000 | nothing |
| `resp` | 15M | 19M | nothing |
| the cache's messages | | 63M | nothing more |
| the records of `Owners` | | 5.1M | nothing |
| the library's channels | | 6.6M | nothing |

**What they reach** was checked, since "nothing" says little otherwise. With a line printed at each of these places, the 5,368 inputs of the corpus of `outsiders` made 59,510 seeks, 38,204 offers, 1,928 splices and 130,089 direct messages,
and had 39,397 frames screened out as an outsider's. There were four gaps, and all are now closed:

- The cache's test altered only updates, records and questions. With every kind of message and snapshot part, and with routes, it found [a crash](bugs/2027-01-05-n-share-in-a-snapshot.md) within a second.
  It also kept one replica for good, whose ledger admitted no batch once it had seen 65,536 origins, so long runs tested little.
- The test of `Owners` sent none of the notes that members send to each other directly.
- Direct messages reached the protocol, but never the library's channels and open requests. They now have a seeded test of their own.
- The forge made no `Deferred` and no `Receiving`.

No fuzzer reaches the cache's lookups and directory, or the library's copying of a splice.

# Reviewing and testing the new spreading

**The problem.** At 9491518 spreading had been rewritten and had passed 2,000 seeds. Its stories and planted mistakes were those of the tree and the old grid.
Somebody who had not written it read it as an adversary, and then gave it tests.

## What the review found

It found no way for a chunk to be called committed or stable wrongly, or for an honest chunk to fail the check of its share. All but the last of these faults were found by reading.

| fault | mended by | test |
| --- | --- | --- |
| Two members could take a stream from each other, and pass its acknowledgements round in a circle. Each saw that its source was reading, so an alarm repeated nothing. In a busy group the sender's last message stayed unstable until it sent another. | Only the usual source is trusted to pass acknowledgements on. | a story |
| A pass waited for the application's *oldest* event. An application that acknowledges everything a little later is never idle, so its member might never acknowledge or send. | The wait runs from when the pass was first wanted. | unit |
| With 128 members, all acknowledgements are more than a frame's head may hold, so an honest frame could be malformed. | They are split over frames. | unit |
| An acknowledgement of chunk 2^64 − 1 overflowed in the next flush. | One of a chunk that was never sent is ignored. | unit |
| A liar could give back a share that it had filled, and the pool was granted again. | What is in use is not granted. | unit |
| A nap's timer could ring between being set and being watched. The ring was then forgotten, with the sockets off the runtime. | It is watched before the clock is read. | none: the race is too narrow to provoke |
| After a stall, a relay kept a tick of 10 ms on a network of 0.1 ms, since it forgot an eighth of the round trip in each pass. The `prompt` check found it, in seed 1714 of 11 members. | The estimate is cut to ten times the latest median. | unit |

## Seeds or stories

The aim was that seeds alone catch every planted mistake. They catch all those that concern stability or shares. The heuristics are different: an alarm, a new connection or an eviction
makes up for each in the end, so no promise is broken, and a deadline that suits every drawn network is too loose to show them. So each has a story on an even network, and a patch that names it.
That includes two of the prototype's three mistakes: an overheard acknowledgement that is not passed on escaped 2,500 seeds, and changing source for lag costs only time.
The third, no alarm, escaped 2,500 seeds too, until the surge paused a hub in a quiet group.

The `prompt` check was wrong at first. With buffers of 4 KiB, a connection was still draining chunks that had since come another way (seed 975 of 11 members). It now waits until no connection is full.

One old story is gone with the planner, and its limit is not kept. It demanded that a busy grid make every send stable within 8 hops. With passes that took 8.0 hops on the rows at 9491518, and 11.5 by the hubs at 5b71669.
Its successor allows each hop one pass.

## Mechanical mutants

Of `spread/`, `stream/tally.rs` and `stream/shares.rs`, against the protocol's unit tests alone, 24 of the 354 mutants that compile survived the first set of tests. None was in `shares.rs`.
With eight more tests, the files and functions that had survivors were run again at 15ed47c, and 9 of 137 survived. A temporary switch for tuning was left out. The router has changed since.

| survivor | why it is harmless |
| --- | --- |
| `<` to `<=` in `Passes::finish` and in `Router::poll` | They differ for one microsecond. |
| `>` to `>=` in `Sources::handle_held`; `&&` to `\|\|` in `Neighbour::set_usual` | A stream is looked at once more. At worst that costs a frame with no chunks. |
| `&` to `\|` in `Tally::report` | More streams are looked at, and they add nothing. |
| two in the product of the threshold in `Router::count_bytes` | Its other factor is a temporary switch, whose default is 1. |
| `*` to `/` in `Neighbour::handle_growth` | It is the same for one stream. For several, it only puts a write off until the next pass. |
| `/` to `*` in the first round trip, in `Passes::finish` | It raises the cap on the first estimate, which later ones replace. |

# Assertions and unit tests for the flush

**The problem.** The work on slow members changes the flush, the streams and barriers, and their tests were blunt. None of them had
an assertion or a unit test to speak of. A review at 20cf238 found that 41 of 115 mechanical mutants survived the protocol's and the simulator's tests.
`repair::offer` could be emptied, and an acceptor could keep a pending proposal under a higher ballot.

**Why the simulator misses them.** Its oracle checks promises, and retries hide most mistakes: a lost offer costs a round trip, and a wrong back-off
costs a beat. The acceptor's mistake is unsafe, but needs a higher ballot to arrive in the middle of a fetch.

## Options

- **More seeds and stories.** A story shows that the parts work together, but it cannot easily see who was asked for what, or when. The run before the change took 13
  minutes on eight cores for 113 mutants.
- **Unit tests on a rig** (`group/rig.rs`) that gives one part a `Context` with open links, and decodes what it sends. All 454 mutants take five minutes on the same cores. This was chosen,
  with five new stories for mistakes that span several parts: an old promise, an old echo, a gate that opens early, a cut that leaves out what a leaving donor has fed
  to its learner, and an emptied offer. Each story was seen to fail with its mistake put in.

## Counts

Mutants that do not compile are left out, and one that hangs the tests counts as caught. The command is in [docs/testing.md](../crates/viewsync-sim/README.md#mutation-testing).

| code | mutants of | tests | survive |
| --- | --- | --- | --- |
| 20cf238 | a third of `flush/`, the installer and barriers | all of the protocol's and the simulator's | 25 of 78 |
| with the new tests | all of those, and `stream/` | the protocol's unit tests alone | 12 of 366 |

A run between the two is not counted. A mistake was planted by hand in the checkout while cargo-mutants was still copying it, so some of that run's catches were false.

One of the twelve, `Installer::rank`, was then given an assertion. Of the 25 that survived at 20cf238, one is left, in the first line below; a few were in arithmetic that has moved to `timing.rs`, which was not mutated. These eleven are harmless:

| where | mutants | why |
| --- | --- | --- |
| `Promises::admissible`, the cap of `MAX_MEMBERS` | 2 | Every joiner is on a roster that is no larger, so the cap is a second guard. |
| `Coordinator::abandon`, the least delay of a microsecond | 1 | It matters only if the random rest is zero, and then the next review begins the ballot. |
| `send_chunks` and `is_within_flush_limit`, `<` for `<=` | 2 | A soft limit moves by one byte. |
| `Streams::agree`, when a ring gives back its spare room | 6 | It changes only speed and spare capacity. |

## Assertions

A peer's nonsense must never cause a panic, so only two kinds of fact are asserted: those that are this server's own doing, and those that were checked when the message came in.

- Own doing: stable is at most delivered, and that at most held; only stable chunks are discarded; a wedged member acknowledges nothing; ballots are accepted in order, and only with the cut held.
- "The cut covers all that is stable" depends on what a coordinator says. So a proposal that breaks it is now refused as malformed (`Membership::could_end_with`), and the acceptor and the installer assert it.
- A made-up view with the largest number had the same id as its successor, so one view's acknowledgements could have been counted in the next. The number now wraps.

**What was not foreseen.** Three planted mistakes were then caught at seed 0 by an assertion, which would have hidden whether the oracle still finds them. Their patches, and a fourth,
now remove the assertion too, and were caught at the same first seeds as before (546, 101, 97 and 6).

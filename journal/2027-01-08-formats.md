# One format number, raised by the fleet file

**The problem.** The protocol went from 3 to 6, and each step stopped the fleet. Control messages were positional, an unknown kind closed a connection that all groups share, and the hello forgot its peer's version.
Worse, a log or saved file with a later build's record was *set aside* as if damaged, so a rollback would have started with no state.

| question | chosen | instead of |
| --- | --- | --- |
| How many numbers | One, for connections and groups. So the first is 6 | A protocol version and a feature level, which an operator must tell apart |
| The operator's word | `format = 7` and a reload. A build refuses a file beyond it, so a member's wish proves that it has the format, and the existing approval does the rest. Two conditions are new: the whole roster, and never down | A command, with its own messages and its own record of who has what. Or rising unasked, which ends rollback just when a bad build shows |
| A file with no `format` | 6, for ever | The build's newest, with which an unchanged file would change |
| An old build beside a newer group | A message that shows the newer format is dropped. That is only loss, which the protocol already survives | Closing the connection, which would stop its other groups |
| A record that passes its checksum and does not decode | The server does not start | Setting the file aside |
| Enums in CBOR | A number and a list | minicbor's `flat`, a byte shorter. Its unit variants skip no later field, so the pieces after a `Feed` would be misread |
| A build's name | Its version, or `VIEWSYNC_BUILD` | The commit, which rebuilds everything at each one. The linker's build id, whose crate is under another licence |
| The roll's second build | A patch with no context, not optimised: about 100 CPU-seconds, against 480 at `opt-level = 1` | A cargo feature, which would leave test code in the product |

## What tags cost

Data frames, direct messages' heads and the cache's decisions kept their encodings. A forwarded batch did not. This is [a model](2027-01-08-formats.rs) of one, with runs of 48 bytes: the range of three runs on a busy machine, after a first that was noisier still.

| runs in the batch | postcard: bytes; encode + decode, ns | minicbor |
| --- | --- | --- |
| 1 | 94; 216 to 236 | 111; 309 to 379 |
| 8 | 451; 353 to 458 | 482; 764 to 1,131 |
| 64 | 3,307; 2,088 to 3,472 | 3,451; 3,591 to 4,769 |

So it is slower, by about 0.13 µs for a lone request. That was not measured end to end. Slicing the runs out of the received buffer, where each is now copied, might win it back, and was not tried.

## The roll

`viewsync-onsale roll` has six durable servers in three groups. It restarts single servers 19 times, and kills all of them three times, since a rolled server learns from the others and would never load the other build's log.

| claims a second, on two cores | runs | failed at a running server | lost or sold twice | slowest claim, the full kills included |
| --- | --- | --- | --- | --- |
| 8,000, both builds at `opt-level = 1` | 3, of about 100,000 claims | 0 | 0 | 0.36 to 0.45 s |
| 500, as in CI, with two rolls and another test at once | 20 | 0 | 0 | 0.86 to 1.67 s |

I then broke the patch on purpose. Writing the new record before the group had the format was caught at the rollback. Sending a new kind of *pong* to old builds was **not**, since any bytes count as an answer.
So the patch now changes the request to learn, and that mistake is caught.

## What went wrong

- `HeldState.saved` was skipped by the stored encoding, and so vanished from standings once they shared it. No unit test noticed, and about one seed in 130 did. The samples of messages were therefore written by another encoder, with the optional fields present.
- Three stories had passed by chance, and failed once frames changed size. Two needed one random draw. The third was a real weakness: with the delay varied by microseconds,
  `a_slow_frame_gets_across_paths_that_are_thinner_or_nearer` passed 4 times in 30 before, and 2 after. Sparing a connection after one failure did not cure it. Letting each connection finish one slow frame did.

## The step from 0.1.0

`tests/upgrade/from-0.1.0` passed with that release's own binaries, for a cache and a sidecar fleet with TLS and tokens. Afterwards `check` finds nothing to change, and the cache's two `known-*.json` lists are the same byte for byte.
Between the start and the `force`, `status` does say that a cache's file differs, because `durable` is now its default. That is true, so it is explained in the changelog and not hidden.

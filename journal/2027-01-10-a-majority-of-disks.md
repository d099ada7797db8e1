# Stable waits for a majority of disks

**The problem.** A member delivered nothing before it had synced it, so every send of a group of 40 waited for the slowest of 40 syncs. One disk that became ten times slower held everyone up,
and was then evicted. A flush waited for the slowest disk twice.

## Three counts

A member now delivers a chunk once it is synced there *or committed*. Stable is still "all have delivered it". What stable used to do besides, which is to free the chunk and give its sender's share back,
is a third count, *released*: all have delivered and synced it. A log's records, and what others may have freed, are then just as before, so a power cut leaves no new kind of state. Loading, recovery, checkpoints and joins did not change.

| option | why not |
| --- | --- |
| Deliver on receipt, and count stable as committed and delivered by all | It would take every member's sync off the path, and not only a slow one's. But an owner's takeover rests on "whatever a majority has delivered is in the cut", and so may any application. The model loses such a send in eleven steps (`delivers-uncommitted`). |
| Free a chunk when it is stable | After a plain power cut, two members of five lack a chunk that nobody has, and no flush has a quorum (`frees-unsynced`). |
| Views of three and four too | The model finds it safe (`--early-from 3`). But a stable send would be on only two disks, and the slowest of three is seldom slow. |
| A wave for each commit, as safe delivery has | It doubles the waves of a light group. A root sends one only if a committed chunk stays unstable for a round. |

So a slow disk costs its member one more round, and an ordinary stall of 2 ms is cut short little or not at all. The gain is in the tail.
The count travels behind a new first byte of a frame, and only when it differs from released, so format 7's bytes are as they were.

## A first promise needs no sync

My first rule was that promises go unsynced, and a coordinator counts only acceptances from the processes that promised. I had a proof on paper, and had built it.
The model broke it in a second: an acceptance that nobody *counts* is still *reported* to the next ballot, which takes it up in place of the value that a lower ballot had decided with the forgetful members' votes. [The patch](patches/count-only-promisers.patch) is kept.

The rule now is that only promises of round 1 go unsynced, and a resumed member acts as if it had promised all of that round. A coordinator that knows of one begins at round 2.
The first story still took two syncs, because the acceptance queued behind the promise's needless record. That is no longer written. A promise also says what its author has synced, since a joiner must keep the chunks from there.

**The new view still waits for every disk**, whose member hands it out only once it is synced. On paper that can go too: open the gate when a majority has synced the view, report chunk 1 as delivered but not held, and have every test of a settled view read released. It is neither modelled nor built.

## A disk with slow requests

With the rule alone, a member whose requests took 10 ms was still evicted under 17 MB/s. Timing its calls showed three things that went one request after another.

| what | carried | now |
| --- | --- | --- |
| A drain, in slices of 128 KiB | 13 MB/s | A slice is at least half of what waits |
| A direct append, with a sync of the directory after each segment | 15 | The mark moves once, if it names a ring. Without one, a tear further on would look like damage |
| New segments, each with a sync that grows its file | 11 | Up to eight are filled side by side, by how much the log used during the last |

In a group of five, the first two still left 4 and 8 views in two runs of 25 s, and all three left none in three. Such a member stays at direct appends of about 1 MiB and 70 ms, since more than the ring's limit gathers during each.

## A bound on a log

Once a checkpoint is due, a log may grow by 24 MiB, four times the state, and what the checkpoint has written. Then its member acknowledges no chunks, and a learner takes in none. The others see a slow disk, so eviction and flow control do the rest.

- To call the disk full would refuse sends for a checkpoint that is only slow, and a member that left could never take the checkpoint that lets it back.
- To hold back appends would also hold back votes, and the checkpoint's own mark.
- A bound on the whole length would stop a member at once after a `FLUSHALL`, or a start with a long log.

Three of the first 2,000 seeds hung, because the simulator asked for a checkpoint only after an append. The library had a like hole, if the state grew so that a failed checkpoint was no longer due.

## Seeds, and what is not shown

Of 9,600 fresh durable seeds from 80,000,000, none gave a wrong answer. The last 3,600 ran on the final rules, with 5, 7 and 11 members, the cache and total order, and all passed.
Besides the three above, 80001148 (`--members 5`) missed the five seconds: a member with round trips of 1.2 s was kept through two flushes. No disk was slow, and it is not cured.

None of this was timed with 40 members. The group of five ran on three crowded cores, where p99.9 to stable beside the slow disk was 49 to 145 ms, with much of that before the disk slowed.

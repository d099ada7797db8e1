# H245: a server on a thin link never rejoined

A model tester found it, in 0.2.0 too. At 2 Mbit/s a state of 5 MB needs 21 s, and the server was still out after 80 s and 18 attempts.

**Cause.** The donor's answers waited for a second behind each frame of the snapshot. The learner took that for silence, and began again.

**Fix.** While a slow frame is moving, that server's last standing lasts, and its learner waits, for up to 40 s. Members already excuse each other so. With only the first of those, each move to a relay still ended the attempt.

**Test.** `core/a-server-on-a-thin-link-never-rejoins` took 22 to 37 s in four runs at 1 to 5 Mbit/s, with one or two attempts.

**Cost.** A donor that falls silent in one group, while it fills a thin link for another, is given up later.

## Behind a deep queue

A model tester's `core/a-server-behind-a-deep-queue-never-rejoins` still showed it. With a queue of a second, one retransmission stops the frame for several, and the learner took that for silence.

| attempt | result |
| --- | --- |
| [Wait 4 s more after any slow frame](../2027-01-09-h245-deep-queue.patch) | Fails `force_keeps_the_state_of_a_holder_whose_own_file_has_retired_it`. There a learner that is ready waits for a donor that has left, and misses the 5 s |
| Wait twice as long as slow frames have moved in this attempt, up to 40 s, but only for a snapshot that is still arriving from a donor that is still in the view | Chosen |

The script then passed in 17 runs of 17. The first attempt still ends once in a durable group: the members' answers lapse, and the server reads its own log in case no primary is left. Promise 5 needs that, so it stays.

**Cost.** A learner on a thin link whose donor falls silent waits that much longer, unless another member tells it of a view without the donor.

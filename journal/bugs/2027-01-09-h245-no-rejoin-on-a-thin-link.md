# H245: a server on a thin link never rejoined

A model tester found it, in 0.2.0 too. At 2 Mbit/s a state of 5 MB needs 21 s, and the server was still out after 80 s and 18 attempts.

**Cause.** The donor's answers waited for a second behind each frame of the snapshot. The learner took that for silence, and began again.

**Fix.** While a slow frame is moving, that server's last standing lasts, and its learner waits, for up to 40 s. Members already excuse each other so. With only the first of those, each move to a relay still ended the attempt.

**Test.** `core/a-server-on-a-thin-link-never-rejoins` took 22 to 37 s in four runs at 1 to 5 Mbit/s, with one or two attempts.

**Cost.** A donor that falls silent in one group, while it fills a thin link for another, is given up later.

**Left open.** A model tester's `core/a-server-behind-a-deep-queue-never-rejoins` still shows it. [One attempt](../2027-01-09-h245-deep-queue.patch) passes that, but fails `force_keeps_the_state_of_a_holder_whose_own_file_has_retired_it`, for a cause that was not traced.

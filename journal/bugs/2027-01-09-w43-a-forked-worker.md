# A forked worker's answer went to its parent's call

**How it showed.** A model tester found it. The parent was told `True` for a sold seat.

**Cause.** A fork copies the client's name and numbers.

**Fix.** A replica refuses calls from another process with `Unavailable`, before it takes a lock.

**Test.** `test_a_forked_worker_cannot_use_its_parents_replica` failed with the old client.

**Cost.** None. The worker never got an answer.

# A member that missed `durable` counts as an empty disk

**Found by** a model tester, in a loop of power cuts. 0.4.0 has it too.

**How it showed.** A slow disk was evicted as its group became durable, and `apply` exited with 0. The power was cut, and another server came back empty. The group needed `force`, and halted, although a durable group is promised to resume beside one empty disk. Nothing was lost. A paused member does the same. So did a `split`, whose new group evicted a disk with syncs of 60 ms at its start, and was given half the seats.

**Cause.** `Client::complete` waits for the disks of the view's members, and not of the roster. A server that was out has a note and no log, which proves no more than an empty disk.

**What to try.** Have `apply`, `create` and `init` exit with 3 until every server on the roster has a log, or state the limit.

**Test.** `tests/bugs/restarts/a-member-that-missed-durable-counts-as-an-empty-disk`.

# P110: a log's files stayed large after its state had shrunk

**Found by** a model tester, before 0.2.0.

**How it showed.** After 140 MB of keys were deleted, the files took 86 MiB, where the manual allows 65. After more writes they took 72.

**Cause.** Only a long log brought a checkpoint about. And the room that a log keeps ahead went by the longest that it had ever been.

**Fix.** A checkpoint is also due once the size that the application gives has halved, and fallen by 16 MiB. That alone left 87 MiB. So such a checkpoint also cuts the room ahead to what its own size calls for.

**Test.** `tests/bugs/disks/files-stay-large-after-the-state-has-shrunk`.

**Cost, and what is left.** One more checkpoint for each halving. An application that gives no size still waits for its next checkpoint. Nothing slows senders while a checkpoint is late, so the log then grows until the disk is full and sends are refused.

# A write that got `INDOUBT` could land after a read that was pipelined behind it

**How it showed.** An independent tester of the clients suspected it by reading, and a unit test confirmed it. A read of the key found nothing, and the owner then carried out the write that had come before it.

**Cause.** [W16's fence](2027-01-05-w16-doubtful-write-overtakes.md) belongs to the queue that the write took. A read followed a write into that queue only while the write was unanswered.
One that was beyond the connection's window of 128 to 1,024 keys started after the `INDOUBT`, and took the queue of reads. A `DEL` of several keys gets there sooner, since it is answered at its first error, while its other keys may be under way.

Later *writes* were never at risk. They take the same queue wherever they stand in the pipeline, and there they wait for a batch that is under way or in doubt, or fence off one that was given up on.

**Fix.** A connection remembers every key of a command that got `INDOUBT`, in 2,048 bits, and its reads of those keys go with the writes (`Doubts` in `pipeline.rs`).

**Test.** `a_write_that_was_given_up_on_never_lands_after_a_read_that_starts_behind_its_answer` fails without the fix. It joins a pipeline to two queues in one process.
An independent tester tried 5 one-way cuts and 240 writes with real processes, and saw nothing wrong. Only 16 of the writes got `INDOUBT`, so that is weak evidence.

**Cost.** For the rest of that connection's life, its reads of those keys, and of any that share a bit with them, can wait behind writes. Each connection takes 256 bytes more, and each write one small allocation. No format changes.

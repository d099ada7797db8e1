# A pop is not put back by a new owner

Found by a model tester of the fixes. It was the cost of [never undoing a delete](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md). 0.4.0 puts nothing back.

**How it shows.** Workers half-close at random while owners restart or their queue moves, and jobs are lost.

**Cause.** Only the old owner knew whether it had answered a delete that made no edit.

**Fix.** The loans are part of the replicated state. A command that ends one is a decision even if it makes no edit, and any other miss is still a read. Loans go into snapshots, and move with their piece in its `Open`. They travel in fields that 0.4.0 skips, so no format rises.

An owner of 0.4.0 ends no loan, and leaves no trace of that. So each owner that has loans *signs* them: its first decision has its term and its whole table. The next owner keeps them only if no other term came between. A loss begins a new epoch, so it needs no rule of its own.

Two more ways turned up on the way:

- A member could answer a `DEL` that found nothing by a mark, with no word to the owner, and the pop then undid it. It now leaves a key that has a loan to the owner. One of 0.4.0 [is given no marks](2027-01-10-an-old-member-hides-a-delete.md).
- A router that was paused across a move was told `INDOUBT`, and so never learnt what the pop took. The owner now repeats the replies, marked as void. The client still gets `INDOUBT`, but the element goes back. That is safe because the loan does not survive a loss.

| Option | Why not |
| --- | --- |
| New kinds of edit, in format 9 | The least code, but no fleet has the cure until it can no longer roll back |
| Keep loans only in views whose members have all consented | It puts nothing back during a roll |
| Send only what has changed, even at first | An owner that was filled by 0.4.0 lacks loans that the others have. It would not end them, and its successor would use them |
| An entry for each pop | A busy queue would push its own loans out within a pause |

**Measured.** Sixteen workers half-closed within 4 ms of each `BLPOP`, for 35 s, in one run of each. No job came twice.

| Fault | Before: lost, of | After |
| --- | --- | --- |
| 47 or 48 graceful restarts of the owner | 205 of 5,300 | 0 of 5,292 |
| The same at committed | 208 of 5,646 | 0 of 5,414 |
| 29 or 30 kills | 278 of 4,920 | 0 of 5,308 |
| 22 moves there and back | 242 of 4,814 | 0 of 3,838 |

**Cost.** A group that has had a blocking pop makes one more decision in each term. It has the table, which is usually a few hundred bytes, and at most 4 MiB. Each member keeps that, and the owner two. A list adds about 50 bytes to its first pop of a term, and a sorted set to every pop. None of this was timed.

**A mistake.** The first version signed again at once if that was refused, as it is during a change of view, and so spun until the next view. The simulator's `--workers` seeds caught it in CI, since I had run only `--cache` and `--moves`. It now waits 10 ms.

**What is left.** The element is lost, and that is logged, if an owner since has run 0.4.0, or was replaced before its first decision.

**Tests.** The script of this name in six cases, the replica's `tests/loans.rs`, and the planted mistakes `loans-*`.

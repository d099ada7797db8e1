# A pop for a client that has gone is not always put back

**Found by** a model tester of [the cure for hang-ups](2027-01-10-a-long-pipeline-hides-a-hang-up.md).

**How it shows.** The owner pauses while a pop is on its way, and the worker hangs up. The router puts back by an ordinary write, which knows only the reply.

| case | cause | 0.4.0 | cure to try |
| --- | --- | --- | --- |
| The group is full | A producer takes the room, so the push gets `OOM`. | Loses it too | Let this push exceed the limit. |
| `large` | 14 MB is more than one request may write. | Loses them too | Push in parts, innermost first. |
| `noack` | `XREADGROUP NOACK` has no inverse. | Loses them too | Read without `NOACK`, and acknowledge at the hand-over. |
| `deadline` | The pop deleted the key, and the push makes one with no deadline. | Loses the job, and leaves no key | Have the owner return the deadline with the pop, and push and set it in one transaction. |

So the last was new, and took the place of a lost job. Several pops also came back in reverse. A fifth case, a stop of the worker's server, [was cured earlier](2027-01-10-a-graceful-stop-loses-the-jobs-of-waiting-workers.md).

**Cause.** The owner could not tell that a push was undoing a pop, and the router knew only the reply.

**Fix.** A pop's reply begins with a *receipt*, which the router takes off: the group's version, and the key's deadline. The router sends plain commands as before, in parts, with the receipt beside them. An owner that sees it (`putting_back.rs`):

- lets the write use the sixteenth beyond the limit, [if every member consents](2027-01-10-a-full-stream-loses-sales-in-a-fleet-that-is-rolling.md);
- gives a key that it creates the old deadline, or drops it if that has passed;
- marks each element with its pop's version, in the score that lists did not use, and puts it behind those of earlier pops;
- for `NOACK`, whose inverse is an `XCLAIM` with no deliveries, moves the group back over such entries at its end.

A part that surely did nothing is sent again for a minute.

| Option | Why not |
| --- | --- |
| A new command | Owners of 0.4.0 would need a second path, and any client could use it to pass the limit |
| Read without `NOACK`, and acknowledge at the hand-over | It adds a write to every read, and leaves the entries pending, where such consumers never look |
| Always move the group back | Entries that another consumer has had since would be delivered twice |
| Have the router put back in reverse order | It knows only its own clients |
| A table of returned elements at the owner | It needs a bound, and hashes each element again at every push |

**Cost.** About 20 bytes more in each pop's stored reply. `XREADGROUP BLOCK NOACK` now pays for the look at its socket, as pops do.

The marks and the plain commands were [later replaced](2027-01-10-a-pop-that-is-put-back-undoes-a-delete.md).

**What was left.** An owner of 0.4.0 ignores receipts, so there the deadline and the order are lost, and `NOACK` entries stay pending. A job is lost if its server dies, or if the group refuses it for a minute, as a full one does if the job is over a sixteenth of its limit. The marks are not in snapshots, and are not comparable across a move, so the order can then differ.

**Tests.** The script of this name in its four cases, `pops-that-are-put-back-reverse-their-queue`, the engine's `tests/engine/putting_back.rs`, and the router's `a_job_goes_back_with_its_receipt_and_is_offered_to_a_full_group_for_a_minute`.

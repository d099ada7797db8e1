# A pop for a client that has gone is not always put back (open)

**Found by** a model tester of [the cure for hang-ups](2027-01-10-a-long-pipeline-hides-a-hang-up.md).

**How it shows.** The owner pauses while a pop is on its way, and the worker hangs up. The router puts back by an ordinary write, which knows only the reply.

| case | cause | 0.4.0 | cure to try |
| --- | --- | --- | --- |
| The group is full | A producer takes the room, so the push gets `OOM`. | Loses it too | Let this push exceed the limit. |
| `large` | 14 MB is more than one request may write. | Loses them too | Push in parts, innermost first. |
| `noack` | `XREADGROUP NOACK` has no inverse. | Loses them too | Read without `NOACK`, and acknowledge at the hand-over. |
| `deadline` | The pop deleted the key, and the push makes one with no deadline. | Loses the job, and leaves no key | Have the owner return the deadline with the pop, and push and set it in one transaction. |

So the last is new, and takes the place of a lost job. The first and the last need a new kind of request, which owners of 0.4.0 lack.
None of the cures has been tried. A fifth case, a stop of the worker's server, [is cured](2027-01-10-a-graceful-stop-loses-the-jobs-of-waiting-workers.md).

**Test.** The script of this name, which is expected to fail.

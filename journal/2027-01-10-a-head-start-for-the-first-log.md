# Writes failed while a large group was made durable

**Found by** reading, as [P278](bugs/2027-01-09-p277-to-s281-five-limits-of-the-cache.md). With 30 MB on disks that write 2 MB a second, a write waited 10 s and got `INDOUBT`.

**Cause.** A durable view confirms nothing until the log has a checkpoint, and members began that only in the view.

**Fix.** A member begins its log as soon as its file asks for `durable`, and asks the group for that only once the whole state is written (`logging/head_start.rs`). The log follows the member meanwhile, through view changes too, but nothing waits for it.
So it may lack votes, and no restart may find it. The checkpoint's last write, which gives the file its name, is therefore held until the record of the durable view is synced. Before that the disk has a log with no checkpoint, which every release already deletes. After it, the disk has what a member of a durable view always had. Recovery has no new state to judge, and there is no new message, record or format.

| option | why not |
| --- | --- |
| A view that says "logging" before one that says "durable" | It needs a format, and a rule for recovery about logs that nobody waited for |
| Confirm from memory in the first durable view | The view would promise what it cannot keep |
| Hold requests for longer | Any limit can be passed |

**When it is given up.** No sender is slowed for this log. If half a window waits for the disk, or the disk or the snapshot fails, the member deletes the log and asks anyway, and the group waits or evicts it as before. A log that reaches its bound while another member is still writing is begun again.

**Two things that I had missed.** A member that has resumed from a saved file must not wait: a story showed that a lone server then deleted its file first, and it has no sends to hold up. And the library's check for room counted the log's own files against it, so it now leaves out what a log has taken.

**Tests.** The slowest write in `progress/writes-fail-while-a-large-group-is-made-durable` takes 0.1 s, and the script now also demands the three checkpoints. Three stories in `durable.rs` have `written_ahead` or `written_their_states` in their names. Of 2,500 seeds with `--durable`, 149 began such a log, and five gave one up.

**Cost.** The setting takes effect later, by as long as the slowest member needs for its state, and so does anything else in the same edit. `status` says meanwhile that the slower members' files differ. Until then a crash of all loses the group, as it did before the first checkpoint. A member of 0.4.0 still makes writes wait.

# A disk that hung for ten seconds cost a group its only state

**How it showed.** Of three real servers with 17 MB of state, one was paused and evicted. It had the whole snapshot on its disk, and had been reset, when that disk stopped answering reads and the other two were killed and restarted.
After a hang of 5 s it founded the next epoch with everything. After one of 13 s the group began anew with nothing, and said that data may have been lost. All 255 stable sends that the survivor had applied were gone.

**Cause.** [W3's fix](2027-01-05-w3-survivor-wipes-its-state.md#every-learner-holds-its-snapshot) gives up a snapshot on a hung disk only while there is a primary to learn from. But beneath the protocol, the library's queue
failed by itself once a read had taken ten seconds, and dropped every record. That limit was made for a learner's backlog, where it only restarts a join. The simulator's disk has no such limit, so its story passed.
The limit went by the clock, so a pause of the whole process during a read could do the same. That was not played.

**Fix.** The queue for snapshots has no limit on a read (`data_dir/write_behind.rs`). The learner decides when to give it up.

**Test.** `a_snapshot_outlasts_a_read_however_long` fails without the fix. With the fix, the run with real servers loses nothing that the survivor had.

**Cost.** With no primary, recovery waits for as long as that disk hangs, as it does for an application that hangs while it loads. `status` shows the server as `learning`. To restart it gives the state up.

# A member that missed `durable` counts as an empty disk

**Found by** a model tester, in a loop of power cuts. 0.4.0 has it too.

**How it showed.** A slow disk was evicted as its group became durable, and `apply` exited with 0. The power was cut, and another server came back empty. The group needed `force`, and halted, although a durable group is promised to resume beside one empty disk. Nothing was lost. A paused member does the same. So did a `split`, whose new group evicted a disk with syncs of 60 ms at its start, and was given half the seats.

**Cause.** `Client::complete` waits for the disks of the view's members, and not of the roster. A server that was out has a note and no log, which proves no more than an empty disk.

**Fix.** An `apply` or `reload` that makes a group durable succeeds only once its whole roster is in the view, and says who is missing. The promise now says that a server with no log yet counts as an empty disk.

| Other option | Why not |
| --- | --- |
| Wait for the whole roster after every command | No durable group could be changed cleanly beside a dead server. |
| Count a note from before the change as a sound disk | An old image looks the same, so an old disk beside an empty one would become a silent loss. It is not modelled. |

**Left.** A repeat of the command cannot know that the silent server never had a log, and exits with 0. `create` and `split` do not wait for a member that is evicted at the start.

**Test.** `tests/bugs/restarts/a-member-that-missed-durable-counts-as-an-empty-disk`. It used to end at any failure of `apply`, and now goes on to the crash.

# `status` offered `RESUME` beside the only copy

A lead of [a model tester](2027-01-10-testing-pops-and-mixed-fleets.md), which a script then showed.

**How it showed.** An owner of 0.4.0 [halts its followers](2027-01-10-a-full-stream-loses-sales-in-a-fleet-that-is-rolling.md), sells 100 seats, and is upgraded first. It rightly stays out. But `status` and `recover` print the followers' steps, a refill and `RESUME`. After those the owner joins, and gives up the only copy of its sales.

**Cause.** A group's advice came only from the members of its view, who cannot know of those files. The owner's own warning was also cleared at each try, and for good once it had loaded its files.

**Fix.** The warning lasts until the server is in a view. While a server outside the view gives it, the members' steps are replaced by those that force the group from that server's files.

| Other option | Why not |
| --- | --- |
| Refuse `RESUME` | The halted members may run 0.4.0. And if the owner's files are gone, a refill is the only way. |
| The owner never takes a state with an old skip | A group that was resumed long ago could not be upgraded. |

**A mistake in the first cure.** A model tester brought the owner back with an empty disk. It gave the same warning, and the printed steps then deleted the only real copies. Now only a server that has a state counts, and the steps move files away in place of deleting them. That is `CASE=erased`.

**Left.** Any member with files gives the warning, so the steps ask whether it was the owner. A `RESUME` that is sent anyway is obeyed.

**Test.** `status-offers-resume-beside-the-only-copy`, durable and not, with old and with upgraded followers.

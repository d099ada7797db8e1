# One bad server no longer holds up a join or a new epoch

Four smaller faults were mended in the rewrite of seeking and forming anew (fed3b62).

**A hung application blocked forming anew.** A server confirmed a founder only when its application had heard that its stay was over. With a client that had stopped reading, the group waited for ever, and `status` named nobody.
No promise needs that wait: the server has given up its view either way, and a view is handed out only after a barrier. It now waits half a second, for the sake of a natural order of events, and then confirms.
If the hung application holds the best state, the group does have to wait for its snapshot. Starting from a worse state would lose data, so `status` names the server instead.

**A joiner chose the same donor again.** It chose at random from the younger half of the view, which in a group of three is one member. If that member's snapshot always failed, the server stayed out for ever. Each donor now gets a turn before any gets a second.

**Frames from a server with no part in the group** were a review's suspicion, and it was right: one frame could end a member's stay, and another could fetch the group's messages. They are now ignored. Two tests in `node_tests.rs` forge them.

**A note that could not be written was forgotten.** After a full disk and a restart, the group called itself new. The write is now retried until it succeeds, and `status` and a metric show the trouble.
A note that cannot be read still counts as proof that the group has run.

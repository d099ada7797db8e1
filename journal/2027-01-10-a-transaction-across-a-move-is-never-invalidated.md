# A transaction across a move was never invalidated (W623)

**Found by** a model tester's record of near caches under random moves.

**How it showed.** Keys moved between a tracking client's queued `GET` and its `EXEC`. 20 of 20 near caches then kept a sold seat as free.

**Cause.** The keys to track were filed under their group when the read was queued. `EXEC` went to the new group, and found none filed there.

**Fix.** The connection keeps only the keys, and gives them to whichever group the request is sent to. If that group's changes are not yet
followed, the reply is invalidated at once, as it already was for a request that is turned back.

**Cost.** A command for several groups looks up each tracked key once more for each group.

**Test.** The script of this name in `tests/bugs`.

# W49: a second `JOIN` forgot a move

**Found by** a model tester, on 0.2.0.

**How it showed.** Two sidecars' clients restarted after a loss of power during a move, and the old roster became a second primary.

**Cause.** The library kept the notes from its start beside those taken since. The second could not hold a move's newcomers, and overrode the first.

**Fix.** There is one map, `State::notes`. It and the node take a later note by one rule, `SavedNote::replace`. `join` reads it under the lock with which it joins. The node still has its working copy, which is made from that map.

**Test.** `tests/bugs/recovery/a-second-join-forgets-a-move`.

**Cost.** None is known.

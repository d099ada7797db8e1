# One fast clock postponed holds at every restart

**Found by** a model tester, in the cure for W36. With one clock of three an hour fast, each restart of another server added an hour to every deadline. With 700 ms, each stalled a large group for 8 to 10 s.

**Cause.** Any rise of the *latest* time counted as a step. Between two clocks that is the faster one, although keys expire by the *earliest*, which had not moved.

**Fix.** Each member keeps the earliest time by which a deadline may have been set. A step is how far the earliest time has passed that. Stamps hold that time too, so a lone restart on the fast clock still shortens nothing.
The same tester saw a stamp stay marked as alone after other clocks had returned, which made keys late at the next restart. The owner now replaces it within 10 s.

**Considered and dropped.** Counting any rise of the earliest time has the same fault with one slow clock.

**Tests:** `one_of_two_clocks_that_is_wrong_now_and_then_postpones_nothing_until_the_other_follows`, and the scripts `one-fast-clock-postpones-holds-at-every-restart` and `a-stamp-stays-alone-after-other-clocks-return`.

**Cost.** None.

**A regression, found by a model tester.** A lone server made holds by a slow clock, heard one right clock, and was restarted with its own corrected. All 100 holds were sold again. The difference was kept only in memory, and stamps were no longer marked as alone. They now stay so until the other clocks bear out the time of the deadlines. If the other clock was the wrong one, a restart meanwhile makes keys late by the difference. Test: the script `a-corrected-clock-ends-holds-beside-one-right-clock`.

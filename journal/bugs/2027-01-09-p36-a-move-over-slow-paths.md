# P36: a move failed requests if round trips took 250 ms or more

The promise check found it. The requests failed at servers that the move took out of the group.

**Cause.** Such a server has no owner until it has asked the others, and held requests only for the 3 s that are meant for a group which is not running. Over slow paths a move's view changes take longer.

**Fix.** For 10 s after a server last knew an owner, it holds requests as long as it would for a silent owner. Word of a minority or a cut ends that at once, as before.

**Tests.** `a_server_that_a_move_takes_out_holds_requests_while_it_finds_the_owner`, and both scripts.

**Cost.** If a running group comes to have neither a view nor a minority, its first requests fail after 10 s and not 3.

**Open again.** The script failed in CI at fef340e7. With 60 copies at once it showed in 10 of 30 runs at 0dbc9934, and 15 of 30 at fef340e7. So the cure was never whole. The cause is not traced.

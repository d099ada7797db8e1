# H613: `recover` had no plan when a whole roster was gone

Found by a model tester of the operator's tools, on 73ef9f96.

**How it showed.** All three servers of a group were lost, with four to spare. `recover --gone` forced nothing, and `status` offered nothing.

**Cause.** An order needs a server that has joined the group, and the controller moves only groups that run.

**Fix.** `recover` gives such a group a roster of servers that answer, by an ordinary edit, and then forces it. It does so for a roster of the operator's own too, since the roll call cannot end without that group. `status` prints the command. Planning both steps under one question was rejected: the plan does not exist until the new servers have joined.

**Cost.** It asks twice in that case.

**Tests.** `recover-has-no-plan-when-a-whole-roster-is-gone`, and the three cases of `a-group-with-no-server-left-is-given-others`, which go on until every seat is served.

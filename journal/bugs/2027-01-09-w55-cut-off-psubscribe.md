# W55: a server that was cut off confirmed `PSUBSCRIBE`

**Found by** a model tester, at 106a1f9c. Patterns and keyspace channels were confirmed there, and heard nothing.

**Cause.** Confirming and disconnecting each had their own test of which groups a topic needs, and the first knew only plain channels.

**Fix.** Both use one function, `needs`.

**Tests:** `listeners_are_told_when_their_server_cannot_follow_a_group` now tries each kind.

**Cost.** Patterns and keyspace channels are refused while any group is out of reach, which includes a group that is in the file and has yet to be started.

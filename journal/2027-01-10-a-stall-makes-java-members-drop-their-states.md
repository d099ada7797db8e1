# A stall made Java members drop their states

Found by a model tester of the clients, on 73ef9f96. Lost data.

**How it showed.** `receive` waited 40 s at all three programs, which reached their sidecars from another network namespace. Members left unsaved in 8 runs of 8, and in 2 the group, which was not durable, lost every sale. Nothing crashed.

**Cause.** A sidecar closes a connection whose sends have waited 30 s behind a full socket, since it cannot see whether the client is there. The library ended the whole session when any of its connections failed, and a member whose joined connection closes saves nothing.

**Fix.** Only the joined connection is the membership. A broken pipeline answers its sends as in doubt, and is replaced. If it cannot be, the session ends as before. To leave gracefully instead was no cure, since a stalled program cannot give a snapshot.

**Test.** `a-stall-makes-java-members-drop-their-states`.

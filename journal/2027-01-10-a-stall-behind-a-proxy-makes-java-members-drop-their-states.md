# A stall behind a proxy ended Java, Python and Go members

Found in Java by a model tester of the fixes, and then in Python and Go by reading. It joins [a stall](2027-01-10-a-stall-makes-java-members-drop-their-states.md) and [an idle timeout](2027-01-10-an-idle-timeout-makes-a-graceful-stop-lose-javas-state.md). Lost data.

**How it showed.** A proxy closes connections that are idle for 5 s, and `receive` waits 12 s at all three members. They left unsaved, and a group that was not durable lost every sale.

**Cause.** No byte moves in a stall, and any broken connection ends a membership.

**Fix.** A client asks with `CLIENT HEARTBEAT ON`, and the sidecar then pushes a word after each second of silence, whatever that connection is waiting for. Java asks on all that are in use. Python and Go ask on the joined one, since only that one's end ends their member.

| Option | Why not |
| --- | --- |
| More pings from the library | A connection that is full of waiting sends can carry none. It would also take a thread in each language |
| Replace a broken connection, and keep the member | That was tried, and [reordered sends](2027-01-10-a-broken-pipeline-reorders-a-java-members-sends.md) |
| Rejoin with the state that the program holds | Not built. The sidecar would have to keep a member whose program may be dead, and recovery could then choose a founder that never answers |

**Left.** A proxy that *resets* every member's connection at once is a crash of all, as the manual says of a closed connection. A sidecar of 0.4.0 sends no heartbeats, and an idle timeout of under a second still bites.

**Tests.** `a-stall-behind-a-proxy-makes-java-members-drop-their-states`, now also with a full connection, and `a-stall-behind-a-proxy-makes-python-and-go-drop-their-states`.

# A stall behind a proxy ends Java members

Found by a model tester of the fixes. It joins [a stall](2027-01-10-a-stall-makes-java-members-drop-their-states.md) and [an idle timeout](2027-01-10-an-idle-timeout-makes-a-graceful-stop-lose-javas-state.md). Open.

**How it shows.** A proxy closes connections that are idle for 5 s, and `receive` waits 12 s at all three members. They leave unsaved.

**Cause.** No byte moves in a stall, and any broken connection ends a membership. The next `JOIN` brings no state, although the program still has one.

**To try.** The kind is cured only if a client can rejoin with the state that it holds, which the sidecar's protocol lacks. More pings would cure only this way to it.

**Test.** `a-stall-behind-a-proxy-makes-java-members-drop-their-states`, which is expected to fail.

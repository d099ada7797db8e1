# Unread heartbeats closed Java's connection for snapshots

**Found by** a model, from a tester's lead about [heartbeats](2027-01-10-a-stall-behind-a-proxy-makes-java-members-drop-their-states.md). Lost data, and never released.

**How it showed.** Three Java members idled, the clients' token was changed, and a graceful stop lost all 300 sales.

**Cause.** Java opens a connection for snapshots at the start, since the token may change. It asked for heartbeats there too, but reads it only during a snapshot. They fill the socket, and the sidecar closes one that takes nothing for 30 s. Python and Go ask only on the connection that they keep reading.

**Fix.** That connection has heartbeats only while it gives a snapshot.

**Left.** As in 0.4.0, a proxy may close it while it is idle, and then a changed token keeps the next one out.

**Test.** `unread-heartbeats-close-javas-connection-for-snapshots`. A proxy stands for the full socket, and `CASE=socket` waits for a real one.

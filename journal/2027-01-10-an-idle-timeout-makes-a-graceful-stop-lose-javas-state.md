# An idle timeout made a graceful stop lose Java's state

Found by a model tester of the fixes. 73ef9f96 has the same line. Lost data.

**How it showed.** Java programs reached their sidecars through a proxy that closes idle connections. At a graceful stop nothing was saved, and a group that was not durable had 0 of 300 sales. With 0.4.0's library that group was never even whole.

**Cause.** The spare connection for snapshots was looked at after each use and not before, and a last snapshot is asked for once. An idle pipeline that was closed ended its member.

**Fix.** The spare is tried with `PING` as it is taken, and an idle pipeline sends one each second.

**Test.** `an-idle-timeout-makes-a-graceful-stop-lose-javas-state`.

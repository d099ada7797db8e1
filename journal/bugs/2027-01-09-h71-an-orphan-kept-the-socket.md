# A forked worker kept a restarted replica out

**How it showed.** A model tester found it. The application crashed, its pool's worker lived on, and each `JOIN` got `BUSY`.

**Cause.** The worker had inherited the joined socket.

**Fix.** A forked process closes its copies of the client's sockets.

**Test.** `tests/bugs/clients/python-forked-worker-keeps-a-restarted-replica-out`.

**Cost.** None.

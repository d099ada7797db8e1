# Replies to a waiting `CALL` have no memory limit

Found by a model tester of the clients, on 73ef9f96. Open.

**How it shows.** Replies that are held for waiting `CALL`s grew a sidecar by 790 MiB, against about 420 for all its stated limits.

**Cause.** A call's request is counted while it waits, and the replies that it has gathered are not.

**Test.** `replies-to-a-waiting-call-have-no-memory-limit`, which is expected to fail.

# H133: a transaction of a million commands evicted the owner

**Found by** a model tester, with `PING`s that fitted in 16 MiB.

**Cause.** A transaction is encoded and decoded outside its 80 ms, and only its bytes were limited.

**Fix.** It can have 150,000 commands, and is encoded with fewer copies. At that limit the owner was silent for 0.12 s, which includes the 80 ms.

**Test.** `cache/a-transaction-of-many-commands-evicts-the-owner` failed before.

**Cost.** A larger transaction gets `ERR`. One of 150,000 `SET`s already ran out of time in a debug build.

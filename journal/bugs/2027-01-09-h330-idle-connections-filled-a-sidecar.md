# H330. Replicas' idle connections filled a sidecar for good

**How it showed.** A model tester sent one burst of 300 calls to each of eight groups. 35 s later no call to a ninth could connect.

**Cause.** Each replica kept up to 256 idle connections for ever, of the sidecar's 2,048 places. go-redis closes a stale one only when it is next taken.

**Fix.** Each time that a replica polls, it closes those that have been idle for a second, but for four. Go has a small pool of its own for that.

**Test.** `clients/idle-connections-of-replicas-fill-a-sidecar-for-good`, which showed it before. Python has `clients/python-idle-connections-keep-a-sidecars-places`.

**Cost.** A later burst connects again. After a change of token, a replica that was idle has only those four until it is restarted.

**The first fix** kept a Go client that had failed to log in, ahead of the good ones: `clients/go-replica-never-answers-again-after-a-token-change-and-a-burst`, by a model tester.

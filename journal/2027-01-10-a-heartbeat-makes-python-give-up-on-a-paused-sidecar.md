# A heartbeat makes Python give up on a paused sidecar

**Found by** a model tester, on fe8d3bce.

**How it showed.** Three sidecars were frozen for 9 s during a command of 3 s. Every replica hung up with `TimeoutError`, and the group lost its 50 sales. 0.4.0's client keeps them.

**Cause.** `sidecar.call` waits without limit in `can_read`, and then reads with the socket's timeout of 5 s. Since cc3b625e a heartbeat that came during `apply` ends the first wait.

**Fix.** `call` reads one push or reply at a time. The joined connection also has no timeout now, since a pause in the middle of a long reply ended it in the same way. Keepalive probes still find a dead machine.

**Elsewhere.** Java sets no timeout on reads, and skips heartbeats in a loop. Go sets none either, and `CASE=go` passed as it was. But a Go URL with `?protocol=2` got no heartbeats, so Go now always asks for 3.

**Test.** `a-heartbeat-makes-python-give-up-on-a-paused-sidecar`, and `CASE=resp2` of `a-stall-behind-a-proxy-makes-python-and-go-drop-their-states`.

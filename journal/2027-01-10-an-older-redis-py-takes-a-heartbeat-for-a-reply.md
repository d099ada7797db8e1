# An older redis-py takes a heartbeat for a reply

**Found by** a model tester, on fe8d3bce.

**How it showed.** With no fault, one command of 1.5 s destroyed the 50 sales of three Python replicas on redis-py 6.1 with hiredis. So did 6.0 with hiredis. 6.0 without it passes, as do 6.2, 6.4 and 8.2 with it. So does 0.4.0's client.

**Cause.** Since cc3b625e the joined connection gets pushes. That parser returns one as the reply to `NEXT`, `_take_part` raises `TypeError`, and the member hangs up. `pyproject.toml` allows `redis>=6`.

**Fix.** `sidecar.call` asks for pushes and skips `[b"heartbeat"]` itself. Requiring 6.2 would have left [the other bug of heartbeats](2027-01-10-a-heartbeat-makes-python-give-up-on-a-paused-sidecar.md). A mock server sent 5,000 heartbeats in a row, one in pieces, and one before an error. redis-py 6.0, 6.1, 6.2, 6.4, 7.0, 7.1 and 8.2 read all rightly, with and without hiredis.

**Test.** `an-older-redis-py-takes-a-heartbeat-for-a-reply`.

# H19: two large reads at once were never answered, and hung other buyers

**Found by** a model tester, with two `HGETALL`s of 300,000 fields. One was never answered, nor were the `SET`s behind it.

**Cause.** In the rest after a long request, another gets 0.3 ms and is then put off. `HGETALL` pays its steps beforehand and cannot be timed, so it ran in full before it was put off.
That counted as a long batch, and began the rest that put it off again. It also used up the batch's time.

**Fix.**

- Only a batch that had its turn begins a rest.
- In a rest a request also has few steps, so one that pays beforehand is put off before it does the work.
- Found by reading: a router whose round trip is longer than a rest could miss every turn to a nearer one. A missed turn is now kept for it for 2 s.

**Tests,** in `long_requests.rs`: `a_request_that_is_slow_to_put_off_gets_its_turn` and `a_session_that_only_ever_asks_in_a_rest_gets_its_turn`.

**Cost.** A missed turn that is taken up can cut one rest short.

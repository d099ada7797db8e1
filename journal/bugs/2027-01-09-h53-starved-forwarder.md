# H53: a starved forwarder never answered a write

**Found by** a model tester, in the cure for W48. A server that ran for 5 ms in every 400 gave no answer to a write that had happened.

**Cause.** Each confirmation had waited out a pause, so it asked again, without limit.

**Fix.** After four such confirmations the write gets `INDOUBT`. It has happened, so it needs no fence.

**Considered and dropped.** Trusting confirmations of up to 1 s would say `OK`, but nothing makes a loss and a `RESUME` take that long. The lane's 10 s is no bound, since each answered read renews it.

**Tests:** `a_server_that_is_paused_in_every_round_trip_still_answers`, and the script `a-starved-forwarder-never-answers-a-write`.

**Cost.** A server that pauses for over 300 ms in every round trip answers writes with `INDOUBT`, where 0.2.0 said `OK`.

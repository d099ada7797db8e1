# A throttled server leaves every write in doubt (P611)

Found by a model tester of 0.4.0.

**How it shows.** A server that only forwards runs for 5 ms in every 400, and is 20 ms from its group. Every write got `INDOUBT` after 1.6 s, although the manual allows that only after 10 s.

**Cause.** A confirmation that has waited out a pause of 0.3 s is asked for again, since the group may have lost the write meanwhile. The router gave up after four.

**Fix.** It goes on until the batch is 10 s old, as any request may be. So a throttle that lets up within that time costs no answer.

**What it does not do.** Under a throttle that never lets up, each write still ends in `INDOUBT`, and now after 10 s. The script passes because that is within the promise, which now says so. Every confirmation at such a server is 0.38 s old, and nothing tells it from one that a loss has overtaken. To believe the fourth would answer them all, but would raise the age at which a lost sale can be confirmed, so I did not.

**Tests.** The script of this name, and the router's `a_server_that_keeps_being_paused_keeps_asking_for_ten_seconds`. That replaces `a_server_that_is_paused_in_every_round_trip_still_answers`, which expected `INDOUBT` within 4 s.

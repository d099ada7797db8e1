# W76: a late `RESUME` with a token opened a half restored group

**Found by** a model tester. `RESUME group TOKEN EPOCH e` came on a connection from before a restore's `HALT`, and about 950 of 1,000 seats were sold again.

**Cause.** The owner checks an order's age only if its batch describes the connection, and the router did that only for the user `operator`.

**Fix.** Every order's batch describes its connection. An order is alone in its run, so no other command gains the operator's rights.

**Tests:** `an_order_tells_its_connections_age_whoever_is_logged_in`, and `operator/a-late-resume-with-a-token-opens-a-half-restored-group`.

**Cost.** A connection from before a `HALT` must reconnect to give an order.

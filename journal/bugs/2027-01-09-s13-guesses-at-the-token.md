# S13: `RESUME` allowed endless guesses at the operator's token

**Found by** a model tester, on 0.2.0.

**How it showed.** An ordinary client tried 100,000 tokens in 0.7 s on one connection.

**Cause.** `AUTH` counted wrong tokens, but `RESUME` and `HALT` compared theirs by another path.

**Fix.** Every token that a connection offers goes through one function, which counts. The fifth wrong one closes the connection. An order with no token is no guess.

**Test.** `a_wrong_token_in_an_order_counts_as_one_in_auth_does`, and the script in `tests/bugs/stress`, which showed the bug before the fix.

**Cost.** None. As with `AUTH`, a client can connect again, so a token must still be too long to guess.

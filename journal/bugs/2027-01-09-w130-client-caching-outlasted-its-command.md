# W130: `CLIENT CACHING NO` outlasted the next command

**Found by** a model tester. After a refused command, a `PING` or a discarded `MULTI`, the next `GET` was not tracked, so a near cache kept a sold seat.

**Cause.** Only a data command that started, or an `EXEC`, cleared the flag.

**Fix.** It is cleared in one place, at the end of any command but `CLIENT`, unless a transaction is open.

**Test.** `cache/client-caching-no-outlasts-the-next-command`.

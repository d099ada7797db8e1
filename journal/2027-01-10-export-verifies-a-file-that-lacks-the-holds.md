# W634: a copy was verified that lacked every hold

Found by a model tester of the clients, on 73ef9f96.

**How it showed.** With the operator's clock ten minutes fast, `export` said "copied and verified 100 keys", and the file had none. An import from a Redis with a slow clock did the same.

**Cause.** The check forgave a missing key if its deadline had passed by the command's own clock, which is neither store's.

**Fix.** The command reads no time of day. If one store had a key and the other lacks it, the store that had it is asked for `PTTL`, and the key is forgiven only if it has a second or less to live there. `TIME` was the first idea, but a Redis user with only `@read` may not send it.

That left [holds that are copied and end early](2027-01-10-import-from-a-redis-with-a-slow-clock-ends-holds-early.md).

**Test.** `export-verifies-a-file-that-lacks-the-holds`, in both cases.

# A halted group kept its expired keys

**How it showed.** An independent tester of the clients halted a group of 4 MiB that held 3 MiB of keys about to expire. Ten seconds later it still held them all, and a refill of 2 MiB got `OOM`.

**Cause.** The sweep's requests were an ordinary client's, which a halted group refuses.

**Fix.** They are the operator's reads (`replica.rs`). A member that has skipped what others may have read sweeps nothing, since what it skipped may have given a key a longer life.

**Test.** `a_halted_group_removes_its_expired_keys` and `a_member_that_has_skipped_a_message_removes_no_expired_key` fail without the fix.

**Cost.** None.

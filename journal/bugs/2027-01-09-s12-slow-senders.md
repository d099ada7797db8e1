# S12: slow senders blocked everyone's large writes

**Found by** a model tester, on 0.2.0.

**How it showed.** Six clients sent most of a command of 15 MB, and then a byte every 2 s. Another client's `SET` of 500 KB had no answer after 45 s.

**Cause.** While the memory for commands is used up, one connection at a time may go on. Its 5 s were counted from its last byte. And each slow sender had 5 s of its own, so a hundred could hold others up for minutes.

**Fix.** The 5 s run from the start of the turn, for a command or a whole transaction. When they run out, every large request that has been arriving for 5 s is read from, and is refused unless 16 KiB more come in 1 s. A first attempt refused the oldest only until there was room, and failed the new test: the other slow senders took that room. A second refused them all, and a model tester showed that it closed half of 19 healthy clients that had only been waiting. The test now starts its healthy client together with the slow ones. For a while it allowed 15 s. All four cases take 7, which is its limit again. Each gets an error before it is closed. Counting 5 s from the first byte for all was rejected: it would close healthy bulk loaders whom the server had itself paused during a failover.

**Test.** `any_number_of_slow_senders_hold_up_a_large_command_only_for_seconds`, which failed before the fix, and the script in `tests/bugs/cache`, whose `SET` now waits 4.6 s.

**Cost.** While that memory is used up, a client must send 16 MiB in 5 s. Senders that stall only after many more megabytes are found about 64 MiB at a time, in rounds of 6 s.

# At the cache, a stuck group held up large commands for the others

**How it showed.** An independent tester of the clients had 700 connections each write 100 KB to a stuck group. A write of 20 KB to a healthy group, through the same server, waited for the whole stall of 7 s.

**Cause.** A write keeps its part of the 64 MiB that connections share until it is answered, and every command over 16 KiB had to borrow from that.

**Fix.** While it cannot borrow, a connection of the cache has room for one largest command of its own (`spare_command` in `Limits`). The sidecar's cure, a share for each group and a refusal beyond it, does not suit the cache, which promises that a stall delays requests and does not fail them.

**Test.** `large_writes_for_a_stuck_group_hold_up_none_for_another` fails without the fix.

**Cost.** Up to 320 KiB more for each client, which is 640 MiB if all 2,048 send the largest commands at once. While the shared memory is used up, a connection has only one or two large commands under way at a time.

**The fix caused a bug.** Another tester had 2,000 connections each send an `MGET` of 4,000 keys for a stuck group, and the server grew to 4.2 GB where it had taken 0.8. A key that is under way costs about 500 bytes and is charged 64, and only the shared memory had bounded their number.
A command of more than 16 words now starts only within the shared memory. `commands_of_many_words_start_only_within_the_shared_memory` fails without that.
So such a command, if it is over 16 KiB, still waits for a stuck group as before, which `known_issue_a_command_of_many_keys_waits_for_no_stuck_group` shows. To let it pass would take memory without a bound.
A third tester showed that the 16 KiB are of the charge and not of the wire: an `MGET` of 250 seats waited, and one of 200 did not.

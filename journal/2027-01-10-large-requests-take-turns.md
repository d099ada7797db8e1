# Large requests take turns (H605, H606, and work that is admitted too late)

Model testers found the first two in 0.4.0, and the third had been an expected failure. Each was an allowance that went to whoever asked at the right moment.

| Bug | Cause | Fix |
| --- | --- | --- |
| Forwarded writes of 10 MiB fail at a healthy, busy owner | It declined one only once it had all of it, so it spent its time on writes that it threw away | A server asks for *leave* before it sends a question of several parts (`peers/line.rs`). Servers take turns, and the room lasts until the reply. Each group has 48 MiB, so a stalled one holds up no other |
| H605: a dead server's large replies fail everybody's | They kept the shared 128 MiB for 10 s | When room is needed, an asker that has used none of its own for a second loses it all. So does the latest reply of one that has over twice as much as the newcomer |
| H606: newer connections never get the pass | It went to the lowest id | It goes to the command that began first |

**Measured**, on a busy machine. The old build had LTO, and the new had not.

| | Before | After |
| --- | --- | --- |
| Forty writes of 10 MiB, on four cores: the slowest | 6.8 and 7.2 s | 3.5 s |
| The same on two cores, side by side | 10 of the first 40 failed | 0 of 200, and 5.8 s |
| H605: the longest wait | 10 s, by its tester | 0.4 s |
| H606: the longest wait | the whole 40 s, by its tester | 2.2 s, with a round of turns at 1.3 s |
| One connection's forwarded writes of 500 KB, a second | 482 and 419 | 362 and 367 |
| Eight connections' | 880 and 859 | 803 and 826 |

**Cost.** A forwarded batch over 256 KiB takes one more round trip, which is the last two rows. Smaller ones are not touched. Leave does not wait for unfetched replies, so the two can come to 176 MiB, where it was 128. An asker of 0.4.0 sends without leave, as before, and an owner of 0.4.0 drops the request for it.

| Option | Why not |
| --- | --- |
| Plain order of arrival for leave | A router gives up after 10 s without an answer, so one whose five writes all came last would fail them |
| Give the room back once the question is whole | The router would still decline it, after the transfer |
| Send the first part with the request for leave | It saves the round trip, but the line would then have no small bound |

**Not done.** A reply is still made before it has room, and is dropped if it finds none. Its asker then asks again.

**Tests.** The three scripts, the unit tests in `peers.rs` and `line.rs`, and the router's `while_memory_is_short_large_commands_are_read_in_the_order…`.

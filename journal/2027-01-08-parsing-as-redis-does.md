# Commands are parsed as Redis parses them

**The problem.** `SET seat:"A1" ann` set the key `seat:"A1"`, where Redis sets `seat:A1`. Refill files are inline commands, so a refill answered `OK` and left the seat free.
An earlier fix had added two escapes by reading Redis's behaviour. This time the rule is a test: any input has the same replies and effect as in a real Redis, or is refused with no effect.

**What differed.** A quote inside a word; `\'`; `\x` without two digits; vertical tabs and form feeds; zero bytes; and lengths such as `*+3`, `$03` or one ended by a bare LF, which Redis refuses and the cache carried out.
Numbers and the options of `SET` were right already.

**The comparison.** `tests/cache-like-redis.sh` sends random lines and framings to both, and compares replies, keys, values and expiries. Against Redis 7.0.15, of 5,000 inputs both carried out 1,792, both refused 3,106, and the cache alone refused 102.
The released build fails it within the first few dozen.

**Files as people save them.** CRLF, mixed endings, blank lines, trailing spaces and a missing last newline (through `redis-cli --pipe`) already read like clean files, for refills and fleet files alike. CR alone is refused in both. These did not:

- *A byte order mark* made `REFILL` an unknown command. Sent without the operator's password, the rest of the file then went into open groups. It is now skipped, which is the one place where the cache does what Redis refuses.
  It is skipped on any line, since a `REFILL` line is often put in front of an exported file. In a token file it became part of the token, and is skipped too.
- *A last line with no end*, through `nc`, vanished without a reply, as in Redis. It may have been cut short, so it is not carried out, but it now gets an error.
- *UTF-16* gets an error that says so.

**Built and dropped.** A hook that told the session of each unknown command, so that a garbled `REFILL` would confine its connection. It passed its tests. But by then a halted group refused every write that names no halt, which covers the same files with no mechanism.

**A test that changed.** `codec.rs` expected `'c\'` to be the word `c\`. Redis calls that unbalanced, and the test now says so.

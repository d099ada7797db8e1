# H28: one message took gigabytes

**Found by** a model tester, on 0.2.0.

**How it showed.** One `PUBLISH` of 1 MB to 2,000 subscribers took 1.95 GB at their server, and the view changed twice.

**Cause.** Each subscriber got a copy, and one that had read all its output got it whatever the total was.

**Fix.** A message of over 16 KiB is held once, and counts once against the server's limit until its last subscriber has read it. It still counts in full against each subscriber's own 32 MiB. Closing the subscribers that did not fit was rejected, since they had done nothing wrong. The server then peaked at 32 MiB, but the view still changed twice. So a connection now also writes at most 32 KiB before the others have a turn.

**Test.** `a_large_message_is_held_once_for_all_its_subscribers`, which failed before the fix, and the script in `tests/bugs/cache`.

**Cost.** More writes to sockets. A `GET` of 1 MB took 2.7 to 3.3 ms, against 2.7 to 3.2 (debug builds, three runs each).

**Two regressions, found by a model tester.**

- A connection was written 32 KiB a turn, so 20 publishers outran a subscriber that read at once, and it was closed. Connections that had more to write now share 64 MiB in their next turns, which is still 32 KiB each for 2,048. The unit test of turns now has that crowd. Script: `a-subscriber-that-reads-at-once-is-closed`.
- A subscriber's large pong passed for a shared message, but nothing counted it: 783 MiB. It is now an ordinary reply: 284 MiB. Script: `a-subscribers-pongs-escape-the-memory-limit`.

On a busy machine the message to 2,000 subscribers could still change the view. It did in one run of three before these two fixes, and in two of four after them.

## The view changes

**Cause.** Each subscriber's turn was short, but a task that is woken goes behind all 2,000 of them. So the protocol ran once for every 64 MiB written. A `PING` waited 0.19 to 0.30 s, and the view changed in two runs of three.

**Fix.** A connection with more to write skips one turn for every 128 like it, and a first turn in such a crowd is 1 KiB. A connection with more to read skips as many, or a publisher would outrun its subscribers.
A `PING` then waited 0.10 to 0.13 s, and the view did not change in four runs.

**Test.** `a_large_reply_is_written_over_many_turns_only_among_many_others` now demands the skipped turns.

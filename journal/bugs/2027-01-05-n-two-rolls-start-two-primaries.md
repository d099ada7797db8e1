# Under `auto_init`, two overlapping roll calls started two primaries

**How it showed.** By reading the roll call, and then in a test over sockets. Two files had different first servers, and each of those was calling a roll that waited for one server behind a dead path.
The two late servers were then given files that put one group on each of them alone. Each had already answered the *other* roll under its old file, so both started the group.
Two cache groups with the same keys would get past the roll call in the same way.

**Cause.** A server went by any roll that had its present stamp, on the argument that rolls are called one after another. That is so only for one first server. The other answers in a roll could be older than the server's own file.

**Fix.** The first server sends a roll only to those who gave the same stamp in the roll before, and calls again at once for the rest. Every answer that a server goes by was then given after it got its file, so of two rivals the later sees the earlier, whoever calls their rolls.

**Test.** `rivals_that_are_late_for_two_overlapping_rolls_do_not_both_start`, in `crates/viewsync/tests/sockets/auto_init.rs`, failed 8 runs of 8 without the fix.

**Cost.** A start under `auto_init` takes one more roll, if a server has restarted or reloaded since the last. 300 cache servers on six cores started their 75 groups in 1.2, 1.2 and 1.7 s, where they had taken 1.0, 1.1 and 1.6 s. It was not measured on 600.
If the first server's file has a server that is down, each roll takes 30 s, so a group whose own files lack that server waits for 60 s where it waited for 30. No format changes.

## Attempts to break it

An independent reviewer read the fix and ran its test. A stamp that the last roll held was drawn before this roll began, so the argument holds. It covered only a change of file or process, though, and not [a group that had run since the roll](2027-01-05-n-roll-call-outlives-a-run.md).
That now draws a stamp too, once for each epoch, so that no server can be put off for ever.

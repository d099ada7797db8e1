# `force` succeeds while its founder is alone

Found by a model tester of [the wait for the disks](2027-01-10-force-succeeds-before-a-group-is-on-disk.md). 0.4.0 has it too.

**How it shows.** With servers 50 ms or more apart, `force` exits with 0 in a view of one. After a power cut the group needs `force` again. Nothing is lost.

**Cause.** `saving`, in `completion.rs`, takes a forced group for done if no server is learning. The other participants are still seeking for a round trip or two.

**Fix.** One disk is enough only if no other server of the roster answers with the group. Otherwise the command waits as `init` does, and exits with 3 if nobody has begun to copy in 10 s.

**Test.** `force-succeeds-while-its-founder-is-alone`.

# A refill overwrote sales in a healthy group with the same prefix

**How it showed.** An independent tester of the operator's tools rebooted one of two groups that divide a prefix by hash, and refilled it as the manual says. The file had the seats of both, since nothing tells them apart.
Twenty seats that the healthy group had resold since the export went back to their old owner, with no error.

**Cause.** The operator may write to an open group, and nothing told such a write from a refill's. [Eras](2027-01-06-n-abandoned-refill.md) did not help, since the healthy group's had not changed.

**Fix.** Before the operator's write, the client's server asks each other group whose prefix the key begins with (`siblings.rs`). If one is halted, is silent, or has begun an era since the connection was opened,
the write is marked, and an open group refuses it with `NOTHALTED`. The owner decides that, so a halted group takes it as before, and two halted groups can be refilled together or in turn.
A member answers only once a marker is stable, so one that its group has left behind cannot say that all is well.

Two smaller cures were considered and not built. To confine a connection from its first write to a halted group misses the keys that come before that one. To go by the server's own groups misses a refill through any other server.

**Tests.** `a_refill_overwrites_no_sale_of_an_open_group_with_the_same_prefix`, `two_halted_groups_with_the_same_prefix_are_refilled_one_after_the_other` and `a_refill_stays_out_of_an_open_group_when_the_halted_one_has_failed_again`.
The tester's script demands `errors: 0`, which a refusal cannot give. With that line changed to the manual's new step 2, it finds every sale kept.

**Cost.** Where groups share a prefix, the operator's writes cost a question and a marker in each of them, at most every 100 ms for a connection. While one is halted or silent, the operator must write to the others as an ordinary client,
and a silent one delays a connection's first write by two seconds. A refill's count of errors is no longer zero there. Requests between cache servers have a new field, and there is a new question.

**What it does not cover.** Keys that do not begin with the halted group's prefix are ordinary writes, and so is a file that is sent on a new connection after the last `RESUME`. The manual says both.

**Later.** The operator may now [write to no open group at all](2027-01-06-n-abandoned-refill.md#an-open-group-takes-no-refill). That covers those two cases as well, so `siblings.rs`, its question, its field and their costs have gone. The tests remain.

**An independent tester tried to break the first fix**, with `siblings.rs`. It held with 150 groups on one prefix across 15 servers, and live buyers: 22 refills and about 107,000 confirmed writes gave no wrong answer. With one group down, a refill slowed to about 300 keys a second.
The tester also found that the refusal [defeated the manual's steps after two primaries](2027-01-06-n-discarding-an-unmet-side.md), and the following.

**Left open at the time.** A sibling that halts after the export, and before the file is sent, takes the file. In 3 runs of 3 that undid ten cancellations, which the sibling's own file did not mention. With an operator for each group, ten sales were undone too.
A sibling that halted after the file had been sent was unharmed. No server can tell when a file was exported, or for which group. A command that binds a connection to the epochs that it refills would tell it, but that has not been tried.
It [has been built since](2027-01-06-o-refill-names-its-halt.md), and replaces the routine below.

`status` and the manual now give a routine that avoids it: one refill at a time for a prefix, with a file that is exported after the epoch was taken and that also deletes the free seats. The cost is a longer file.
`a_file_that_is_made_as_status_says_undoes_one_from_before_the_halt` holds it. The tester's script has the old routine built in, and so still shows the bug. With the free seats deleted, its one operator loses nothing. Its two operators break the new rule, and still lose sales.

# W611: the steps for lost disks gave seats to sessions

Found by a model tester of moving keys, on 73ef9f96.

**How it showed.** Only the sessions had been split. After the manual's steps for lost disks, `sessions-2` held half of the seats and carried on, so 50 of 100 were sold again, or later holds were evicted.

**Cause.** A target has no prefix. With `movable` taken out, as the manual said, it shared the keys of no prefix.

**Fix.** The saved file keeps each group's pieces, and `recover` rebuilds the record from it. See [the design](2027-01-10-a-saved-file-stands-in-for-the-record.md).

**Cost.** One long comment for each group in what `show` prints. Groups that carry on halt once too, after such a loss.

**Tests.** `the-steps-for-lost-disks-give-seats-to-sessions` in three cases, and `a-saved-file-rebuilds-the-same-fleet` in five, which compares every group's pieces.

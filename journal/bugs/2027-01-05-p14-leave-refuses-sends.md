# P14, in part: `leave` refused sends that it had taken

**How it showed.** Three healthy members took 4 ms over each message. One sent 1,500 and left, and 199 to 308 of them ended as refused.

**The cause.** A leaver waited one second for its sends, whatever progress they were making.

**The fix.** Every timeout of a leave counts from the last of its sends that became stable (`departure.rs`, and `end_overdue_leaves` in the library). A leaver takes no new sends, so this ends.
Nothing becomes stable without a majority, so forming anew waits for a leaver no longer after a failure than it did.

**The test.** The story `a_leaver_stays_for_as_long_as_the_sends_that_it_has_taken_are_getting_through`. The review's test over sockets passes too.

**The cost.** A graceful stop takes as long as the group needs to apply what the server had sent. A second SIGTERM still cuts that short.

## Attempts to break it

An independent reviewer had a simulated member leave with six seconds of work outstanding. All its sends became stable, and the story fails without the fix.
When it was cut off meanwhile, or another member hung or crashed, it was gone within 1.3 s, and most of its sends were never reported stable. So a leave does not hang, but nor does it outlast a second in which nothing becomes stable.

A second reviewer found two faults, and both are fixed: [a member that is taken off the roster](2027-01-05-n-retiring-drops-sends.md) still had only one second, and [a long leave ended like a crash](2027-01-05-n-long-leave-ends-like-a-crash.md) if its application then went.

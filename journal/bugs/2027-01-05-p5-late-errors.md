# P5: the cache's errors came long after their deadlines

**How it showed.** On one connection, errors that are promised within 2 s and 10 s came after 9 s and 40 s. One `MGET` over 40 unseen groups that were out of reach took 20 s, and held up a claim for a healthy group.

**Cause.** A command's time began only when its connection had a place for it, and a slow connection has 128. Before that, each key that had only a guess was looked up in turn, for half a second.

**Fix.** A command carries the longest that it may have waited at the port. That counts towards its deadline if another request of its queue has run out of time since a second before it was queued. It does not otherwise, or a long bulk load would fail at the first view change.
A command's lookups run side by side. A connection that has waited for one in vain goes by the file's guesses for the next 10 s, while its lookups go on beside it.

The review's reproductions now give 2.3 s and 10.1 s, and 2.5 s for the `MGET` with the claim taking effect after 0.6 s.

**Tests.** `commands_that_wait_behind_those_for_a_dead_group_do_not_each_wait_in_full`, `the_wait_at_the_client_port_counts_only_once_the_group_is_failing`, and `groups_that_have_not_been_seen_and_do_not_answer_do_not_add_up_their_waits`.

**Cost.** The wait is an upper bound, so while a group is failing a command may get its error early, though not within half a second of being queued if there is an owner. In those 10 s, a key that the file places wrongly can get `LOADING` where a lookup would have saved it.
A stuck group still gives a connection only about 200 errors a second. Beyond that commands fall behind until the connection counts as overloaded.

## Attempts to break it

An independent reviewer reran both reproductions on the merged code. They pass, with 2.2 s and 10.1 s, and with 2.6 s for the `MGET`.

Twelve connections pipelined up to 300 `INCR` each through a newly started outsider, with round trips of 0.2 to 0.8 s, so that a lookup can outlast its wait. In six such runs, with resets and a killed or stopped member, no command
overtook another for its key, and no refused one had an effect. The file was right in those runs, so a key that a lookup moves to another group was not tried.

`Job::is_due` was only read. What it fails early is `INDOUBT` if it has been sent, and is never sent afterwards if it has not. A partition that answers within half a second is not harmed by another's failure.
But an early failure itself renews `failed_at`. So after one real timeout, a connection that is ten seconds behind may go on getting errors from an owner that needs over half a second, until it has caught up. A unit test has since shown that, and [it is fixed](2027-01-05-h5-fleet-never-recovers.md#what-was-left).

# A tool that reconnected shed its `REFILL` line

**How it showed.** An independent tester of [the fix that makes a file name its halt](2027-01-06-o-refill-names-its-halt.md) fed such a file to `redis-cli` without `--pipe`, and to redis-py.
The feed stalled, the tool's server was restarted, and the feed went on in the next halt, after that halt's refill. All 40 seats were sold twice.

**Cause.** `REFILL` holds for one connection. The tool reconnected and repeated only `AUTH`, and a group that is alone with its prefix took writes that name no halt.

**Fix.** Once a halted group has taken a write that named its halt, even one that changed nothing, it refuses those that name none until it is resumed.
The owner makes that a decision of its own (`Message::HaltNamed`), ahead of the write. So it holds for the very next request and for whoever inherits the keys, and a snapshot carries it to a joiner.
A connection that has been refused for this can resume no group that it has not named, or a `RESUME` at the end of its file would open the group without the refused writes.

**Tests.** `a_tool_that_has_reconnected_neither_writes_nor_resumes_whoever_owns_the_keys` and `a_write_that_names_no_halt_is_refused_right_behind_one_that_does_until_the_resume` fail without the refusal, and the first also fails if a joiner ignores that part of its snapshot.
`a_file_that_names_no_halt_overwrites_no_sale_in_the_next` was the expected failure, and passes with the same steps. The tester's script sells no seat twice with either tool.

**Cost.** A tool that reconnects within one halt must send its file again, and a correction by hand after a named refill needs the `REFILL` line too.
There is a new message and a new part of a snapshot, which an earlier build cannot read. They are sent only in a halt that has been named.

**Who tried to break it.** An independent tester raced writes that named no halt against refills in 18 halts, and none overwrote a refilled key. That tester did find [two ways for a `RESUME` to get through](2027-01-06-o-resume-after-a-lost-refill-line.md), of which one is open.

**What stays.** Until a write has named the halt, a late write that names none has the same bytes and timing as a refill by a tool that knows no `REFILL`. A named file with every key overwrites it, but a file with no `REFILL` can be overwritten by it.
`known_issue_a_late_file_overwrites_no_sale_though_no_file_names_its_halt` shows that. To demand `REFILL` always would end it, and would break those tools.

# A refill went into a halt for which its file was not made

**How it showed.** There were two ways. An independent tester of the operator's tools found that [a group which halted after the export](2027-01-06-n-refill-of-a-shared-prefix.md) took its keys from a sibling's file, which undid ten cancellations and ten sales.
A developer found that [an abandoned refill](2027-01-06-n-abandoned-refill.md) which waited in a paused server's backlog overwrote the refill of the next halt.

**Cause.** Nothing in a file said which halt it was for.

**Fix.** A file now begins with `REFILL group epoch`, which `status` prints (`refill.rs`). Each write carries the epoch that its connection named for the key's group, and the owner refuses it unless that is its own. No clock has a part in that.

- A connection that has sent any `REFILL`, even a mistaken one, writes to no group that it has not named.
- A group that shares its prefix takes no write without `REFILL`, even if it is the only one that is halted. To ask its siblings would not do: once the one that the file was for has been resumed, a second copy of the file would go into the other.
- Nor does a connection write without `REFILL` if it sent more before its `AUTH` was answered. Its bytes may have waited in a backlog for any time.
- A `RESUME` behind such writes is refused, and is held to the epoch that its connection named.

**Tests.** `a_group_refuses_a_file_that_was_exported_before_it_halted` and `a_refill_that_is_accepted_only_in_the_next_halt_overwrites_no_sale` were the expected failures, and pass with the same steps.
`a_file_that_names_an_earlier_halt_overwrites_no_sale`, `a_file_goes_only_into_the_halted_groups_that_it_names` and `a_file_with_a_mistaken_first_line_neither_writes_nor_resumes` are new.
Three tests that refill groups with one prefix now send the `REFILL` line, as `tests/cache-refill.sh` does, and demand the same replies and owners as before.
The tester's script, with that line at the head of each file, keeps every sale and cancellation with one operator or two. Without the line every write is refused, and an operator who ignores that and sends `RESUME` on a new connection opens an empty group.

**Cost.** There is a new command, and a tool that refills groups with one prefix must send it. So must a client library that sends its greeting without waiting for the answer to `AUTH`.
Requests between cache servers have a new field, so this build speaks only version 5, and an upgrade from an earlier one stops the whole fleet. The steps in `status` are terser, to fit in 400 characters.

**Who tried to break it.** An independent tester sent 156 files, and found that [a tool which reconnects sheds the line](2027-01-06-o-reconnecting-tool.md). Another found that builds with and without the new field accepted each other's links and then failed requests, so the protocol's version is now 5.

**What stays.** A group that is the only one with its prefix still takes a file with no `REFILL`, because existing tools send that. If such a file is sent in a later halt, it has the same bytes and the same timing as a refill for that halt, so no server can refuse one and take the other.
That has [since been narrowed](2027-01-06-o-reconnecting-tool.md) to a later halt that no write has named yet. To demand `REFILL` always would end it, and would break those tools.
By reading: a group that halts because a member has sent what nobody can read keeps its epoch, so there only the connection's age keeps an earlier file out.

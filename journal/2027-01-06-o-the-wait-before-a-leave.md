# Three faults in a cache server's wait before it leaves

An independent tester of [the fix that added that wait](2027-01-06-o-leaver-holds-keys-up.md) found all three. That fix had caused the first two. Nobody but their author has yet tried to break these fixes.

## Two servers that were stopped together sold seats, and took the only copies with them

**How it showed.** c was paused for 9 s, and a and b got SIGTERM. They evicted c, confirmed over 800 sales in a view of two, and exited. The group halted, as it had before the wait was added, but then it had lost nothing.

**Cause.** Neither knew that the other was going too.

**Fix.** A server that has been told to stop keeps asking the others whether they stay (`Question::Stays`), and decides only while a member of its view says so.

**A first version still lost one or two sales in most runs.** Those had been decided before the signal, and were confirmed after the eviction, by a marker. Such a server now sends no such marker either.

**Test.** `two_servers_that_are_stopped_beside_a_paused_member_sell_nothing_that_only_they_would_hold` fails without either half. The tester's script, with variations, lost nothing in eight runs.

**Cost.** Cache servers have a new question, and a server that is told to stop decides nothing until the first answer. Sales that two members confirm before the second is told to stop still end with them, as they always did.

## The wait for one group outdated the check of another

**How it showed.** a waited 4 s for a member of h. A member of g was evicted in that time, a left g from a view of two, and g stopped although its other two servers were up.

**Cause.** Each group was checked once, and the server left them all when the last wait ended.

**Fix.** It repeats the wait until every group that it has not given up on is whole at the same moment, within the same 25 s.

**Test.** `a_server_that_is_stopped_waits_for_a_member_that_one_group_loses_while_it_waits_for_another` fails without it, and the tester's script passes three runs of three. No cost is known.

## A server in a minority left with the only copy

**How it showed.** At `"committed"`, c was paused for 6 s, a got SIGTERM, and b was killed before c was evicted. a exited after 4 s, and up to 129 sales were lost. Earlier builds lost them too.

**Cause.** The wait gave a silent member only 3 s, and the library lets a leaver in a minority go at once.

**Fix.** At `"committed"`, a cache server in a minority waits for a silent member for all 25 s.

**Test.** `at_committed_a_server_that_is_stopped_in_a_minority_waits_for_a_paused_member` fails without it. The tester's script lost nothing in eight runs, and the group did not halt.

**Cost.** At `"committed"`, a server that is cut off takes 25 s to stop. A second signal ends that.

**What stays.** A longer pause still loses the sales, [as it must](2027-01-06-o-leavers-go-too-soon.md#what-remains-of-the-lost-sales-open). Other applications of the library make no such wait. The README's row for `a_leaver_keeps_the_cut_for_a_member_that_is_paused_throughout_the_leave` says both.

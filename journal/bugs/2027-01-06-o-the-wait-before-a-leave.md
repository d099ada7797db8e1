# Three faults in a cache server's wait before it leaves

An independent tester of [the fix that added that wait](2027-01-06-o-leaver-holds-keys-up.md) found all three. That fix had caused the first two. Another tester then attacked these fixes with 246 random rounds and 18 rolling restarts, and found nothing in them.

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

**Fix.** [The library now waits](2027-01-06-o-leaver-in-a-minority.md) in that case, for any application, and the tester's script loses nothing.
A longer wait in the cache, made at the same time, cured it too. It was taken out again with its test, since it only added 25 s to the library's.

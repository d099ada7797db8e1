# H15: owners with many decisions in flight froze their own servers

**How it showed.** Three library users decided small things until `decide` said `Full`. Their threads froze for 1.4 to 3.8 s, healthy members reported a minority, and some were evicted.

**Cause.** With no event waiting, `Owners::poll_next` polled every partition before each `Apply`, which looks at every decision in flight. So n settled decisions cost n². That path also never gave way to the protocol's driver.

**Fix.** It hands out what is already settled before it polls the partitions, and counts each decision towards the task's turn, as events are counted. When the turn is over it reads its notes, polls the partitions once, and yields. It costs nothing.

**Test.** `other_tasks_run_while_a_long_run_of_settled_decisions_is_applied` fails without the fix, for want of yielding. In the review's reproduction the longest freeze is now 28 ms.

## Attempts to break it

An independent reviewer only read the change, and found no fault in it. `Log::insert` still scanned the entries of later terms for each entry, which the review suspected of a similar freeze. That has since been [shown and fixed](2027-01-05-n-early-terms-freeze-a-member.md).

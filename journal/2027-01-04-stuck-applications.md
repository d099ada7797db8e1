# Bounding what a stuck application is handed

**The problem.** A review found that promise 6 failed when two applications of four were stuck, so that neither was evicted, and a third server was in a crash
loop. A sender's unstable bytes carry over from view to view, but each new member began with none, and so added a whole share to the stuck queues.
Two more ways to the same end came to light while fixing it. Shares grow as a view shrinks, so nine members that crashed one by one left 624,312 bytes
against a window of 262,144. And views themselves were queued without being counted: 1,747 restarts with no messages met no limit at all.

## Messages

- *Admit nobody until the current view is stable.* Not built. It does nothing about shrinking views, and one stuck application would keep a group from regaining its margin.
- *Have receivers stop taking chunks.* Not built. A flush has to take in the whole cut, and a connection is shared with other groups.
- **A share grows only when the view that gives it is stable.** Chosen. It is one rule for both cases, since a joiner's share begins at nothing. A joiner's first
  sends leave one round of acknowledgements later than they did. Its one empty chunk, for the barrier at its gate, is exempt: without it a large view would wait 50 ms.
  The first version also made an epoch's founders wait. The socket test of a minority, which sends as soon as its group has formed, then failed 12 runs of 16. A first view has nothing before it, so its shares now hold at once.

## Views

- *Drop or merge queued views.* Not built. The application is promised every view, in order.
- *Stop admitting.* Not built. A flush that changes nobody makes a view as well.
- **Count them, and give up the stay at an eighth of the budget.** Chosen. With the default budget that is thousands of views. If a stuck majority does it, the
  group stops until its applications run again and it is formed anew, but nothing was becoming stable in it anyway.

The three stories in `memory.rs` fail without these rules. The simulator's smallest budgets hold only two or three queued views, so 13 of 20,000 seeds reach the second rule. None failed.

**Later.** Seed 190871 showed that an edit alone could reach the second rule. A move makes three views within two milliseconds, and with a budget of 8 KiB two healthy joiners gave up their places.
No budget that the library accepts is that small, but the rule was wrong all the same. It now never applies to four views or fewer.

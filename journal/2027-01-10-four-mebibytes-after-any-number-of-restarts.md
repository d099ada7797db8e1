# A saved file of 4 MiB after any number of restarts

A tester's script keeps 199 KiB of keys under a light load, restarts two members of three again and again, and then stops the third at once. It fails if that one's saved file is 3 MiB larger than the keys. It was written for a leak of dead processes' replies, and still failed after that was cured, with 4 MiB after both 200 and 500 restarts.

| build | restarts | the load goes on for | saved file |
| --- | --- | --- | --- |
| this one | 20 | 0 s | 4,388 KiB |
| this one | 200 | 0 s | 4,224 KiB |
| this one | 200 | 12 s | 445 KiB |
| 0.3.0 | 200 | 12 s | 4,591 KiB |

**What it is.** No leak, and no part of the snapshot. For a few seconds after a server has asked to join, members keep the latest eighth of a window, 2 MiB, so that any of them can serve a learner that is nearly level. A stop saves the last view's chunks as the closed view's, and again as a founder's leftovers: that is from reading `begin_save`, and the loader makes them share memory again. The script stops its server 0.1 s after a join, so it always measures that, which the budget counts.

**What was done.** The script is wrong, as its limit is below a fixed allowance. `tests/bugs/memory/dead-peers-replies-are-kept` replaces it: it waits until `status` shows that those messages have gone, and has a limit of 1 MiB. The last two rows show that the original, with the same wait, also tells the leak from its cure.

Writing the chunks once would save 2 MiB of a file that is deleted at the next join, and would change a stored format. It was not done.

# Rewriting the documents as a manual

## The problem

`docs/` had 61,000 words, in words of our own: patience, opinion, a seat in a group, forming anew, and a witness in two protocols. A review found 90 bold phrases on the protocol page alone.
Each fix had added its sentence where it was found, so a rule such as "an order names every silent server" was on four pages. Earlier trims had shortened sentences and not the content, which made them harder to read.

## The options

| option | why, or why not |
| --- | --- |
| Trim again | Not tried. It keeps the structure that causes the repeats, and ends in more compression |
| Swap the words only | Not tried. The field's words are longer, so the pages would grow |
| Write each page afresh for one reader's task, and say each thing once | Chosen |

A dialect word stays only where a public name has it (roster, note, founder, origin, halted, refill, standing), and is then defined.

## The result

By `wc -w`, which also counts the bars of tables. The other four pages were rewritten by their owners.

| page | before | aim | first draft |
| --- | --- | --- | --- |
| guide | | 900 | 797 |
| operations | 11,697 | 3,800 | 4,329 |
| cache, and its clients | 6,814 | 3,200 | 3,170 |
| sidecar | 4,295 | 1,800 | 2,316 |
| clients | 841 | 500 | 592 |
| configuration | 1,589 | 1,100 | 933 |
| security | 2,883 | 1,000 | 1,043 |
| upgrades, installing | 1,029 | 750 | 731 |
| promises | 4,793 | 2,200 | 2,902 |
| protocol | 9,756 | 3,300 | 3,886 |
| testing, and the cache's | 7,168 | 1,400 | 1,197 |
| lab | 3,428 | 1,000 | 977 |
| together | 54,293 | 20,950 | 22,873 |

With the cache's figures on a page of their own, and what a second reading put back, that is about 24,000. The promises missed their aim by most, since none could be dropped and plain words for them are longer.

## What moved where

About 5,000 words moved out of `docs/`, so the repository shrank by less than the manual did.

| what | where it is now |
| --- | --- |
| The outside check's last run | `check/RESULTS.md` |
| The simulator's faults, checks and excuse | `crates/viewsync-sim/README.md` |
| The lab's checks, histories and outside faults | `crates/viewsync-lab/README.md` |
| The owners' algorithm and its argument | `crates/viewsync-owners/README.md` |
| The operator port's internal requests, and the hooks for Rust services | `crates/viewsync-ops/README.md` |
| The figures of one cache group, from three pages | `docs/cache-performance.md` |
| The finer rules of recovery, joins and waves, and their timers | Nowhere new. The comments of `recovery/`, `join/`, `spread/` and `timing.rs` have them |
| Options of the lab and the on-sale | Nowhere new. `--help` has them |
| Which story catches each planted mistake | Nowhere new. Each patch names its story. The counts for seeds are below |

## How it was checked

- A script listed everything in backticks in the old pages, and in the first release's, that the new ones lack. It found `--yes`, `--wait`, `--strict`, `--from-cluster`, `Group::call_all` and the first release's Redis commands, which went back in.
- Reading the old pages against the draft found promises that I had dropped without noticing: a stuck group delays no other, a founder's replays include every committed send, and a flood displaces no open connection. They went back in too.
- `tests/guide/run` types the guide. It is no lane of CI, since the guide sleeps for fixed times.
- The steps for a `force`, two primaries and a refill were played on a durable cache with TLS. I had guessed that deleting only the note and the saved file would leave a durable group's log in force. It does not: the log is set aside.
  But the plan of a `force` told the operator of a durable group to rename a `.saved` file, which such a group does not have.
- Two limits that testers had found were in no document, and now are: a lone durable founder's replays under total order, and a confirmation that is still on its way during a refill.
- The original papers are cited from notes on their abstracts and from memory. They were not read again.

## The planted mistakes' counts, as the manual had them

These are from `SEEDS=2000 mistakes/run` on earlier builds. Any change to the protocol reshuffles the seeds.

| mistake | seeds that fail, of 2,000 | first | by which checks |
| --- | --- | --- | --- |
| Accepting before holding the data | 3 | 841 | recovery |
| Accepting after a higher promise | 30 | 27 | single-successor |
| Delivering before the decision | 5 | 106 | uniform |
| Delivering while wedged | 52 | 12 | same-state |
| Sending while wedged | 1112 | 0 | stable, sender-order, committed |
| Acknowledging while wedged | 181 | 2 | no-crash, committed |
| Keeping a member that did not report | 13 | 104 | same-state, sender-order, committed |
| Ignoring an accepted value | 152 | 0 | single-successor, committed |
| Counting held as stable | 1520 | 0 | stable, calm, no-crash |
| A dropped member forgetting N early | 4 | 694 | recovery |
| Forming anew after one round | 15 | 238 | epoch-justified, origin |
| Handing out a view without confirming that the member is still in | 27 | 4 | stable, recovery |
| Confirming a barrier while wedged | 1 | 478 | barrier |
| Letting a tied send go out in the next view | 908 | 1 | tied, one-view |
| Leaving a large view's last member out of the count for stable | 16 | 276 | stable |
| Taking a relay's own acknowledgement for those that it passes on | 1054 | 0 | stable, no-crash |
| Giving no second answer for a late delivery | 129 | 5 | prompt, no-lost-sends |
| Reporting a send stable once a majority has delivered it | 1646 | 0 | stable |
| Reporting an earlier view's sends stable as soon as the next is installed | 1041 | 0 | stable, epoch-keeps-stable |
| Deciding on one accept too few, in a view of four or more | 5 | 66 | single-successor, committed |
| Letting a barrier share a round that began before it | 6 | 95 | barrier |
| Taking up the value of the lowest accepted ballot | 37 | 27 | single-successor |
| Counting a member that accepted a successor as a witness | 10 | 181 | origin |
| Counting a witness that has confirmed another founder | 2 | 1671 | origin |
| Feeding a member that returns the chunks that it has applied | 4 of the first 300 | 91 | at-most-once |
| Following an ordering that is not committed yet | 1 of the first 150 | 55 | total-order |
| Going past an ordered chunk that is not committed yet | 18 of the first 150 | 9 | total-order |
| Delivering the rest of a cut one sender after another | 26 of the first 150 | 2 | total-order |
| Feeding a member that returns its chunks in turns | 7 of the first 150 | 22 | total-order |
| Replaying a log one sender after another | 56 of the first 150 | 0 | total-order |
| A joiner keeping nothing of the old view for the members that lack it | 3 | 785 | recovery |
| Waiting only for the servers that files name | 281 | 6 | everyone-returns, moves, epoch-justified |
| Writing no note when the roster changes | 891 | 1 | noted |
| Starting a group that nobody remembers without an order | 161 | 5 | origin |
| Calling a forced epoch a first start if nobody remembers the group | 171 | 18 | origin |
| Taking a server off the roster while it is still a member | 559 | 1 | no-crash |
| Counting a promise that answered one of the coordinator's earlier ballots | 3 | 293 | single-successor |
| Letting a founder that is alone for a moment change the roster by its own file | 73 | 53 | one-file |
| Writing no note when the roster only grows | 544 | 5 | noted |
| Taking fewer than half of a view as proof that it was the last | 73 | 35 | origin |
| Using the half rule without hearing from the rest of the last view | 494 | 6 | origin, everyone-returns, epoch-justified |
| Using the half rule although the founder's state is views behind | 22 | 32 | epoch-keeps-stable |
| Choosing the founder without regard to its state | 16 | 32 | epoch-keeps-stable |
| Trusting the note's settings for the application over the files' | 145 | 36 | settings-in-doubt |
| Numbering an epoch by the wall clock alone | 33 | 24 | recovery, everyone-returns, epoch-keeps-stable |
| Going on with a plan whatever the answers to the first round say | 7 | 830 | settings-in-doubt, epoch-keeps-stable |
| Forming anew without the committed chunks that the founder holds | 52 | 74 | origin |
| Forming anew without the committed chunks that only another witness holds | 5 | 238 | origin |
| Replaying to a founder only if the epoch says that nothing is lost | 19 | 439 | epoch-keeps-applied |
| Not replaying to a founder what was queued for its application and never taken | 21 | 41 | origin, sender-order |
| Reporting a dropped member's sends committed because its view has ended | 404 | 0 | committed, origin |
| A witness saying what it has queued for its application, and not what it holds | 2 | 238 | origin |
| Refusing in a minority the sealed sends that are not known to be committed | 899 | 0 | refused-undelivered, no-crash, final-deliveries |
| Reporting a send committed at one short of a majority | 500 | 0 | committed, origin |
| Reporting a send committed once half of the view holds it | 117 | 55 | origin |
| Sending chunks without the news that made room for them | 1507 | 0 | recovery, no-lost-sends, no-crash |
| Using a share that only a majority has granted | 88 | 5 | no-crash |
| Using the share that was asked for, whatever was granted | 160 | 3 | no-crash |
| Using the old share until a smaller one is granted | 27 | 129 | no-crash |
| Keeping a requested share in the next view | 19 | 18 | no-crash |

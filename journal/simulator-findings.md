# What the simulator found

Seeds replay only at the commit named. "Before X" is X's parent. Rates are of the runs made at the time.

## In the protocol

| found at | seed | what happened | fix |
| --- | --- | --- | --- |
| a373c51 | 4547 | **Safety** (`epoch-keeps-stable`), 1 in 60,000. c's application was two views behind when its only partner in a view of two rebooted. The half rule let c found the next epoch without asking a, which had left one view earlier, was alive, and had more. Nothing stable was lost, but the state went backwards. | 3f4afc6: the half rule needs a founder that has reached the view before. Otherwise the whole roster is asked. |
| a373c51 | 4940 | Equally slow applications, near the load that they could bear: one hovered above the lag limit while the others hovered below it, and a flush began. 27 in 60,000. | 3f4afc6: a member that was lately *strained* does not count as keeping up. |
| a373c51 | 4202 | A ready learner whose donor had died went on naming only the donor in its status, so the operator could not tell whom to force out. | 3f4afc6 |
| a373c51 | 7486 | A donor's feed could overshoot by 256 KiB however small the messages were. | 3f4afc6: the feed overshoots by its own largest item. |
| a373c51 | 38495 | Memory passed the documented bound: one large message may also wait in each of the outbox, the feed and the backlog. | Not fixed, since a message must get through however small the budget is. 3f4afc6 raised the check for every run, which was too much; 813e283 allows it only in a budget of under sixteen largest messages (4 MiB), and promise 6 says so. |
| 3f4afc6 | 98772 | A donor left one group while another group kept its link alive. Its learner waited for ever. | cac6d4c: a learner needs answers in its own group. |
| 3f4afc6 | 3751, 63672 | `force` was said once, and lost on a founder that still believed in its majority. It also refused a name that the status was asking for. | cac6d4c |
| before cac6d4c | 10389 | A coordinator on a link with a round trip above `evict_after` could never finish, began again every 600 ms, and everyone kept deferring to it. | cac6d4c: nobody waits twice for one that did not get to propose. |
| before b51fe78 | 38295, 9912 | Duels. Each ballot waited 500 ms for a slow straggler, and a rival rested only 100 to 200 ms. The fix above made this worse, by removing deference. | b51fe78: exponential back-off, and stragglers get their time once for each flush. |
| before 75c687a | 2664, `--members 12` | In a tree, a member that missed its own eviction, and whose neighbours' links stayed up, believed itself primary for ever. Pings are not about any view. | 75c687a: it asks one neighbour every two seconds. |
| before 75c687a | a story | When the coordinator froze, all the others began ballots in the same instant, because their turns were counted from the first trouble. | 75c687a |
| 75c687a | 33571 | In a tree, a member that reached its neighbours but no majority could not pass its gate. That stalled the whole view, and nobody saw any trouble. | f54d0d7: an overdue barrier raises the alert. |
| before 353857d | 6386, 12359 | A cut healed link by link. The last link looked like any broken one, and the healthy end was dropped. The cache's fault runs saw it first; a new calm mode reproduced it 7 times in 30,000. | 353857d: ties go against the end that had more trouble. |
| 423228a | 1054572 | The coordinator fed a decision to a learner and died. The learner knew of the new view but could not pass the decision on, so its members counted as alive and could never install it: neither live nor dead, for ever. 3 in 250,000. | ead1769: a view that only learners know of does not count as alive. |
| 423228a | 1231453 | With timeouts that differed fourfold, the hasty members found the patient ones' opinions stale, and flushed twice a second without dropping anyone. | ead1769: whoever asks twice within a beat is answered. |
| before ead1769 | 259455 | A member half a second away was accused in every view, and pardoned when its word arrived during the flush. | 813e283: a ballot keeps the verdict that it began on. |
| before ead1769 | 527406 | A coordinator on a thin link got as far as proposing each time, so the fix for 10389 did not apply. | 813e283: nobody waits twice for any coordinator. |
| before ead1769, and before 474add7 | 395752; 7426, `--members 11` | After the tree was laid out anew, a chunk came up that the root had already. No wave followed, and a quiet group never delivered or acknowledged it. | 813e283 and 474add7 each cured one symptom; e856227 replaced them by keeping waves going until all is stable. |
| d6db4b7 | 32789 | A root one second away laid the tree out anew every two seconds, just before each wave came back. The two seconds were my own guess, from d6db4b7. | 474add7 |
| 474add7 | 341762 | A second `force`, for a server that had died since the first, replaced the first instead of adding to it. | f597b35 |

**Fixed later** ([how](patience.md#a-member-that-is-merely-far-away)): a member on a slow but working link (a round trip of 300 ms or more) was never evicted, and slowed every
send. Views are installed in time, but if several joins follow each other, a send can take over five seconds to become
stable, which the simulator counts as a failure (seed 6923 with `--members 11` at 474add7; 1 in 12,000 such runs).

**Explained later** ([how](grid.md#what-review-and-simulation-found)): in 19 of a million runs a correct server closed a correct peer's connection over a chunk
"beyond the window". Its tree had been laid out anew, and the new parent knew less than its child. The same page has the seeds in which slow links held up a grid.

No seed has broken view agreement, same messages or stability.

## In the simulator

Each of these made a correct protocol fail, or let a wrong one pass.

- **It excused a leaver** that refused sends and was then kept in one more view. The lab's audit did not, and was
  right. The excuse is gone (8aac0a7).
- **Healing a majority of the newest view was too little** (seed 673 at 3f4afc6). The coordinator decided and was cut
  off before it told anyone. Two of the new view's three could talk, but they were two of the old view's four and
  could not know. No protocol can do better in general, so the view before is healed too until an application has seen
  the new one.
- **A roster edit can need `force`.** If the servers taken off a roster were a majority of the last view that a
  survivor knows, it rightly takes them for a primary that is cut off. The simulated operator now reads the status and
  forces the group on, in that case only. This was most of the first 403 recovery failures in 60,000.
- **It could end a run in the middle of a flush**, when every application was still content (seed 58519). It now waits
  for the protocols too.
- **Splitting reads at random wore streams down to crumbs**, until a heavily loaded link looked dead. A read now takes
  all that has arrived. And a vanishing host silenced connections that it had not yet accepted.

Two stories were rewritten. One about a learner whose donor is evicted never reached its premise, and was deleted in
75c687a; `a_learner_admitted_as_its_donor_leaves_has_nothing_outside_the_cut` replaces it. And once proposals carried
chunks (7a66b77), `a_cut_that_only_the_dead_held_is_never_decided` needed messages too large to ride along. Each fails
when its mistake is put in.

## Random faults were not enough

The first nemesis struck at random times and at random marks. It ran 100,000 seeds clean, and then missed four of the
design's twelve mistakes in 20,000 seeds each. Flushes were too few (2.3 a run), and seldom had anything at stake. So
came the ambush (6457bd5), which provokes a flush while messages are unevenly spread and often ends right after a
blow, and several bouts for each seed. A seed went from 2.3 to 4.6 ms.

| mistake | failures for 10,000 seeds, before | after |
| --- | --- | --- |
| accepting before holding the data | 0.5 | 11 |
| delivering before the decision | 0.5 | 3 |
| delivering while wedged | 13.5 | 82 |
| keeping a member that did not report | 4 | 46 |
| a learner keeping a message outside the cut | 0 | 1 |

Some mistakes are seldom caught without a script. On ordered connections, a ballot's first message nearly always arrives ahead of the
acknowledgement or stale proposal that would do the harm. [docs/testing.md](../docs/testing.md) has the whole table.

Marks were chosen over test hooks because they cost the protocol nothing and cannot fall out of date: any new log
event is at once a place to strike and a line in the report of rare branches.

## Two more stalls in a million

Any change to timing deals every seed anew. At 1c6343f two of the million failed, both on liveness.

- **460372.** A ready learner waited for ever to hear how its view had ended, because that view's only member had left the group. It now
  also asks those in later views (3671b26), and a story holds that.
- **505334.** One of 30 members had slow links to several others, but not to a majority, so nobody could be blamed. With no round trip measured
  yet, the root waited 1, 2 and 4 s between layouts. It now starts at 300 ms (0cf3fe4), and that seed recovers in 3.7 s. This only improves the odds:
  layouts take no account of which links are slow, and there is no story for it.

## A false order from the simulator's operator

Seed 9200166153 broke `epoch-justified` at 3d9621b. A founder was paused just after it had installed its first view. The operator then forced the group onto another server, and named the founder as absent, which was untrue.
It is meant to vouch for no paused member, but a member says that it is learning until its application has taken a view. Without that name the order is refused, so the protocol was not at fault.

The operator now counts a server that its own view lists. No oracle changed, and the seed passes. `it_does_not_vouch_for_a_paused_founder_whose_application_has_yet_to_take_the_view` failed before.

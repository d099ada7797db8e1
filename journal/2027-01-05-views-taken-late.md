# Views that are taken late, and a state that `force` threw away

A server installs a view, and its application takes it some time later. Once the view's gate has opened, nothing can hold it back. So a server that is cut off
may hand its application a view of the old epoch after a new epoch has begun. That is harmless only if some application had already taken that view or a later one.

[The simulator found one way](2027-01-05-seeds-of-the-new-design.md#a-view-that-was-first-told-after-a-new-epoch) to break this, and da6ae12 cured it: a roster shrinks only after some application has taken the view.
The models could not have found it, since in `reconfiguration` to install a view was to take it. `APPS=1` now parts the two, and `old_epoch_gains_no_view` is the property.

## The half rule had the same hole

**How we knew.** It came to light while that rule was being put into the model. The half rule does not wait for members that were dropped from the view before the last.
It demanded that the founder's state had reached that view. But a learner's state reaches a view through its donor's feed, which passes no gates, so no application need have taken it.

1. View N-1 passes its gates, and no application takes it. A learner's state follows its donor into it.
2. One member is cut off. View N drops it, and admits the learner.
3. Half of N restart. The former learner has the best state, and founds an epoch by the half rule.
4. The member that was cut off hands N-1 to its application, which is the first to report it.

No stable message is lost, but the old epoch gains a view after the new one has begun. The million seeds at ecafa40 did not find it. The story
`the_half_rule_waits_for_a_dropped_member_…` plays it, and the model finds it in 135,985 states with `WITHOUT=learnt_is_not_taken`.

| option | outcome |
| --- | --- |
| Drop the half rule | Not built. A group that lost half of its view would then wait for every server of its roster, even one that was evicted long ago. |
| Have the feed wait at each gate | Not built. Every join would wait for an application, to guard a rare recovery. |
| Let any participant's application vouch for the view | Not built. The founder has the most advanced state, so this would only help where a learner is a view ahead of every member. |
| **The founder's application must have taken N-1 or N as a member** (c8b32bc) | Chosen. It is one more condition on a fact that the standing already held. Where it fails, the group waits for everyone who is named, as it usually does. |

**Is there a third place?** We found none. An epoch begins without a server in only three ways: the server is off the roster, the half rule applies, or an order says that it is stopped.
The shrink from two servers to one, and a `force` that moves a group, ask everyone who is named. The searches with `APPS=1` in [the models' README](../spec/README.md#results) cover all of these, with lost notes and true orders, and hold.

## `force` gave up a state that every file wanted

**How we knew.** A search with four servers and true orders, which had not been finished since `force` could move a group, broke `founder_keeps_state`. A server is taken off the roster, is put back in the files, and learns the state again.
The others crash before anybody has noted that it is back on. It now holds the only state, and is off the newest roster that anyone remembers. `status` asked for `force`, and `force` started the group empty.
The plan said so, and applications were told of a loss. But the promises say that an epoch starts from the most advanced state, and the operator could not keep it short of stopping the whole roster. A newcomer in the middle of a move was in the same place.

| option | outcome |
| --- | --- |
| Excuse the case in the model | Tried first, as `RETURNER` (0d0985b). It narrows a promise to fit the code. |
| Move to the files' roster with no order | Not built. Files alone must never change a roster, and the note that disagrees may be right. |
| Add the holder to the note's roster | Not built. It makes a roster that no file and no view ever had, from one server's word. |
| **`force` moves the group if all the files agree on a roster with a more advanced founder** (eaa4e03) | Chosen. It already did so if the note's roster had no founder at all, so this widens one rule and adds none. |

If some file disagrees, `force` still gives the state up, since it must be able to go through. `status` now says how to keep it, and [the promises](../docs/promises.md#what-the-rules-cost) name the price.
The model excuses only that case, and `PROBE=6` shows that it is reached. After the change, seeds 2,000,000 to 2,024,999 were clean, with 23 excused.

## Mutants

`cargo mutants` made 45 mutants of the lines that these cures and the joiner's share (1c7693f) touch, and of the functions around them. Five do not compile. The protocol's unit tests caught 19, and the stories 15 more.

| survivor | what was done |
| --- | --- |
| The acknowledgement of an earlier view counts for the present one | Unsafe: it makes earlier sends stable too soon. It has a story now. |
| A retiring member always waits out its second for sends | It has a story now. |
| A smaller share is not taken up at once | It has a unit test now. |
| `<=` for `<` in that comparison | It changes nothing, since it assigns an equal value. |
| Two in the cap of `MAX_MEMBERS` on joiners | [A second guard](2027-01-05-mutants-of-the-flush.md), as before. |

The tool does not replace a flag by a constant, so planted mistakes 59 and 64 to 70 do that by hand. A story catches each.

## What we guessed wrong

- That "its state has reached a view" and "it has taken that view" were the same. They are for a member.
- That a state off the roster is always a retired server's, which nobody wants.

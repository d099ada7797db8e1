# P6, second half: one crash halted a group of three

## How it showed

One member of three had been evicted, and was being admitted again. Another crashed within a round trip of that decision. The group formed anew and said that data may have been lost, so a cache halted.
The review saw it in 2 of 9,000 seeds with one crash. In its reproduction nothing was lost.

## Cause

The survivor had accepted a successor, so it could not swear that its view was the last.

## Fix

`Answers::part_in_last_run`. For the origin alone, a member that has accepted a successor counts as a witness if half of that successor can never install it.
A standing now gives the members of the last successor that it accepted, and a ready learner gives the name under which it may be listed.

- If a successor was decided, a majority accepted it, so one of any half of the view did. Every later ballot has the same value, so it is the last that this member accepted, and the member holds its cut.
- Half of the successor answer from the old view under the very names that it lists, and give that view up as they confirm. So the successor never has a majority. It commits nothing, passes no gate and has no successor of its own.
- Everything that was committed is then in the old view, and the founder fetches it as usual.

A joiner that has restarted proves nothing, since its earlier self may have installed the successor. The rules for who must take part, and for when it takes `force`, still count only true witnesses. So this cannot start an epoch that would not have started.

## Tests

In `acceptors.rs`, `one_crash_while_an_evicted_member_rejoins_loses_nothing` was the expected failure. `no_one_crash_at_any_moment_of_an_admission_is_said_to_lose_data` crashes each of the three at twenty moments, and fails without the fix too.
`a_successor_whose_joiner_has_restarted_may_have_run` holds the other side, and catches mistake 132. `an_accepted_successor_loses_nothing_only_if_half_of_it_will_never_install_it` tests the rule alone.
`spec/forming.pml` has the rule under `ACCEPTORS=1`. It holds with three servers and two attempts, and with four and one. It fails without `successor_never_runs` or `joiner_same_name`.

## Cost

Format: a standing's optional witness is now one of four testimonies. The first two are encoded between servers as before. In the JSON that the operator's commands read, `witness` has become `testimony`.

## Attempts to break it

An independent reviewer found no way to a false *nothing lost*, and holds the rule to be sound.

- **Read:** several ballots with different successors, acceptors that have restarted or have backed another founder, a joiner that confirms, and the gate of a successor that only some install.
  The rule looks at each member's last acceptance alone, so it does not matter how many successors were proposed. The Spin model still has only one.
- **Random stories, which are not kept.** Groups of three to six, under traffic and both kinds of delivery, admitted members again while coordinators crashed or were cut off in up to two earlier ballots, and acceptors and joiners were kept from
  the decision. Then most of the others crashed, and it all happened a second time. None of 5,416 broke a promise, and the rule gave *nothing lost* about 680 times where true witnesses were too few. With mistake 132, 19 of 470 broke *origin*.
  Rosters did not change in these.
- **Real caches** of three and five, with 12 MB of state, under four buyers who raced for seats. A member was paused until it was evicted, and one to three servers were killed while it learnt or as the flush that admits it began.
  In 150 rounds, 58 of them at `stable`, no seat of 655,000 was sold twice. 88 rounds formed anew with *nothing lost*, and had every confirmed sale. No single crash halted a group of three. How many rounds needed this rule was not counted.

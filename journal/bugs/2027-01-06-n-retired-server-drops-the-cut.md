# A retired server threw away the only copy of committed sales

**How it showed.** An independent tester of the operator's tools took a off a roster of a, b and c, at `answer_at = "committed"`, while c was behind. Then b crashed, and c paused for 4 s or only had a thin path. Most of the confirmed sales were lost to that one crash, six times of six.

**Causes.** A server that no roster listed served the cut for 3 s, and then left even if it was still needed. The model in `spec/handover.pml` has no such deadline. Reading the code showed a second way: it also left as soon as it had confirmed a founder, which is just before that founder fetches from it.

**Fix.** Both exits are gone (`departure.rs`). It stays until it sees a majority in the next view, a later view, or a primary of another epoch. Only servers that it names count for the first two.

**That was not enough.** With the thin path the tester's script still lost sales in about one run of five. TCP had backed off between a and c, b was restarted meanwhile, and c formed the group anew without waiting for a, which nothing named any more. Now a server that lacks the cut names the members that left the roster with it (`HeldState::leavers`). If it has not even heard the decision, and has the best state, its view still names them (`Answers::unended_views`). Both only add to those who are waited for.

**A server that is asked to leave**, as by SIGTERM, had the same 3 s. It now stays while the next view is fetching from it, for up to 20 s. It cannot wait for a silent member with no limit: it cannot tell a pause from the whole group being stopped, and would then never exit. That remainder is a known issue, and the documents now say that such an exit counts as a crash.

The same tester noticed that the 20 s for which a leaver waits for other applications grew with `evict_after_ms`, up to 200 s. It no longer grows.

**Tests.** The stories in `retiring.rs`. Four fail without the fix, and `a_leaver_keeps_the_cut_for_a_member_that_is_paused` showed the remainder, which [has since been narrowed](2027-01-06-o-leavers-go-too-soon.md).

**Cost.** A retired server keeps its state in memory for as long as its group is stopped or out of its reach. If the others all reboot meanwhile, `force` founds the group from that state. SIGTERM can take 20 s longer beside a slow member. If a group loses its majority just as a server is retired, and that server is dead too, the group waits for `force --gone` where it used to go on and say that data may have been lost. A standing has one more field, which is part of protocol version 4.

**Who tried to break it.** A second independent tester stopped a server beside a member on a thinner path, and found that [the leave can evict that member](2027-01-06-n-leave-evicts-the-third.md).

**What the models have of it.** No model was changed. `spec/check quick` was run afterwards, and every search gave the result that `checks.txt` expects. That says little about this fix:

- `handover` has the rule that a leaver stays until a majority has installed the next view (`leaver_waits`), and fails without it. It has no time, so it has no deadline for a leave, and it has no forming anew.
- `reconfiguration` has the rule that a record names nobody once a later one is known, without the two exceptions that were added here. It has neither `HeldState::leavers` nor `Answers::unended_views`, and no chunks, so it can show neither the loss nor its cure. That the exceptions keep its properties is argued, since they only add to those who are waited for, and is not checked.
- `forming` has one roster, and `salvage` has one view, so neither has a retired server that holds the cut of the view before.
- No model shows that the added wait ends. Only the stories and the simulator's seeds exercise it.

# Two known issues that deleting a rule cured

A model reviewer traced both, and proposed the deletions. Each story was an expected failure, and now passes unchanged.

**A slow joiner set the pace for good if its donor had once been slow too.** A donor that waited for a learner counted itself as overloaded, and an overloaded donor waits for a slow learner. The first rule is gone. An overloaded group may take longer to regain a member. Test: `a_slow_joiner_sets_the_pace_only_while_its_donor_is_slow_too`.

**A member that never heard of a move ignored its joiners' word of the decision.** On promising a ballot it noted only the roster that it wanted, or found approved. It now notes every roster that a member wants. So one member's wrong file gets the servers in it heeded until that flush ends, which matters only if one of them lies. A member that has heard no other's wish still waits for the new file. Test: `a_member_that_never_heard_of_a_move_takes_a_decision_from_its_joiners`.

**An attempt that failed.** A leaver that has saved could go at once when the whole next view has crashed, which cures `a_leaver_does_not_wait_for_a_next_view_whose_members_have_all_ended`. But `a_server_that_is_leaving_with_the_best_state_is_named_until_it_has_gone` demands that it stay in just that case, so the change was not kept.

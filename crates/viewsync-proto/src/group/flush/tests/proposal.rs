use std::sync::Arc;

use super::{ballot, promise};
use crate::group::failure::Verdict;
use crate::group::flush::proposal::Promises;
use crate::group::rig::{self, A, B, C, D, E, Rig, name};
use crate::ranks::{Rank, Ranks};
use crate::status::Change;
use crate::view::tests::{configuration, view_of};
use crate::view::{Member, View};
use crate::wire::{Promise, Proposal, Sponsored};

/// What `A` proposes when the first members have made these promises.
fn propose(view: &View, made: Vec<Promise>, verdict: Verdict) -> Proposal {
    let mut promises = Promises::new(view);
    made.into_iter().enumerate().for_each(|(rank, promise)| promises.insert(rank, promise));
    promises.propose(view, A, &verdict)
}

fn members(proposal: &Proposal) -> String {
    proposal.next.members.iter().map(|member| &*member.server).collect()
}

fn learner(rank: Rank, position: &[u64]) -> Sponsored {
    let member = Member { server: name(rank), process: 2, stay: 1 };
    Sponsored { member, position: position.to_vec(), window_bytes: 1 << 20 }
}

fn silent(ranks: &[Rank]) -> Verdict {
    Verdict { silent: ranks.iter().copied().collect(), ..Verdict::default() }
}

#[test]
fn the_base_counts_only_what_a_restart_would_leave() {
    let made = Promise { synced: Some(vec![2, 3, 4]), ..promise(&[5; 3]) };
    let proposal = propose(&rig::view(3), vec![made, promise(&[3; 3])], Verdict::default());
    assert_eq!((proposal.cut, proposal.base), (vec![5; 3], vec![2, 3, 3]));
}

#[test]
fn the_cut_is_the_most_that_any_reporter_holds_and_the_base_the_least_that_any_kept_one_does() {
    let leaver = Promise { leaving: true, window_bytes: 1, ..promise(&[1, 1, 9]) };
    let made = vec![promise(&[5, 2, 3]), promise(&[4, 6, 2]), leaver];
    let proposal = propose(&rig::view(3), made, Verdict::default());
    assert_eq!((members(&proposal), proposal.next.window_bytes), ("ab".into(), 1 << 20));
    assert!(proposal.follows(&rig::view(3)));
    assert_eq!((proposal.cut, proposal.base), (vec![5, 6, 9], vec![4, 2, 2]));
    assert_eq!(proposal.changes, [(name(C), Change::Left)]);
}

#[test]
fn shares_apply_at_once_only_if_every_kept_members_application_has_taken_the_old_view() {
    for (accused, all_took_it) in [(&[][..], false), (&[C], true)] {
        let mut made = vec![promise(&[1; 3]); 3];
        made[C].has_taken_view = false;
        assert_eq!(propose(&rig::view(3), made, silent(accused)).all_have_room, all_took_it);
    }
}

#[test]
fn those_who_should_go_are_kept_only_to_make_up_a_majority_and_leavers_first() {
    let mut made = vec![promise(&[1; 5]); 5];
    made[E].leaving = true;
    for (accused, kept) in
        [(&[D][..], "abc"), (&[C, D], "abe"), (&[B, C, D], "abe"), (&[C, D, E], "abc")]
    {
        assert_eq!(members(&propose(&rig::view(5), made.clone(), silent(accused))), kept);
    }
}

#[test]
fn a_member_that_has_not_reported_is_dropped_for_the_reason_in_the_verdict() {
    let verdict = Verdict { crashed: Ranks::only(E), ..Verdict::default() };
    let proposal = propose(&rig::view(5), vec![promise(&[1; 5]); 3], verdict);
    assert_eq!(proposal.changes, [(name(D), Change::Silent), (name(E), Change::Crashed)]);
}

#[test]
fn the_value_accepted_in_the_highest_ballot_is_proposed_again() {
    let rig = Rig::new(3, A);
    let accepted = |round, cut: &[u64]| Promise {
        accepted: Some((ballot(round, B), rig.proposal(cut, B))),
        ..promise(&[9, 9, 9])
    };
    let made = vec![accepted(1, &[2, 2, 2]), accepted(3, &[3, 3, 3]), accepted(2, &[4, 4, 4])];
    let proposal = propose(&rig.view, made, Verdict::default());
    assert_eq!((proposal.cut, proposal.holders), (vec![3, 3, 3], vec![A, A, A]));
}

#[test]
fn holders_are_few_and_are_not_those_who_are_dropped_unless_nobody_else_will_do() {
    let held = [[2, 1, 1, 1, 1], [2, 2, 1, 1, 2], [2, 1, 1, 2, 1], [2, 2, 2, 2, 1]];
    let proposal = propose(&rig::view(5), held.map(|it| promise(&it)).into(), silent(&[B]));
    assert_eq!(proposal.holders, [A, D, D, D, B]);
}

#[test]
fn each_reporter_is_found_to_lack_what_it_does_not_hold_of_the_cut() {
    let mut promises = Promises::new(&rig::view(3));
    promises.insert(C, promise(&[2, 4, 1]));
    let [(C, wants)] = &promises.shortfalls(&[5, 4, 1])[..] else { panic!("one has reported") };
    assert_eq!(
        wants.iter().map(|it| (it.sender, it.first, it.last)).collect::<Vec<_>>(),
        [(A, 3, 5)]
    );
}

#[test]
fn a_learner_is_admitted_only_if_every_reporter_still_keeps_what_it_lacks() {
    for (position, expected) in [([4, 1], "abc"), ([3, 1], "ab")] {
        let donor = Promise { learners: vec![learner(C, &position)], ..promise(&[6, 1]) };
        let other = Promise { discarded: vec![4, 1], ..promise(&[6, 1]) };
        let proposal = propose(&rig::view(2), vec![donor, other], Verdict::default());
        assert_eq!(members(&proposal), expected);
        assert_eq!(proposal.base[A], 6);
    }
}

#[test]
fn a_joiner_keeps_what_another_joiner_lacks() {
    let learners = vec![learner(D, &[4, 1, 1]), learner(E, &[5, 1, 1])];
    let donor = Promise { learners, ..promise(&[6, 1, 1]) };
    let made = vec![donor, promise(&[6, 1, 1]), promise(&[6, 1, 1])];
    let proposal = propose(&rig::view(3), made, Verdict::default());
    assert_eq!((members(&proposal), proposal.base[A]), ("abcde".into(), 4));
}

#[test]
fn joiners_are_fewer_than_those_kept_and_no_server_is_listed_twice() {
    for (size, ready, expected) in [
        (1, &[B, C][..], "ab"),
        (2, &[C, D, E], "abc"),
        (3, &[D, E, 5], "abcde"),
        (3, &[C, D, D], "abcd"),
    ] {
        let mut made = vec![promise(&vec![1; size]); size];
        made[A].learners = ready.iter().map(|&rank| learner(rank, &vec![1; size])).collect();
        assert_eq!(members(&propose(&rig::view(size), made, Verdict::default())), expected);
    }
}

#[test]
fn a_server_off_the_roster_is_admitted_only_if_the_members_want_it() {
    for (desired, expected) in [(None, "abc"), (Some(configuration("abcd")), "abcd")] {
        let mut made = vec![Promise { desired, ..promise(&[1; 3]) }; 3];
        made[A].learners = vec![learner(E, &[1; 3]), learner(D, &[1; 3])];
        let proposal = propose(&view_of("abc", "abc"), made, Verdict::default());
        assert_eq!(members(&proposal), expected);
        assert_eq!(proposal.next.configuration, configuration(expected));
    }
}

#[test]
fn a_roster_shrinks_only_once_some_reporters_application_has_taken_the_view() {
    for (taken_by, roster) in [(None, "abc"), (Some(A), "ab"), (Some(C), "ab")] {
        let desiring = |rank| Promise {
            desired: Some(configuration("ab")),
            leaving: rank == C,
            has_taken_view: taken_by == Some(rank),
            ..promise(&[1; 3])
        };
        let made = [A, B, C].map(desiring).into();
        let proposal = propose(&view_of("abc", "abc"), made, Verdict::default());
        assert_eq!(members(&proposal), "ab");
        assert_eq!(proposal.next.configuration, configuration(roster));
    }
}

#[test]
fn no_more_servers_enter_a_roster_than_it_has_room_for() {
    let old = configuration("abc");
    let absent = (0..124).map(|number| format!("s{number}").parse().unwrap());
    let nearly_full = Arc::new(old.with_roster(old.roster.iter().cloned().chain(absent)));
    let view = View { configuration: nearly_full, ..view_of("abc", "abc") };
    let mut made = vec![Promise { desired: Some(configuration("abcde")), ..promise(&[1; 3]) }; 3];
    made[A].learners = vec![learner(D, &[1; 3]), learner(E, &[1; 3])];
    assert_eq!(members(&propose(&view, made, Verdict::default())), "abcd");
}

#[test]
fn a_member_that_is_views_behind_has_room_only_if_it_says_that_its_queue_is_short() {
    for (has_short_queue, has_room) in [(None, false), (Some(false), false), (Some(true), true)] {
        let mut made = vec![promise(&[1; 3]); 3];
        made[C] = Promise { has_taken_view: false, has_short_queue, ..promise(&[1; 3]) };
        assert_eq!(propose(&rig::view(3), made, Verdict::default()).all_have_room, has_room);
    }
}

#[test]
fn a_decision_promises_room_only_if_every_kept_members_application_has_taken_the_view() {
    for (behind, has_room) in [(None, true), (Some(B), false), (Some(C), true)] {
        let report = |rank| Promise {
            leaving: rank == C,
            has_taken_view: behind != Some(rank),
            ..promise(&[1; 3])
        };
        let made = [A, B, C].map(report).into();
        let proposal = propose(&view_of("abc", "abc"), made, Verdict::default());
        assert_eq!(proposal.all_have_room, has_room);
    }
}

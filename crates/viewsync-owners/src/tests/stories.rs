//! Orders of events that the dice seldom find, and what a partition sends and when.
//!
//! Member 0 owns the even terms and member 1 the odd ones. Member 2 is the arbiter.

use super::*;

const ARBITER: usize = 2;

impl World {
    /// Delivers all that one member has sent so far to another, which is not polled.
    fn catch_up(&mut self, at: usize, from: usize) {
        while !self.members[from].out.waiting.is_empty() {
            self.seal(from);
        }
        while self.members[at].delivered[from] < self.members[from].out.sealed.len() {
            self.hold(at, from);
            self.deliver(at, from);
        }
    }

    fn waiting(&self, at: usize) -> Vec<Header> {
        self.members[at].out.waiting.iter().map(|(header, ..)| *header).collect()
    }

    /// Term 1 has opened and been fenced in its turn, and the arbiter has heard nothing of either.
    fn with_two_fences() -> World {
        let mut world = World::new(0, 3);
        world.members[1].partition.take_over();
        world.run_among(&[0, 1]);
        world.members[0].partition.take_over();
        world.poll(0);
        world
    }
}

/// The two fences have different senders, so they may come in either order.
#[test]
fn a_late_fence_of_an_earlier_term_does_not_lift_a_later_one() {
    let mut world = World::with_two_fences();
    let write = world.request(1, true).unwrap();
    world.catch_up(ARBITER, 0);
    world.catch_up(ARBITER, 1);
    world.poll(ARBITER);
    assert!(matches!(world.waiting(ARBITER)[..], [Header::Fenced(Term { number: 1, .. }, 0)]));

    world.run_among(&[1, ARBITER]);
    assert_eq!((world.members[ARBITER].log.len(), write.peek()), (2, None));
}

#[test]
fn a_reply_that_was_refused_is_sent_again_although_an_earlier_one_has_come_back() {
    let mut world = World::with_two_fences();
    world.catch_up(ARBITER, 1);
    world.poll(ARBITER);
    world.seal(ARBITER);
    world.catch_up(ARBITER, 0);
    world.poll(ARBITER);
    let (.., receipt) = world.members[ARBITER].out.waiting.pop_front().unwrap();
    receipt.set(Err(Refusal::Minority));

    world.catch_up(ARBITER, ARBITER);
    world.poll(ARBITER);
    assert!(matches!(world.waiting(ARBITER)[..], [Header::Fenced(Term { number: 1, .. }, 1)]));
}

#[test]
fn a_fence_or_a_reply_that_finds_no_room_is_tried_again_soon() {
    let mut world = World::new(0, 3);
    world.members[1].partition.take_over();
    for at in [1, ARBITER] {
        world.catch_up(at, 1);
        world.members[at].out.is_full = true;
        assert!(world.poll(at).is_some_and(|again_at| again_at > world.now));
        world.members[at].out.is_full = false;
        assert_eq!((world.poll(at), world.waiting(at).len()), (None, 1));
    }
}

#[test]
fn a_decision_that_is_half_sent_as_the_disks_fill_is_refused_and_holds_up_no_read() {
    let disk_full = SendError::Refused(Refusal::DiskFull);
    for (stage, at_first) in [Stage::Committed, Stage::Stable]
        .into_iter()
        .flat_map(|stage| [(stage, SendError::Full), (stage, disk_full)])
    {
        let mut world = World::settling_at(stage, 0, 3);
        let Member { partition, log, out, .. } = &mut world.members[0];
        out.second_piece_gets = Some(at_first);
        let large = vec![7; 3 * crate::MAX_DECISION_BYTES].into();
        let write = partition.decide(out, log, large, Apply::OnceSettled, world.now);
        out.second_piece_gets = Some(disk_full);
        world.poll(0);
        let refused = viewsync_proto::Uncommitted::Refused(Refusal::DiskFull);
        assert_eq!(write.unwrap().unwrap().peek(), Some(Err(refused)));

        for is_write in [false, true] {
            let verdict = world.request(0, is_write).unwrap();
            world.now = world.now + Duration::from_millis(100);
            world.run_among(&[0, 1, 2]);
            assert_eq!(verdict.peek(), Some(Ok(())));
        }
        world.now = world.now + Duration::from_millis(100);
        world.run_among(&[0, 1, 2]);
        assert!(world.members.iter().all(|it| it.applied == ["1 1"]));
    }
}

#[test]
fn only_a_decision_of_the_present_term_clears_its_owner_of_suspicion() {
    for (heard_from, takes_over) in [(0, true), (1, false)] {
        let mut world = World::new(0, 3);
        world.members[1].partition.take_over();
        world.run_among(&[1, ARBITER]);
        assert!(world.request(0, true).is_some());
        world.catch_up(0, 1);
        assert!(world.request(1, true).is_some());

        let Member { partition, out, .. } = &mut world.members[0];
        partition.suspect(out, world.now);
        world.now = world.now + Duration::from_secs(1);
        world.poll(0);
        world.catch_up(0, heard_from);
        let Member { partition, out, .. } = &mut world.members[0];
        partition.handle_notice(out, ARBITER, (partition.term(), Notice::Pong), world.now);
        world.poll(0);
        assert_eq!(matches!(world.waiting(0).last(), Some(Header::Fence(_))), takes_over);
    }
}

#[test]
fn a_decision_costs_one_notice_from_each_follower_and_needs_only_one_of_them() {
    let mut world = World::new(0, 5);
    let write = world.request(0, true).unwrap();
    for at in (0..5).chain(0..5) {
        world.catch_up(at, 0);
        world.poll(at);
    }
    assert!(world.members.iter().map(|it| it.out.notices.len()).eq([0, 1, 1, 0, 0]));
    world.commit(0);
    world.pass_notice(ARBITER, false);
    world.poll(0);
    assert_eq!(write.peek(), Some(Ok(())));
}

/// Until then some member may not have applied the views before, on which the answer rests.
#[test]
fn at_stable_a_views_first_read_waits_for_everyone_and_later_ones_for_a_majority() {
    let mut world = World::settling_at(Stage::Stable, 0, 3);
    for (is_write, with_two) in [(false, None), (false, Some(Ok(()))), (true, None)] {
        let verdict = world.request(0, is_write).unwrap();
        world.run_among(&[0, 1]);
        assert_eq!(verdict.peek(), with_two);
        world.run_among(&[0, 1, 2]);
        assert_eq!(verdict.peek(), Some(Ok(())));
    }
}

#[test]
fn an_owner_reminds_only_after_a_pause_and_only_of_what_is_unconfirmed() {
    let mut world = World::new(0, 5);
    assert_eq!(world.poll(0), None);
    drop(world.request(0, true).unwrap());
    world.loses_notices = true;
    world.run_among(&[0, 1, 2]);
    assert_eq!(world.members[0].out.sealed.len(), 1);
    world.now = world.poll(0).filter(|&due| due > world.now).unwrap();
    world.poll(0);
    assert_eq!(world.waiting(0).len(), 1);

    // Confirmed, though not yet committed.
    world.catch_up(1, 0);
    world.poll(1);
    world.pass_notice(1, false);
    assert_eq!(world.poll(0), None);
}

#[test]
fn a_decision_that_a_minority_left_in_doubt_is_still_settled_if_the_majority_returns() {
    let mut world = World::new(0, 3);
    let write = world.request(0, true).unwrap();
    world.members[0].partition.tenure().unwrap().doubt();
    assert_eq!(write.peek(), Some(Err(Uncommitted::InDoubt)));
    world.run_among(&[0, 1]);
    assert_eq!(write.peek(), Some(Ok(())));
}

impl World {
    fn decide(&mut self, at: usize, payload: &[u8], apply: Apply) -> Decision {
        let Member { partition, log, out, .. } = &mut self.members[at];
        partition.decide(out, log, payload.to_vec().into(), apply, self.now).unwrap().unwrap()
    }

    fn applied_lengths(&self, at: usize) -> Vec<usize> {
        self.members[at].applied.iter().map(Bytes::len).collect()
    }
}

#[test]
fn at_stable_a_decision_that_is_applied_on_delivery_is_one_broadcast_and_a_read_is_none() {
    let mut world = World::settling_at(Stage::Stable, 0, 3);
    let write = world.decide(0, b"sale", Apply::OnDelivery);
    let read = world.decide(0, b"", Apply::OnDelivery);
    world.run_among(&[0, 1]);
    assert_eq!((world.applied_lengths(1), write.peek(), read.peek()), (vec![4], None, None));
    for _ in 0..3 {
        world.now = world.now + Duration::from_secs(1);
        world.run_among(&[0, 1, 2]);
    }
    assert_eq!((write.peek(), read.peek()), (Some(Ok(())), Some(Ok(()))));
    assert_eq!(world.members[0].out.sealed.len(), 1);
}

#[test]
fn a_decision_that_must_first_be_settled_holds_back_later_ones_and_is_then_released_at_once() {
    let mut world = World::settling_at(Stage::Stable, 0, 3);
    drop(world.decide(0, b"message", Apply::PromptlyOnceSettled));
    drop(world.decide(0, b"sale", Apply::OnDelivery));
    world.run_among(&[0, 1]);
    assert!(world.members[1].applied.is_empty());
    world.run_among(&[0, 1, 2]);
    assert_eq!(world.applied_lengths(1)[0], 7);
}

#[test]
fn a_decision_that_spans_messages_is_applied_whole_or_not_at_all() {
    let large = vec![0; 2 * crate::MAX_DECISION_BYTES + 1];
    for ending in ["refusal", "takeover", "view"] {
        let mut world = World::new(0, 3);
        let cut_short = world.decide(0, &large, Apply::OnceSettled);
        (0..2).for_each(|_| world.seal(0));
        world.refuse(0);
        world.run_among(&[0, 1, 2]);
        assert!(matches!(cut_short.peek(), Some(Err(Uncommitted::Refused(_)))));
        if ending == "view" {
            assert!(world.end_view().is_empty());
            continue;
        }
        let owner = usize::from(ending == "takeover");
        world.members[owner].partition.take_over();
        world.run_among(&[0, 1, 2]);
        let whole = world.decide(owner, &large[1..], Apply::PromptlyOnceSettled);
        world.run_among(&[0, 1, 2]);
        assert_eq!((whole.peek(), world.applied_lengths(2)), (Some(Ok(())), vec![large.len() - 1]));
    }
}

#[test]
fn an_owner_that_has_been_replaced_without_knowing_answers_no_read() {
    let mut world = World::new(0, 3);
    world.members[1].partition.take_over();
    world.write_among(1, &[1, ARBITER]);
    let read = world.request(0, false).unwrap();
    for from in (0..3).cycle().take(12) {
        world.commit(0);
        world.pass_notice(from, false);
        world.poll(0);
    }
    assert_eq!(read.peek(), None);
}

impl World {
    /// Member 1 has fenced term 0, and its opening has reached nobody. The owner has begun to skip it.
    fn with_a_stalled_successor(size: usize) -> (World, Decision) {
        let mut world = World::new(0, size);
        drop(world.request(0, true).unwrap());
        world.run_among(&[0, 1, ARBITER]);
        world.members[1].partition.take_over();
        world.poll(1);
        let unsettled = world.request(0, true).unwrap();
        for at in [ARBITER, 0] {
            world.catch_up(at, 1);
            world.poll(at);
        }
        world.catch_up(1, ARBITER);
        world.poll(1);
        assert!(matches!(world.waiting(1)[..], [Header::Entry(Term { number: 1, .. }, _)]));

        for _ in 0..2 {
            world.now = world.now + Duration::from_secs(1);
            world.poll(0);
        }
        let Member { partition, out, .. } = &mut world.members[0];
        partition.handle_notice(out, ARBITER, (partition.term(), Notice::Pong), world.now);
        (world, unsettled)
    }

    fn write_among(&mut self, owner: usize, awake: &[usize]) {
        self.run_among(awake);
        let write = self.request(owner, true).expect("nobody serves the keys");
        self.run_among(awake);
        assert_eq!(write.peek(), Some(Ok(())));
    }
}

#[test]
fn a_successor_that_stalls_after_its_fence_is_skipped_and_catches_up_when_it_wakes() {
    let (mut world, unsettled) = World::with_a_stalled_successor(3);
    world.write_among(0, &[0, ARBITER]);
    assert_eq!((world.skips(), unsettled.peek()), (1, Some(Err(Uncommitted::InDoubt))));
    world.catch_up(1, 1);
    assert_eq!(world.members[1].log.term, 1);
    world.write_among(0, &[0, 1, ARBITER]);
    assert!(world.members.iter().all(|it| it.log.term == 2));
    let state = world.end_view();
    world.judge(&state);
    assert_eq!(state.len(), 3);
}

#[test]
fn a_term_whose_opening_has_reached_the_arbiter_is_not_skipped_but_taken_over() {
    let (mut world, _) = World::with_a_stalled_successor(3);
    world.catch_up(ARBITER, 1);
    world.run_among(&[0, ARBITER]);
    assert_eq!((world.skips(), world.members[0].log.term), (0, 0));
    world.catch_up(0, 1);
    world.write_among(0, &[0, ARBITER]);
    assert_eq!((world.skips(), world.members[0].log.term), (0, 2));
}

#[test]
fn an_opening_is_not_settled_by_a_majority_that_has_no_follower() {
    let (mut world, _) = World::with_a_stalled_successor(5);
    (3..5).for_each(|at| world.catch_up(at, 0));
    world.run_among(&[1, 3, 4]);
    assert!([1, 3, 4].iter().all(|&at| world.members[at].log.term == 1));
    assert!(world.request(1, true).is_none());
    world.write_among(0, &[0, ARBITER, 3]);
}

#[test]
fn an_owner_that_is_behind_loses_its_keys_only_to_a_successor_that_is_not() {
    for is_behind in [false, true] {
        let mut world = World::new(0, 3);
        let Member { partition, out, .. } = &mut world.members[1];
        partition.is_behind = is_behind;
        partition.suspect(out, world.now);
        partition.handle_notice(out, 0, (partition.term(), Notice::Behind), world.now);
        world.now = world.now + Duration::from_secs(1);
        world.poll(1);
        let Member { partition, out, .. } = &mut world.members[1];
        partition.handle_notice(out, ARBITER, (partition.term(), Notice::Pong), world.now);
        world.poll(1);
        assert_eq!(world.waiting(1).is_empty(), is_behind);
    }
}

/// Its own term may yet be skipped, so it cannot skip the next.
#[test]
#[should_panic(expected = "a stalled member holds keys up")]
// known issue: A stall in a takeover blocks keys
fn known_issue_a_stall_in_a_takeover_that_overtakes_another_holds_keys_up() {
    let mut world = World::new(0, 3);
    world.members[1].partition.take_over();
    world.loses_notices = true;
    world.run_among(&[0, 1, ARBITER]);
    world.members[0].partition.take_over();
    world.poll(0);
    (1..3).for_each(|at| world.catch_up(at, 0));
    world.loses_notices = false;
    for _ in 0..5 {
        world.now = world.now + Duration::from_secs(1);
        world.members[1].partition.take_over();
        world.run_among(&[1, ARBITER]);
    }
    assert!(world.request(1, true).is_some(), "a stalled member holds keys up");
}

/// The arbiter may have confirmed that term, and only its owner's stream says what it holds.
#[test]
#[should_panic(expected = "nobody serves the keys")]
// known issue: A stall in a takeover blocks keys
fn known_issue_an_opening_that_has_reached_only_the_witness_holds_keys_up() {
    let (mut world, _) = World::with_a_stalled_successor(3);
    world.catch_up(ARBITER, 1);
    for _ in 0..5 {
        world.now = world.now + Duration::from_secs(1);
        world.members[0].partition.take_over();
        world.run_among(&[0, ARBITER]);
    }
    world.write_among(0, &[0, ARBITER]);
}

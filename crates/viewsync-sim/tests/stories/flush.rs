//! Trouble in the middle of a view change.

use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{MS, NEVER, Path, SECOND};

use crate::stage::Stage;

#[test]
fn a_second_crash_at_any_point_of_a_flush_only_restarts_it() {
    for point in ["began a ballot", "proposed", "decided"] {
        let (mut stage, [a, b, c, d, e]) = Stage::of();
        stage.mute(e, &[c, d]);
        let message = stage.send(e);
        stage.wait(20 * MS);
        stage.vanish(e);

        stage.until_it(a, point);
        stage.crash(a);
        stage.until_view_of(&[b, c, d]);
        assert!(stage.has(c, message) && stage.has(d, message));
    }
}

#[test]
fn a_decision_that_only_its_coordinator_knew_is_reached_again() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.crash(e);
    stage.until_it(a, "decided");
    stage.isolate(a);

    stage.until_view_of(&[b, c, d]);
    assert_eq!(stage.views()[1..], [vec![a, b, c, d], vec![b, c, d]]);
}

#[test]
fn of_two_rival_coordinators_only_the_later_can_decide() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.crash(e);

    // The first proposes a view with itself in it, and freezes with the proposal still on the wire.
    stage.until_it(a, "proposed");
    stage.pause(a, true);
    stage.mute(a, &[b, c, d]);
    stage.mute(b, &[a]);

    // The second gets everyone's promise and proposes another. Then the old proposal overtakes it.
    stage.until_it(b, "proposed");
    stage.mute(b, &[c, d]);
    stage.unmute(a, &[c, d]);
    stage.wait(10 * MS);
    stage.mute(a, &[c, d]);
    stage.unmute(b, &[c, d]);
    stage.until_view_of(&[b, c, d]);

    // The first wakes to find that it was turned down.
    stage.resume(a);
    stage.wait(10 * MS);
    stage.heal();
    stage.until_view_of(&[a, b, c, d]);
    assert_eq!(stage.views()[1], [b, c, d]);
}

#[test]
fn a_cut_that_only_the_dead_held_is_never_decided() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.mute(e, &[b, c, d]);
    // A proposal brings a little of its cut along, and the first of these uses up that room.
    stage.send_bytes(e, 100_000, false).unwrap();
    let message = stage.send_bytes(e, 100_000, false).unwrap();
    stage.wait(20 * MS);
    assert!(stage.has(a, message));
    stage.vanish(e);

    // The proposal arrives, with the message in its cut. Requests for the message do not.
    stage.until_it(a, "proposed");
    stage.wait(MS + MS / 2);
    stage.vanish(a);

    stage.until_view_of(&[b, c, d]);
    assert!(!stage.has(b, message));
}

#[test]
fn leavers_serve_the_decision_until_the_rest_have_it() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.leave(d, 0);
    stage.leave(e, 0);

    // The coordinator and the two leavers are the majority that decides. Then the coordinator dies.
    stage.until_it(a, "proposed");
    stage.mute(a, &[b, c]);
    stage.until_anyone("left the view");
    stage.wait(MS);
    stage.vanish(a);

    stage.until_view_of(&[b, c]);
    assert_eq!(stage.views()[1..], [vec![a, b, c], vec![b, c]]);
}

/// The corner of promise 3.
#[test]
fn a_member_dropped_while_paused_never_claims_the_view_that_it_finds_in_its_socket() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.set_pace(d, 0, NEVER);
    let message = stage.send(a);
    stage.wait(20 * MS);

    // It is kept in view 2 and dropped in view 3, and the message becomes stable without it.
    stage.crash(e);
    stage.until_it(d, "accepted a proposal");
    stage.pause(d, false);
    stage.until(|stage| stage.outcome(message) == Some(Outcome::Stable));
    assert_eq!(stage.views()[1..], [vec![a, b, c, d], vec![a, b, c]]);

    // It wakes to the first decision, and cannot ask anyone what came after.
    stage.mute(d, &[a, b, c]);
    stage.set_pace(d, 0, 0);
    stage.resume(d);
    stage.wait(SECOND);
    assert_ne!(stage.number_at(d), Some(2));
}

#[test]
fn a_member_that_missed_the_ballot_gets_no_word_from_the_wedged() {
    let (mut stage, [a, b, c]) = Stage::with(Delivery::Safe);
    stage.isolate(c);
    stage.until_it(a, "proposed");
    stage.mute(a, &[b]);

    // The others have cut without it. It comes back on new connections, knowing nothing of that.
    stage.reset(c, a);
    stage.reset(c, b);
    stage.unmute(c, &[a, b]);
    stage.unmute(a, &[c]);
    stage.unmute(b, &[c]);
    stage.until(|stage| !stage.app(c, 0).unwrap().in_minority());
    let message = stage.send(c);
    stage.wait(20 * MS);
    assert!(!stage.has(c, message));

    stage.heal();
    stage.until_view_of(&[a, b, c]);
}

#[test]
fn a_wedged_member_confirms_no_barrier_for_those_left_behind() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.set_paths(&[a, b, c], &[d, e], Path::Cut);
    stage.until_it(a, "decided");

    // Two of the new view go on. The third has not heard, and changes sides.
    stage.set_paths(&[a, b], &[c], Path::Cut);
    stage.until(|stage| stage.number_at(a) == Some(2) && stage.app(d, 0).unwrap().in_minority());
    stage.set_paths(&[c], &[d, e], Path::Open);

    // That makes three of the five, but view 1 is over: the oracle would object to a confirmation.
    stage.until(|stage| !stage.app(d, 0).unwrap().in_minority());
    stage.begin_barrier(d, 0).unwrap();
    assert_eq!((stage.number_at(d), stage.app(d, 0).unwrap().open_barriers()), (Some(1), 1));
    stage.until(|stage| stage.app(d, 0).unwrap().open_barriers() == 0);
}

#[test]
fn a_member_that_accepted_a_cut_delivers_none_of_it_before_the_decision() {
    let (mut stage, [a, b, c, d, e]) = Stage::with(Delivery::Safe);
    stage.mute(e, &[b, c, d]);
    let message = stage.send(e);
    stage.wait(20 * MS);
    stage.vanish(e);

    // Only the coordinator holds the message. It accepts its own proposal, which nobody else sees.
    stage.until_it(a, "proposed");
    stage.isolate(a);
    stage.until_view_of(&[b, c, d]);
    assert!(!stage.has(a, message) && !stage.has(b, message));
}

#[test]
fn an_offer_of_part_of_the_cut_does_not_send_the_fetcher_to_the_wrong_holder() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.mute(e, &[c, d]);
    stage.send(e);
    stage.wait(20 * MS);
    stage.mute(e, &[a]);
    stage.send(e);
    stage.wait(20 * MS);

    // The coordinator has one chunk to offer, and is the last to get the other.
    stage.set_path(b, a, Path::Slow(10 * MS));
    stage.crash(e);
    stage.until_it(a, "proposed");
    let proposed_at = stage.now();
    stage.until_view_of(&[a, b, c, d]);
    assert!(stage.now() - proposed_at < 80 * MS);
}

#[test]
fn of_two_accepted_values_the_one_with_the_higher_ballot_is_taken_up() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.isolate(c);

    // The first coordinator accepts its own proposal, which nobody else ever sees.
    stage.until_it(a, "proposed");
    stage.isolate(a);
    stage.sever(a, b);
    stage.sever(a, c);
    stage.pause(a, true);
    stage.set_paths(&[b], &[c], Path::Open);

    // The second gets another decided, and is the only one to know.
    let second = stage.until_anyone("decided");
    stage.isolate(second);

    // The next ballot hears of both values, and must choose the one that leaves the first out.
    stage.resume(a);
    stage.set_paths(&[a], &[if second == b { c } else { b }], Path::Open);
    stage.until_it(a, "was dropped from the view");
}

#[test]
fn an_answer_to_an_earlier_barrier_does_not_confirm_a_later_one() {
    let (mut stage, [a, b, c]) = Stage::of();

    // A barrier asks whoever was quickest last time. That must not be the next coordinator.
    stage.mute(b, &[a]);
    stage.begin_barrier(a, 0).unwrap();
    stage.until(|stage| stage.app(a, 0).unwrap().open_barriers() == 0);
    stage.heal();

    // The first barrier is answered, and the asker is suspended before it hears that.
    stage.begin_barrier(a, 0).unwrap();
    stage.wait(MS + MS / 2);
    stage.isolate(a);
    stage.pause(a, true);
    stage.until_view_of(&[b, c]);

    // It wakes, begins a second barrier, and only then gets an answer to the first.
    stage.resume(a);
    stage.begin_barrier(a, 0).unwrap();
    assert_eq!(stage.app(a, 0).unwrap().open_barriers(), 2);
    stage.unmute(c, &[a]);
    stage.until(|stage| stage.app(a, 0).unwrap().open_barriers() < 2);
    assert_eq!(stage.app(a, 0).unwrap().open_barriers(), 1);
}

#[test]
fn a_promise_made_to_an_earlier_ballot_does_not_count_for_the_same_coordinators_next() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.crash(e);

    // The first coordinator is suspended, and two of the promises to it are held up on the way.
    stage.until_it(a, "began a ballot");
    stage.mute(c, &[a]);
    stage.mute(d, &[a]);
    stage.pause(a, true);

    // The second begins a ballot. The first runs just long enough to hear of it and give way.
    stage.until_it(b, "began a ballot");
    stage.mute(a, &[c, d]);
    stage.mute(c, &[b]);
    stage.mute(d, &[b]);
    for _ in 0..2 {
        stage.resume(a);
        stage.wait(4 * MS);
        stage.pause(a, true);
        stage.wait(100 * MS);
    }

    // The second gets a view decided, and dies before it can tell anyone.
    stage.unmute(c, &[b]);
    stage.unmute(d, &[b]);
    stage.mute(b, &[a]);
    stage.until_it(b, "decided");
    stage.lose_last_words(b);
    stage.crash(b);
    stage.unmute(b, &[a]);

    // The first tries again, and only now gets the old promises, which say that nothing is accepted.
    stage.resume(a);
    stage.until_it(a, "began a ballot");
    stage.unmute(c, &[a]);
    stage.unmute(d, &[a]);
    stage.wait(5 * MS);
    stage.heal();
    stage.until_anyone("took up a value that an earlier ballot may have decided");
    stage.until_view_of(&[a, c, d]);
    assert!(stage.views()[1].contains(&b), "the second's decision stands");
}

#[test]
fn a_view_is_not_handed_out_on_a_barrier_from_before_the_last_acknowledgement() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.set_pace(d, 0, 100 * MS);
    let message = stage.send(a);
    stage.until(|stage| stage.has(d, message));

    // It is kept in view 2 while its application is still working on the message.
    stage.crash(e);
    stage.wait(50 * MS);
    assert_eq!((stage.number_at(a), stage.number_at(d)), (Some(2), Some(1)));

    // It is dropped before it has finished, so the message becomes stable without it.
    stage.pause(d, true);
    stage.isolate(d);
    stage.until_view_of(&[a, b, c]);
    stage.until(|stage| stage.outcome(message) == Some(Outcome::Stable));

    stage.resume(d);
    stage.wait(SECOND);
    assert_eq!(stage.number_at(d), Some(1));
}

#[test]
fn chunks_that_are_offered_with_the_votes_spare_a_flush_any_fetch() {
    let flush_takes = |is_uneven| {
        let (mut stage, [a, b, c, d, e]) = Stage::of();
        if is_uneven {
            stage.mute(e, &[b, c, d]);
        }
        let message = stage.send(e);
        stage.wait(20 * MS);
        stage.lose_last_words(e);
        stage.vanish(e);

        stage.until_it(a, "proposed");
        let proposed_at = stage.now();
        stage.until_it(a, "decided");
        let took = stage.now() - proposed_at;
        stage.until_view_of(&[a, b, c, d]);
        assert!(stage.has(d, message));
        took
    };
    assert!(flush_takes(true) < flush_takes(false) + MS, "a fetch would add a round trip");
}

#[test]
fn members_too_far_away_to_finish_a_ballot_leave_it_to_the_others() {
    let (mut stage, everyone @ [a, b, c, d, sender, .., dead]) = Stage::bearing_freezes::<11>();
    // Paths that grow slow by degrees lengthen the timeout, so nobody finds these four silent.
    for delay in (20..=300).step_by(20) {
        stage.set_paths(&[a, b, c, d], &everyone, Path::Slow(delay * MS));
        everyone.into_iter().for_each(|server| _ = stage.send(server));
        stage.wait(300 * MS);
    }
    // The first of them is near for just long enough to take the lead.
    stage.set_paths(&[a], &everyone, Path::Open);
    stage.wait(400 * MS);
    stage.crash(dead);
    stage.until_it(a, "began a ballot");
    stage.set_paths(&[a], &everyone, Path::Slow(300 * MS));
    assert_eq!(stage.views().len(), 1);
    stage.until(|stage| stage.views().len() > 1);
    stage.send_until_stable(sender);
}

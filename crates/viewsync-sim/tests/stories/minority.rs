//! What it takes for a minority to believe that the majority is back.

use viewsync_proto::{Phase, Refusal, SendError, Why};
use viewsync_sim::{Disk, MS, Path, SECOND};

use crate::stage::Stage;

fn phase(stage: &mut Stage, server: usize) -> Phase {
    stage.status(server, 0).unwrap().phase
}

/// Freezes these servers, and then lets through all that the cut has held up.
fn heal_with_frozen(stage: &mut Stage, frozen: &[usize]) {
    frozen.iter().for_each(|&server| stage.pause(server, false));
    stage.wait(2 * SECOND);
    stage.heal();
}

#[track_caller]
fn assert_stays_in_minority(stage: &mut Stage, server: usize) {
    for _ in 0..2_000 {
        stage.wait(MS);
        assert_eq!(phase(stage, server), Phase::Minority);
        assert_eq!(stage.try_send(server, false), Err(SendError::Refused(Refusal::Minority)));
    }
}

#[test]
fn old_frames_from_frozen_peers_are_no_majority() {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.set_paths(&[a, b], &[c, d], Path::Cut);
    stage.send(a);
    stage.send(b);
    stage.wait(200 * MS);
    heal_with_frozen(&mut stage, &[a, b]);
    assert_stays_in_minority(&mut stage, d);

    stage.resume(a);
    stage.resume(b);
    stage.wait(2 * SECOND);
    stage.send_until_stable(d);
}

#[test]
fn old_answers_to_a_minoritys_own_questions_are_no_majority() {
    let (mut stage, [a, b]) = Stage::of();
    stage.mute(a, &[b]);
    stage.send(b);
    stage.wait(900 * MS);
    assert_eq!(phase(&mut stage, b), Phase::Minority);
    heal_with_frozen(&mut stage, &[a]);
    assert_stays_in_minority(&mut stage, b);
}

#[test]
fn an_echo_that_was_held_up_for_longer_than_silence_is_borne_is_no_majority() {
    let (mut stage, [a, b]) = Stage::of();
    stage.mute(b, &[a]);
    stage.until(|stage| stage.app(a, 0).unwrap().in_minority());

    // The other still hears the probes and echoes them, but is frozen by the time that those arrive.
    stage.wait(150 * MS);
    heal_with_frozen(&mut stage, &[b]);
    assert_stays_in_minority(&mut stage, a);
}

/// By its own clock, which stood still, the answers that have waited for it are fresh.
#[test]
fn a_suspended_member_does_not_take_old_answers_for_a_majority() {
    let (mut stage, [a, b, c]) = Stage::of();
    [b, c].into_iter().for_each(|other| stage.mute(other, &[a]));
    stage.send(a);
    stage.until_it(a, "cannot reach a majority, and refuses sends");
    stage.pause(a, true);
    stage.wait(5 * MS);
    [b, c].into_iter().for_each(|other| stage.pause(other, false));
    stage.wait(2 * SECOND);
    stage.heal();
    stage.resume(a);
    stage.wait(100 * MS);
    assert_eq!(stage.count("the majority is back in reach"), 0, "it left its minority");
}

#[test]
fn an_old_decision_installs_a_view_but_ends_no_minority() {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.crash(d);
    stage.until_it(a, "decided");
    stage.isolate(c);
    let before = stage.status(c, 0).unwrap().view.unwrap().id;
    stage.pause(a, false);
    stage.pause(b, false);
    stage.wait(900 * MS);
    assert_eq!(phase(&mut stage, c), Phase::Minority);
    heal_with_frozen(&mut stage, &[]);
    assert_stays_in_minority(&mut stage, c);
    assert!(stage.status(c, 0).unwrap().view.unwrap().id > before);

    stage.resume(a);
    stage.resume(b);
    stage.until_view_of(&[a, b, c]);
    stage.wait(200 * MS);
    stage.send_until_stable(c);
}

#[test]
fn two_members_on_a_slow_path_have_a_majority_or_name_each_other() {
    for back in [Path::Open, Path::Slow(300 * MS)] {
        let (mut stage, [a, b]) = Stage::of();
        stage.set_path(a, b, Path::Slow(300 * MS));
        stage.set_path(b, a, back);
        stage.wait(6 * SECOND);
        for (one, other) in [(a, b), (b, a)] {
            let status = stage.status(one, 0).unwrap();
            let names_it = stage.named(&status.waiting_for) == [(other, Why::Silent)];
            assert!(status.phase == Phase::Primary || back != Path::Open && names_it, "{status:?}");
        }
        stage.heal();
        stage.wait(2 * SECOND);
        stage.send_until_stable(a);
    }
}

/// Two pongs in a row are slow, as they would be on a long path.
#[test]
fn two_cuts_in_a_row_do_not_make_old_answers_a_majority() {
    for second_cut in [750 * MS, 900 * MS, 1_200 * MS] {
        let (mut stage, [a, b]) = Stage::of();
        stage.mute(b, &[a]);
        stage.send(a);
        stage.wait(1_200 * MS);
        stage.heal();
        stage.wait(MS / 2);
        stage.mute(b, &[a]);
        stage.wait(150 * MS);
        stage.pause(b, false);
        stage.wait(second_cut - 150 * MS);
        stage.heal();
        assert_stays_in_minority(&mut stage, a);
    }
}

/// It may be the next founder, and then only it can say that the group needs `force`.
#[test]
fn a_learner_whose_donor_is_in_a_minority_says_what_the_group_waits_for() {
    let (mut stage, [a, b, learner]) = Stage::of();
    stage.crash(learner);
    stage.until_view_of(&[a, b]);
    stage.start(learner, Disk::Empty);
    let donor = stage.until_anyone("began to feed a learner");
    let other = if donor == a { b } else { a };
    stage.pause(other, false);
    stage.wait(3 * SECOND);
    let waits = stage.status(learner, 0).unwrap().waiting_for;
    assert_eq!(stage.named(&waits), [(donor, Why::Donating), (other, Why::Silent)]);
}

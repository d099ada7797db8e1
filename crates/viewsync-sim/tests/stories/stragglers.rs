//! No one slow member delays a commit, a barrier or safe delivery, whatever its part in the view.

use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{Disk, Layout, MS, Micros, SECOND};

use crate::stage::Stage;

/// A round trip is 2 ms here. This also leaves time to go around a relay that has stopped.
const PROMPTLY: Micros = 40 * MS;

/// Every running member sends and begins a barrier, and all of it is over promptly.
#[track_caller]
fn assert_prompt(stage: &mut Stage, running: &[usize]) {
    let messages: Vec<_> = running.iter().map(|&server| stage.send(server)).collect();
    running.iter().for_each(|&server| stage.begin_barrier(server, 0).unwrap());
    stage.wait(PROMPTLY);
    for (&server, &message) in running.iter().zip(&messages) {
        assert!(stage.is_committed(0, message), "{server}'s send among {running:?}");
        assert_eq!(stage.outcome(message), None, "{server}'s send among {running:?}");
        assert_eq!(stage.app(server, 0).unwrap().open_barriers(), 0, "{server} of {running:?}");
        let missing = messages.iter().find(|&&message| !stage.has(server, message));
        assert_eq!(missing, None, "{server} of {running:?}");
    }
}

/// Pausing each member in turn covers every relay, and whoever would coordinate.
fn pause_each<const N: usize>() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, members) = Stage::with::<N>(delivery);
        let view = stage.view();
        for paused in members {
            let running: Vec<_> = members.into_iter().filter(|&it| it != paused).collect();
            stage.pause(paused, false);
            (0..3).for_each(|_| assert_prompt(&mut stage, &running));
            stage.resume(paused);
            stage.wait(SECOND / 2);
        }
        assert_eq!(stage.view(), view);
    }
}

#[test]
fn a_paused_member_of_a_small_view_holds_up_only_stability() {
    pause_each::<3>();
    pause_each::<4>();
}

#[test]
fn a_paused_member_of_a_large_view_holds_up_only_stability() {
    pause_each::<13>();
    pause_each::<40>();
}

/// The root stalls between two writes of a wave, so that one member lacks what the rest hold.
fn pause_in_mid_wave<const N: usize>() {
    for (root, missed) in [(0, 1), (1, 0), (1, 2), (2, 1)] {
        let (mut stage, members) = crate::detours::patient::<N>(Delivery::OnReceipt);
        let (root, missed, view) = (members[root], members[missed], stage.view());
        stage.mute(root, &[missed]);
        let messages = [(); 4].map(|()| stage.send_bytes(root, 40_000, false).unwrap());
        stage.wait(2 * MS);
        stage.pause(root, false);
        stage.wait(PROMPTLY);
        let is_anywhere =
            |&message: &_| members.iter().any(|&it| it != root && stage.has(it, message));
        let spread = Vec::from_iter(messages.into_iter().filter(is_anywhere));
        assert!(spread.len() > 2 && !stage.has(missed, spread[0]));

        stage.send(missed);
        stage.wait(3 * PROMPTLY);
        assert!(spread.iter().all(|&message| stage.has(missed, message)));
        assert_eq!(stage.view(), view);
    }
}

#[test]
fn what_a_paused_root_left_half_spread_reaches_the_rest() {
    pause_in_mid_wave::<3>();
    pause_in_mid_wave::<7>();
}

/// The root stalls before any answer has come, so nobody knows that a majority holds its wave.
fn pause_before_the_count<const N: usize>() {
    for (root, missed, sender) in [(0, 1, 1), (0, 1, 2), (1, 0, 0), (2, 1, 0)] {
        let (mut stage, members) = crate::detours::patient::<N>(Delivery::Safe);
        let (root, view) = (members[root], stage.view());
        stage.mute(root, &[members[missed]]);
        let message = stage.send(root);
        stage.wait(MS + MS / 2);
        stage.pause(root, false);
        stage.wait(PROMPTLY);
        assert!(members.iter().all(|&it| !stage.has(it, message)));

        stage.send(members[sender]);
        stage.wait(4 * PROMPTLY);
        assert!(members.iter().all(|&it| it == root || stage.has(it, message)));
        assert_eq!(stage.view(), view);
    }
}

#[test]
fn under_safe_delivery_another_root_commits_what_a_paused_one_left() {
    pause_before_the_count::<3>();
    pause_before_the_count::<7>();
    pause_before_the_count::<12>();
}

fn patient<const N: usize>() -> (Stage, [usize; N]) {
    Stage::from(Layout { timeouts: vec![10 * SECOND], ..Layout::plain(N, Delivery::Safe) })
}

#[test]
fn a_paused_donor_holds_up_only_stability() {
    let (mut stage, [a, b, c, joiner]) = patient();
    stage.restart(joiner, Disk::Kept);
    stage.until_view_of(&[a, b, c]);
    let donor = stage.until_anyone("began to feed a learner");
    stage.pause(donor, false);
    let running: Vec<_> = [a, b, c].into_iter().filter(|&it| it != donor).collect();
    (0..50).for_each(|_| assert_prompt(&mut stage, &running));
}

#[test]
fn a_joiner_does_not_start_a_flush_that_would_wait_for_a_paused_member() {
    let (mut stage, [a, b, c, joiner]) = patient();
    stage.restart(joiner, Disk::Kept);
    stage.until_view_of(&[a, b, c]);
    let donor = stage.until_anyone("began to feed a learner");
    let paused = if donor == c { b } else { c };
    stage.wait(100 * MS);
    stage.pause(paused, false);
    let running: Vec<_> = [a, b, c].into_iter().filter(|&it| it != paused).collect();
    (0..75).for_each(|_| assert_prompt(&mut stage, &running));
    stage.resume(paused);
    stage.until_view_of(&[a, b, c, joiner]);
}

/// Pauses a member, and returns the part of the budget that a sender commits before it has to wait.
fn run_past_a_pause(was_busy: bool) -> f64 {
    let (mut stage, [a, _, c]) = patient();
    let (mut sent, size) = (Vec::new(), 16 << 10);
    for _ in 0..if was_busy { 400 } else { 0 } {
        stage.send_bytes(a, size, false).unwrap();
        stage.wait(5 * MS);
    }
    stage.pause(c, false);
    while sent.last().is_none_or(|&last| stage.is_committed(0, last)) {
        sent.push(stage.send_bytes(a, size, false).unwrap());
        stage.wait(5 * MS);
    }
    stage.resume(c);
    stage.until(|stage| sent.iter().all(|&it| stage.outcome(it) == Some(Outcome::Stable)));
    assert_eq!(stage.views().len(), 1);
    (sent.len() * size) as f64 / stage.layout().servers[a].group_budget_bytes as f64
}

/// The window is a quarter of the budget. Half of it is shared equally, and half goes to the busy.
#[test]
fn a_sender_runs_on_past_a_paused_member_as_far_as_its_share_goes_and_then_waits() {
    let [quiet, busy] = [false, true].map(run_past_a_pause);
    assert!((0.04..0.05).contains(&quiet), "{quiet}");
    assert!((0.125..0.25).contains(&busy), "{busy}");
}

#[test]
fn to_acknowledge_an_earlier_view_makes_none_of_its_messages_stable() {
    let (mut stage, [sender, _, slow, first, second]) = Stage::backing_off_with(10 * SECOND);
    stage.set_pace(slow, 0, 500 * MS);
    stage.crash(first);
    stage.until(|stage| stage.view().members.len() == 4);
    let sale = stage.send(sender);
    stage.wait(10 * MS);
    stage.crash(second);
    stage.until(|stage| stage.view().members.len() == 3);

    // The slow application finishes with the view of four when its server is already in the next.
    stage.until(|stage| stage.is_stable(sale));
    assert!(stage.has(slow, sale));
}

//! One measure of lag decides who is evicted, and who is let back in.

use viewsync_sim::{Disk, MS, Micros, NEVER, SECOND};

use crate::durable::after_a_sale;
use crate::stage::Stage;

const GAP: Micros = 10 * MS;

/// Sends at just the rate of an application whose pace is `GAP`, so that its lag stays as it is.
fn send_steadily(stage: &mut Stage, sender: usize, span: Micros) {
    for _ in 0..span / GAP {
        stage.send(sender);
        stage.wait(GAP);
    }
}

fn put_behind(stage: &mut Stage, sender: usize, slow: usize, lag: Micros) {
    stage.set_pace(slow, 0, NEVER);
    send_steadily(stage, sender, lag);
    stage.set_pace(slow, 0, GAP);
}

#[test]
fn a_member_is_evicted_only_once_it_is_half_a_second_behind() {
    for (lag, views) in [(250 * MS, 1), (450 * MS, 1), (550 * MS, 2)] {
        let (mut stage, [a, _, c]) = Stage::of();
        put_behind(&mut stage, a, c, lag);
        send_steadily(&mut stage, a, 5 * SECOND);
        assert_eq!(stage.views().len().min(2), views, "at a lag of {lag} µs");
    }
}

#[test]
fn a_learner_is_admitted_if_a_member_with_its_lag_would_stay() {
    for (lag, members) in [(80 * MS, 3), (400 * MS, 3), (600 * MS, 2)] {
        let (mut stage, [a, _, c]) = Stage::of();
        stage.restart(c, Disk::Kept);
        stage.until_it(c, "a learner is ready to be admitted");
        put_behind(&mut stage, a, c, lag);
        send_steadily(&mut stage, a, 5 * SECOND);
        assert_eq!([stage.view().members.len(), stage.views().len()], [members; 2], "at {lag} µs");
    }
}

#[test]
fn a_disk_that_would_be_evicted_again_stays_out_until_it_is_quick() {
    let (mut stage, all @ [a, _, c], _) = after_a_sale::<3>();
    stage.set_sync_time(c, 300 * MS);
    send_steadily(&mut stage, a, 30 * SECOND);
    assert_eq!(stage.views().len(), 2);
    stage.set_sync_time(c, MS);
    send_steadily(&mut stage, a, 3 * SECOND);
    assert_eq!(stage.view().members.len(), all.len());
}

fn is_a_donor_evicted_for(capture: Micros) -> bool {
    let (mut stage, all @ [.., e]) = Stage::of::<5>();
    stage.crash(e);
    stage.wait(SECOND);
    stage.start(e, Disk::Kept);
    let donor = stage.until_anyone("began to feed a learner");
    // It takes the request at its first turn, and would acknowledge it at the second.
    stage.set_pace(donor, 0, 2 * MS);
    stage.wait(3 * MS);
    let sender = all.into_iter().find(|&it| it != donor).unwrap();
    put_behind(&mut stage, sender, donor, capture);
    stage.set_pace(donor, 0, 0);
    send_steadily(&mut stage, sender, SECOND);
    stage.views().iter().any(|it| !it.contains(&donor))
}

#[test]
fn a_donor_is_not_evicted_for_capturing_a_snapshot_unless_it_hangs() {
    assert_eq!(
        [1200 * MS, 2800 * MS, 4 * SECOND].map(is_a_donor_evicted_for),
        [false, false, true]
    );
}

/// Until it ends, it looks just like a hang, and nothing becomes stable meanwhile.
#[test]
#[should_panic(expected = "a healthy donor is evicted")]
// known issue: A slow snapshot evicts its donor
fn known_issue_a_donor_keeps_its_place_however_long_its_capture_takes() {
    assert!(!is_a_donor_evicted_for(6 * SECOND), "a healthy donor is evicted");
}

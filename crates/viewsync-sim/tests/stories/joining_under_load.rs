//! A join finishes at its first attempt whatever holds it back, and costs the senders no more than it must.

use std::sync::atomic::Ordering;

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Micros, Path, SECOND};

use crate::stage::Stage;

const JOINER: usize = 2;

/// A budget of 4 MiB, so that a feed holds 1 MiB.
fn layout(servers: usize, state_mib: usize, has_disk: bool) -> Layout {
    let mut layout = Layout::plain(servers, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 4 << 20);
    let (spill_records, read_ahead_bytes) = (has_disk.then_some(100_000), 256 << 10);
    layout.spills_fail = false;
    Layout { snapshot_ballast: state_mib << 20, spill_records, read_ahead_bytes, ..layout }
}

fn begin<const N: usize>(layout: Layout, delay: Micros) -> Stage {
    let (mut stage, everyone) = Stage::from::<N>(layout);
    stage.set_paths(&everyone, &[JOINER], Path::Slow(delay));
    stage.restart(JOINER, Disk::Kept);
    stage
}

/// Two members each offer so much every millisecond. Returns the share of that which was accepted.
fn load(stage: &mut Stage, bytes: usize, span: Micros) -> f64 {
    let mut accepted = 0;
    for _ in 0..span / MS {
        accepted += [0, 1].map(|it| stage.send_bytes(it, bytes, false)).iter().flatten().count();
        stage.wait(MS);
    }
    accepted as f64 / (2 * span / MS) as f64
}

fn attempts_to_finish(stage: &mut Stage, bytes: usize) -> u64 {
    let deadline = stage.now() + 20 * SECOND;
    while stage.number_at(JOINER).is_none() {
        assert!(stage.now() < deadline, "it is kept out for as long as the load lasts");
        load(stage, bytes, 10 * MS);
    }
    stage.count("began to feed a learner")
}

#[test]
fn a_joiner_with_no_disk_finishes_although_far_more_is_sent_meanwhile_than_it_can_hold() {
    let mut stage = begin::<3>(layout(3, 8, false), 0);
    assert_eq!(attempts_to_finish(&mut stage, 10_000), 1);
}

#[test]
fn a_joiner_whose_disk_fails_finishes_without_it() {
    let mut stage = begin::<3>(Layout { spill_records: Some(4), ..layout(3, 8, true) }, 0);
    assert_eq!(attempts_to_finish(&mut stage, 10_000), 2);
}

/// The first attempt leaves it a state, so the second hangs on its snapshot. Two more then end on the backlog.
#[test]
fn a_joiner_whose_disk_hangs_finishes_without_it() {
    let mut stage = begin::<3>(layout(3, 8, true), 20 * MS);
    stage.layout().disks_hang.store(true, Ordering::Relaxed);
    assert_eq!(attempts_to_finish(&mut stage, 10_000), 5);
}

#[test]
fn a_snapshot_and_the_traffic_share_a_path_that_is_too_thin_for_either() {
    let mut thin = layout(3, 2, true);
    thin.wiring.buffer_bytes = 64 << 10;
    let mut stage = begin::<3>(thin, 15 * MS);
    load(&mut stage, 5_000, 500 * MS);
    assert!(load(&mut stage, 5_000, 500 * MS) > 0.2, "the senders go on");
    assert_eq!(attempts_to_finish(&mut stage, 5_000), 1);
}

/// Its path carries 0.3 MB a second, and the others send 20.
#[test]
fn senders_keep_their_rate_beside_a_joiner_whose_path_carries_next_to_nothing() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.wiring.buffer_bytes = 32 << 10;
    let mut stage = begin::<3>(Layout { snapshot_ballast: 1 << 20, ..layout }, 100 * MS);
    assert!(load(&mut stage, 10_000, 8 * SECOND) > 0.9);
    assert!(stage.count("gave up on a learner") > 0);
}

fn senders_keep_their_rate_beside_a_slow_application(delay: Micros) {
    for pace in [20 * MS, 40 * MS, 200 * MS] {
        let mut stage = begin::<3>(layout(3, 1, true), delay);
        stage.set_pace(JOINER, 0, pace);
        let share = load(&mut stage, 4_000, 8 * SECOND);
        assert!(share > 0.95, "the senders are slowed to {share} at {pace} µs");
    }
}

#[test]
fn senders_keep_their_rate_beside_a_joiner_whose_application_could_never_keep_up() {
    senders_keep_their_rate_beside_a_slow_application(0);
}

#[test]
#[should_panic(expected = "the senders are slowed")]
// known issue: A hopeless joiner slows senders
fn known_issue_senders_keep_their_rate_beside_a_distant_joiner_that_could_never_keep_up() {
    senders_keep_their_rate_beside_a_slow_application(40 * MS);
}

#[test]
fn a_hiccup_of_a_distant_joiner_costs_the_senders_nothing_once_it_is_over() {
    let mut stage = begin::<3>(layout(3, 8, true), 20 * MS);
    load(&mut stage, 3_000, 300 * MS);
    stage.pause(JOINER, false);
    load(&mut stage, 3_000, 150 * MS);
    stage.resume(JOINER);
    load(&mut stage, 3_000, 100 * MS);
    assert_eq!(stage.count("slowed down for a learner"), 1);
    assert_eq!(load(&mut stage, 3_000, SECOND), 1.0);
    assert!(stage.number_at(JOINER).is_none(), "that was during the join");
    assert_eq!(attempts_to_finish(&mut stage, 3_000), 1);
}

#[test]
fn a_join_that_has_slowed_the_senders_outlasts_a_view_change() {
    let mut stage = begin::<5>(layout(5, 2, true), 20 * MS);
    let donor = stage.until_anyone("began to feed a learner");
    load(&mut stage, 10_000, 500 * MS);
    assert_eq!(stage.count("slowed down for a learner"), 1);
    stage.crash(if donor == 4 { 3 } else { 4 });
    assert_eq!(attempts_to_finish(&mut stage, 10_000), 1);
}

#[test]
fn a_joiner_catches_up_with_applications_that_are_as_slow_as_its_own_and_never_idle() {
    let mut stage = begin::<3>(layout(3, 1, true), 0);
    stage.servers().for_each(|server| stage.set_pace(server, 0, 20 * MS));
    assert_eq!(attempts_to_finish(&mut stage, 4_000), 1);
}

#[test]
fn a_slow_joiner_sets_the_pace_only_while_its_donor_is_slow_too() {
    let mut stage = begin::<3>(layout(3, 0, true), 0);
    let donor = stage.until_anyone("began to feed a learner");
    stage.set_pace(JOINER, 0, 380 * MS);
    for donor_takes in [0, 70 * MS] {
        stage.set_pace(donor, 0, donor_takes);
        for turn in 0..25 {
            stage.send_bytes(turn % 2, 20_000, false).unwrap();
            stage.wait(80 * MS);
        }
    }
    stage.set_pace(donor, 0, 0);
    let message = stage.send(0);
    stage.wait(5 * SECOND);
    assert!(stage.is_stable(message), "the group keeps the joiner's pace");
}

#[test]
#[should_panic(expected = "the senders wait for the joiner")]
// known issue: A joiner with no disk blocks senders
fn known_issue_senders_go_on_while_a_joiner_with_no_disk_slowly_loads_its_snapshot() {
    let mut stage = begin::<3>(layout(3, 8, false), 0);
    stage.set_pace(JOINER, 0, 40 * MS);
    load(&mut stage, 4_000, SECOND);
    assert!(load(&mut stage, 4_000, 5 * SECOND) > 0.0, "the senders wait for the joiner");
}

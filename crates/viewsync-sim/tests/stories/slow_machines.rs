//! A member on a slow machine keeps its place for as long as it can keep up, and no longer.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, Micros, NEVER, SECOND};

use crate::stage::Stage;

const BUDGET_BYTES: usize = 4 << 20;
const QUICK_WRITE: Micros = 20 * MS;

fn durable_layout() -> Layout {
    Layout { durable: true, starts_by_itself: false, ..Layout::plain(5, Delivery::OnReceipt) }
}

/// A group is started whose first checkpoints take about a second. That of its last server has slower writes.
fn begin_beside_a_slow_disk(write_takes: Micros) -> (Stage, usize) {
    let mut stage = Stage::boot(Layout { snapshot_ballast: 56 << 20, ..durable_layout() });
    (0..4).for_each(|server| stage.set_write_time(server, QUICK_WRITE));
    stage.set_write_time(4, write_takes);
    stage.init(0, &[]);
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    (stage, 4)
}

/// Does `step` until a view has been changed, and returns how long that took. It gives up after `span`.
fn evicts_after(stage: &mut Stage, span: Micros, step: impl Fn(&mut Stage)) -> Option<Micros> {
    let began = stage.now();
    while stage.views().len() == 1 && stage.now() < began + span {
        step(stage);
    }
    (stage.views().len() > 1).then(|| stage.now() - began)
}

fn rest(stage: &mut Stage) {
    stage.wait(10 * MS);
}

#[test]
fn a_first_checkpoint_may_take_four_times_as_long_as_the_others() {
    let (mut stage, _) = begin_beside_a_slow_disk(4 * QUICK_WRITE);
    let (sale, took) = (stage.send(0), stage.time_to_stable(0));
    assert!(stage.is_stable(sale) && took > 3500 * MS, "it was stable after {took} µs");
    assert_eq!(evicts_after(&mut stage, 10 * SECOND, rest), None);
}

#[test]
fn a_first_checkpoint_that_crawls_is_given_five_seconds() {
    let (mut stage, slow) = begin_beside_a_slow_disk(15 * QUICK_WRITE);
    assert!(evicts_after(&mut stage, 5600 * MS, rest).is_some());
    assert!(!stage.views()[1].contains(&slow));
}

#[test]
fn a_starved_member_has_two_seconds_more_for_its_first_checkpoint() {
    let (mut stage, slow) = begin_beside_a_slow_disk(QUICK_WRITE / 2);
    let freeze = |stage: &mut Stage| {
        stage.pause(slow, false);
        stage.wait(52 * MS);
        stage.resume(slow);
        stage.wait(7 * MS);
    };
    assert_eq!(evicts_after(&mut stage, 5600 * MS, freeze), None);
    assert!(!stage.has_log(slow, 0));
    assert_eq!(evicts_after(&mut stage, 5 * SECOND, freeze), None);
    assert!(stage.has_log(slow, 0));
}

#[test]
fn a_first_checkpoint_that_stops_is_given_no_longer_than_any_hang_after_a_shared_backlog() {
    let (mut stage, slow) = begin_beside_a_slow_disk(QUICK_WRITE);
    stage.wait(500 * MS);
    stage.set_write_time(slow, 60 * SECOND);
    assert!(evicts_after(&mut stage, 2800 * MS, rest).is_some());
    assert!(!stage.views()[1].contains(&slow));
}

/// Its window is a mebibyte, and its members are in order of rank.
fn narrow(layout: Layout) -> (Stage, [usize; 5]) {
    let mut layout = Layout { records_between_checkpoints: 1 << 20, ..layout };
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = BUDGET_BYTES);
    Stage::from(layout)
}

/// More than a member can take that is 100 ms behind.
fn flood(sender: usize) -> impl Fn(&mut Stage) {
    move |stage| {
        _ = stage.send_bytes(sender, 16 << 10, false);
        stage.wait(2 * MS);
    }
}

#[test]
fn a_slow_disk_may_hold_a_burst_back_for_two_seconds() {
    let evicted_in_burst = |burst: Micros| {
        let (mut stage, [a, .., e]) = narrow(durable_layout());
        stage.set_sync_time(e, 120 * MS);
        evicts_after(&mut stage, burst, flood(a)).or(evicts_after(&mut stage, 3 * SECOND, rest))
    };
    assert_eq!([1500 * MS, 3 * SECOND].map(|it| evicted_in_burst(it).is_some()), [false, true]);
}

#[test]
fn a_slow_application_that_holds_a_sender_back_goes_in_half_a_second() {
    let (mut stage, [a, .., e]) = narrow(Layout::plain(5, Delivery::OnReceipt));
    stage.set_pace(e, 0, 20 * MS);
    assert!(evicts_after(&mut stage, 700 * MS, flood(a)).is_some());
}

#[test]
fn a_window_that_one_member_fills_is_not_held_against_another() {
    let (mut stage, [a, b, c, behind, stuck]) = narrow(Layout::plain(5, Delivery::OnReceipt));
    let send = |stage: &mut Stage| {
        _ = stage.send_bytes(a, 2 << 10, false);
        stage.wait(10 * MS);
    };
    stage.set_pace(behind, 0, NEVER);
    evicts_after(&mut stage, 150 * MS, send);
    stage.set_pace(behind, 0, 10 * MS);
    evicts_after(&mut stage, SECOND, send);
    stage.set_pace(stuck, 0, NEVER);
    evicts_after(&mut stage, 2 * SECOND, send);
    assert_eq!(stage.views()[1..], [[a, b, c, behind]]);
}

/// A member runs for 5 ms of each 125, which is time enough for two messages. So many are sent meanwhile.
fn send_beside_frozen(sender: usize, frozen: usize, count: u64) -> impl Fn(&mut Stage) {
    move |stage| {
        stage.pause(frozen, false);
        for _ in 0..count {
            stage.send(sender);
            stage.wait(120 * MS / count);
        }
        stage.resume(frozen);
        stage.wait(5 * MS);
    }
}

#[test]
fn a_starved_member_that_is_always_behind_may_touch_the_limit_but_not_stay_there() {
    let (mut stage, [a, .., e]) = Stage::of::<5>();
    stage.set_pace(e, 0, 2 * MS);
    let mut play = |(count, ms)| evicts_after(&mut stage, ms * MS, send_beside_frozen(a, e, count));
    let spell = [(1, 1000), (4, 125), (2, 3000), (4, 500), (1, 1500)];
    assert_eq!(spell.map(&mut play), [None; 5]);
    assert!(play((4, 3500)).is_some());
}

#[test]
fn a_starved_member_whose_lag_keeps_growing_goes_two_seconds_after_it_fell_behind() {
    let (mut stage, [a, .., e]) = Stage::of::<5>();
    stage.set_pace(e, 0, 2 * MS);
    assert_eq!(evicts_after(&mut stage, SECOND, send_beside_frozen(a, e, 1)), None);
    assert!(evicts_after(&mut stage, 2300 * MS, send_beside_frozen(a, e, 10)).is_some());
}

#[test]
fn an_application_that_blocks_its_server_earns_no_time_by_that() {
    let (mut stage, [a, .., e]) = Stage::of::<5>();
    let send = |stage: &mut Stage| {
        stage.pause(e, false);
        stage.chatter(&[a], 25 * MS);
        stage.resume(e);
        stage.wait(5 * MS);
    };
    assert_eq!(evicts_after(&mut stage, SECOND, send), None);
    stage.set_pace(e, 0, 2 * MS);
    assert!(evicts_after(&mut stage, 800 * MS, send).is_some());
}

#[test]
fn a_member_that_is_only_behind_raises_no_alarm() {
    let (mut stage, [a, .., slow]) = Stage::of::<12>();
    let send = |stage: &mut Stage| {
        stage.send(a);
        stage.wait(10 * MS);
    };
    let alarms = stage.count("raised the alarm");
    stage.set_pace(slow, 0, NEVER);
    evicts_after(&mut stage, 250 * MS, send);
    stage.set_pace(slow, 0, 10 * MS);
    assert_eq!(evicts_after(&mut stage, 3 * SECOND, send), None);
    assert_eq!(stage.count("raised the alarm"), alarms);
}

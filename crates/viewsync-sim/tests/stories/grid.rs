//! A large view, whose chunks cross the row of hubs or their sender's own, and go along the columns.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, Micros, NEVER, Path, SECOND};

use crate::sources::{ALARM, TURNED};
use crate::stage::Stage;

/// A chunk takes two or three hops, and so does its acknowledgement.
const EIGHT_HOPS: Micros = 8 * MS;

/// Sends 8 MB a second.
fn load(stage: &mut Stage, sender: usize, span: Micros) {
    for _ in 0..span / (5 * MS) {
        stage.send_bytes(sender, 40_000, false).unwrap();
        stage.wait(5 * MS);
    }
}

/// Fourteen members in rows of four, so that the last row is short.
fn grid(delivery: Delivery) -> (Stage, [usize; 14]) {
    let (mut stage, ranks) = Stage::with(delivery);
    load(&mut stage, ranks[13], SECOND / 2);
    (stage, ranks)
}

/// A group at rest, in which every member has just seen enough traffic to take to the rows.
pub fn on_the_rows<const N: usize>(delivery: Delivery) -> (Stage, [usize; N]) {
    let (mut stage, ranks) = Stage::with(delivery);
    for turn in 0..300 {
        stage.send_bytes(ranks[turn % N], 40_000, false).unwrap();
        stage.wait(MS);
    }
    stage.wait(40 * MS);
    assert_eq!(stage.count("turned to the rows, since the traffic is heavy"), N as u64);
    (stage, ranks)
}

/// The longest that any of a burst of light sends takes to become stable.
fn slowest_send(stage: &mut Stage, senders: &[usize]) -> Micros {
    let (mut unstable, mut slowest) = (Vec::new(), 0);
    stage.wait(100 * MS);
    for _ in 0..100 {
        unstable.extend(senders.iter().map(|&sender| (stage.now(), stage.send(sender))));
        stage.wait(MS / 2);
        unstable.retain(|&(_, message)| !stage.is_stable(message));
        slowest = slowest.max(unstable.first().map_or(0, |&(sent_at, _)| stage.now() - sent_at));
    }
    slowest
}

#[test]
fn heavy_traffic_takes_the_rows_and_light_traffic_the_hubs_again() {
    let (mut stage, [.., sender]) = on_the_rows::<14>(Delivery::OnReceipt);
    let by_rows = stage.time_to_stable(sender);
    stage.wait(2 * SECOND);
    let by_hubs = stage.time_to_stable(sender);
    assert!(by_rows < EIGHT_HOPS && by_rows + MS < by_hubs, "{by_rows} and {by_hubs} µs");
}

/// Each hop takes a millisecond, and may wait for a pass. Passes are less than a round trip apart.
#[test]
fn no_hop_in_a_busy_grid_waits_for_more_than_one_pass() {
    let (mut stage, ranks) = on_the_rows::<14>(Delivery::OnReceipt);
    let slowest = slowest_send(&mut stage, &ranks);
    assert!(slowest < 4 * 3 * MS, "{slowest} µs on the rows");

    stage.crash(ranks[0]);
    stage.until_view_of(&ranks[1..]);
    let slowest = slowest_send(&mut stage, &ranks[1..]);
    assert!(slowest < 6 * 3 * MS, "{slowest} µs by the hubs");
}

#[test]
fn a_last_message_that_is_stuck_at_its_senders_hub_goes_along_the_rows() {
    let (mut stage, [_, hub, .., sender]) = Stage::of::<14>();
    stage.pause(hub, false);
    let message = stage.send(sender);
    stage.until_it(sender, "turned to the rows, since none of its chunks had become stable");
    assert!(!stage.is_committed(0, message));
    stage.wait(5 * MS);
    assert!(stage.is_committed(0, message));

    stage.resume(hub);
    stage.wait(2 * EIGHT_HOPS);
    assert!(stage.is_stable(message));
}

#[test]
fn acknowledgements_that_are_stuck_at_the_senders_hub_are_given_again_along_the_rows() {
    let (mut stage, ranks @ [_, hub, .., sender]) = Stage::of::<14>();
    let message = stage.send(sender);
    stage.wait(MS + MS / 2);
    stage.pause(hub, false);
    stage.until_it(sender, "turned to the rows, since none of its chunks had become stable");
    assert!(ranks.iter().all(|&it| stage.has(it, message)) && !stage.is_committed(0, message));
    stage.wait(EIGHT_HOPS);
    assert!(stage.is_committed(0, message));
}

#[test]
fn a_long_stall_costs_few_alarms() {
    let layout = Layout { timeouts: vec![10 * SECOND], ..Layout::plain(14, Delivery::OnReceipt) };
    let (mut stage, [sender, .., paused]) = Stage::from::<14>(layout);
    let before = stage.count(ALARM);
    stage.pause(paused, false);
    stage.send(sender);
    stage.wait(2 * SECOND);
    let alarms = stage.count(ALARM) - before;
    assert!((5..20).contains(&alarms), "{alarms}");
}

#[test]
fn a_stuck_application_is_not_blamed_on_the_route_while_everyone_holds_more() {
    let layout = Layout { timeouts: vec![10 * SECOND], ..Layout::plain(14, Delivery::OnReceipt) };
    let (mut stage, [.., stuck, sender]) = Stage::from::<14>(layout);
    let marks = [ALARM, "turned to the rows, since none of its chunks had become stable"];
    let before = marks.map(|mark| stage.count(mark));
    // The stream is under way first. From rest, a member's wait for its application outlasts the
    // sender's patience once.
    stage.chatter(&[sender], 200 * MS);
    stage.set_pace(stuck, 0, NEVER);
    let message = stage.send(sender);
    // With this timeout, a member that is no hub is given a quarter of a second.
    stage.chatter(&[sender], 600 * MS);
    assert!(!stage.is_stable(message));
    assert_eq!(marks.map(|mark| stage.count(mark)), before);
}

#[test]
fn a_busy_grid_with_nothing_wrong_raises_no_alarm_and_changes_no_source() {
    for (delivery, naps) in
        [(Delivery::OnReceipt, false), (Delivery::Safe, false), (Delivery::Safe, true)]
    {
        let (mut stage, ranks) = grid(delivery);
        stage.set_naps(naps);
        let before = [ALARM, TURNED].map(|mark| stage.count(mark));
        stage.chatter(&ranks, 300 * MS);
        stage.wait(300 * MS);
        assert_eq!([ALARM, TURNED].map(|mark| stage.count(mark)), before);
    }
}

#[test]
fn a_grid_that_has_come_to_rest_wakes_for_any_one_sender() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        for ((mut stage, ranks), naps) in [(grid(delivery), false), (on_the_rows(delivery), true)] {
            stage.set_naps(naps);
            for sender in ranks {
                stage.wait(40 * MS);
                let took = stage.time_to_stable(sender);
                assert!(took < 20 * MS, "{took} µs for {delivery:?}, with naps: {naps}");
            }
        }
    }
}

#[test]
fn a_grid_goes_around_any_one_stalled_link() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    for to in &ranks[..13] {
        stage.mute(ranks[13], &[*to]);
        let messages = [stage.send(ranks[1]), stage.send(ranks[13])];
        load(&mut stage, ranks[1], 150 * MS);
        assert_eq!(messages.map(|it| stage.is_stable(it)), [true; 2], "while it is stalled");
        stage.heal();
        load(&mut stage, ranks[1], 100 * MS);
    }
    assert!(stage.count(ALARM) + stage.count(TURNED) > 0);
    stage.send_until_stable(ranks[13]);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_grid_waits_for_each_members_application_and_then_for_nothing_else() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    for laggard in ranks {
        load(&mut stage, ranks[13], 200 * MS);
        stage.wait(40 * MS);
        stage.set_pace(laggard, 0, NEVER);
        let others = ranks.into_iter().filter(|&sender| sender != laggard);
        let messages: Vec<_> = others.map(|sender| stage.send(sender)).collect();
        // A different wait each time, so that no timer can always come to the rescue.
        stage.wait((60 + 2 * laggard as u64) * MS);
        assert!(!messages.iter().any(|&message| stage.is_stable(message)));
        stage.set_pace(laggard, 0, 0);
        stage.wait(2 * EIGHT_HOPS);
        assert!(messages.iter().all(|&message| stage.is_stable(message)));
    }
}

#[test]
fn a_grid_with_nothing_to_say_stops_its_passes() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    let mut steps_with = |senders: &[usize]| {
        let before = stage.steps();
        stage.chatter(senders, 500 * MS);
        stage.steps() - before
    };
    let (busy, idle) = (steps_with(&ranks[13..]), steps_with(&[]));
    assert!(4 * idle < busy, "{idle} steps when idle, and {busy} when busy");
}

#[test]
fn a_send_that_meets_a_late_word_about_an_earlier_one_goes_at_once() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    for (&to, gap) in ranks[..13].iter().flat_map(|to| (4..28).map(move |gap| (to, gap * MS))) {
        load(&mut stage, ranks[1], 20 * MS);
        stage.wait(40 * MS);
        stage.set_path(ranks[13], to, Path::Slow(5 * MS));
        stage.send(ranks[13]);
        stage.wait(gap);
        let took = stage.time_to_stable(to);
        assert!(took < 30 * MS, "{took} µs");
        stage.heal();
    }
}

/// Nobody has a reason to write, so only the sender's alarm can start a repair.
#[test]
fn a_grid_at_rest_goes_around_a_link_that_stalls_a_chunk_or_its_acknowledgement() {
    for (other, outward) in (0..13).flat_map(|other| [(other, false), (other, true)]) {
        let (mut stage, ranks) = Stage::of::<14>();
        let (from, to) = if outward { (13, other) } else { (other, 13) };
        stage.mute(ranks[from], &[ranks[to]]);
        let took = stage.time_to_stable(ranks[13]);
        assert!(took < 100 * MS, "{took} µs with nothing from {from} to {to}");
        assert_eq!(stage.views().len(), 1);
    }
}

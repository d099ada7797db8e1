//! A large view, whose chunks travel along rows and down columns.

use viewsync_proto::Delivery;
use viewsync_sim::{MS, Micros, NEVER, Path, SECOND};

use crate::sources::{ALARM, TURNED};
use crate::stage::Stage;

/// A chunk takes two hops, and so does its acknowledgement. This is twice as long.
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
fn a_busy_grid_is_as_quick_in_the_view_after_a_crash() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    stage.crash(ranks[0]);
    stage.until_view_of(&ranks[1..]);
    let slowest = slowest_send(&mut stage, &ranks[1..]);
    assert!(slowest < EIGHT_HOPS, "{slowest} µs");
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
    for (delivery, naps) in
        [(Delivery::OnReceipt, false), (Delivery::Safe, false), (Delivery::Safe, true)]
    {
        let (mut stage, ranks) = grid(delivery);
        stage.set_naps(naps);
        for sender in ranks {
            stage.wait(40 * MS);
            assert!(stage.time_to_stable(sender) < 20 * MS);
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
    assert!(stage.count(TURNED) > 0);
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

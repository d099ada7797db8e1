//! A large view under heavy traffic.

use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

/// In a tree, a leaf's chunk goes up and down, and so do the acknowledgements. A grid halves that.
const EIGHT_HOPS: Micros = 8 * MS;

fn reached(stage: &Stage, mark: &str) -> u64 {
    stage.reached().get(mark).copied().unwrap_or(0)
}

/// Sends 8 MB a second.
fn load(stage: &mut Stage, sender: usize, span: Micros) {
    for _ in 0..span / (5 * MS) {
        stage.send_bytes(sender, 40_000, false).unwrap();
        stage.wait(5 * MS);
    }
}

/// Fourteen members, so that the last row is short.
fn grid(delivery: Delivery) -> (Stage, [usize; 14]) {
    let (mut stage, ranks) = Stage::with(delivery);
    load(&mut stage, ranks[13], 3 * SECOND / 2);
    assert_eq!(reached(&stage, "changed to a grid"), 1);
    (stage, ranks)
}

/// The longest that any of a burst of light sends takes to become stable.
fn slowest_send(stage: &mut Stage, senders: &[usize]) -> Micros {
    let (mut unstable, mut slowest) = (Vec::new(), 0);
    stage.wait(100 * MS);
    for _ in 0..100 {
        unstable.extend(senders.iter().map(|&sender| (stage.now(), stage.send(sender))));
        stage.wait(MS / 2);
        unstable.retain(|&(_, message)| stage.outcome(message) != Some(Outcome::Stable));
        slowest = slowest.max(unstable.first().map_or(0, |&(sent_at, _)| stage.now() - sent_at));
    }
    slowest
}

#[test]
fn a_grid_is_handed_on_to_the_next_view_by_a_planner_that_has_died() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    stage.crash(ranks[0]);
    stage.until_view_of(&ranks[1..]);
    assert!(slowest_send(&mut stage, &ranks[1..]) < EIGHT_HOPS);
    assert_eq!(reached(&stage, "changed to a grid"), 1);
}

#[test]
fn a_grid_that_has_come_to_rest_wakes_for_any_one_sender() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks) = grid(delivery);
        for sender in ranks {
            stage.wait(40 * MS);
            let (sent_at, _) = (stage.now(), stage.send_until_stable(sender));
            assert!(stage.now() - sent_at < 20 * MS);
        }
        assert_eq!(reached(&stage, "dealt new places, since waves had stalled"), 0);
    }
}

#[test]
fn a_grid_goes_around_any_one_stalled_link() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    for to in &ranks[..13] {
        stage.mute(ranks[13], &[*to]);
        load(&mut stage, ranks[1], 150 * MS);
        stage.heal();
        load(&mut stage, ranks[1], 100 * MS);
    }
    assert!(reached(&stage, "dealt new places, since waves had stalled") > 0);
    stage.send_until_stable(ranks[13]);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_grid_is_a_tree_again_once_the_traffic_is_light() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    stage.until_it(ranks[0], "changed to a tree");
    assert!(slowest_send(&mut stage, &ranks[1..]) >= EIGHT_HOPS);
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
        let is_stable = |stage: &Stage, message| stage.outcome(message) == Some(Outcome::Stable);
        assert!(!messages.iter().any(|&message| is_stable(&stage, message)));
        stage.set_pace(laggard, 0, 0);
        stage.wait(2 * EIGHT_HOPS);
        assert!(messages.iter().all(|&message| is_stable(&stage, message)));
    }
    assert_eq!(reached(&stage, "changed to a tree"), 0);
}

#[test]
fn a_grid_with_nothing_to_say_stops_its_rounds() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    let mut steps_with = |senders: &[usize]| {
        let before = stage.steps();
        for _ in 0..500 {
            senders.iter().for_each(|&sender| _ = stage.send(sender));
            stage.wait(MS);
        }
        stage.steps() - before
    };
    let (busy, idle) = (steps_with(&ranks[13..]), steps_with(&[]));
    assert!(4 * idle < busy, "{idle} steps when idle, and {busy} when busy");
}

#[test]
fn a_round_that_ends_with_a_late_word_from_the_row_is_followed_at_once() {
    let (mut stage, ranks) = grid(Delivery::OnReceipt);
    // Sooner or later, a second send comes in the last round of the first, which brings no news.
    for (&to, gap) in ranks[..13].iter().flat_map(|to| (16..28).map(move |gap| (to, gap * MS))) {
        load(&mut stage, ranks[1], 150 * MS);
        stage.wait(40 * MS);
        stage.set_path(ranks[13], to, Path::Slow(5 * MS));
        stage.send(ranks[13]);
        stage.wait(gap);
        let (sent_at, _) = (stage.now(), stage.send_until_stable(to));
        assert!(stage.now() - sent_at < 30 * MS, "{} µs", stage.now() - sent_at);
        stage.heal();
    }
    assert_eq!(reached(&stage, "changed to a tree"), 0);
}

#[test]
fn a_grid_at_rest_goes_around_a_stalled_link_that_its_planner_does_not_wait_for() {
    for from in 1..13 {
        let (mut stage, ranks) = grid(Delivery::OnReceipt);
        stage.wait(60 * MS);
        stage.mute(ranks[from], &[ranks[13]]);
        stage.send_until_stable(ranks[13]);
        assert_eq!(stage.views().len(), 1);
    }
}

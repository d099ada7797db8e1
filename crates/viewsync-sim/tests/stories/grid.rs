//! A large view under heavy traffic.

use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{MS, Micros, SECOND};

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

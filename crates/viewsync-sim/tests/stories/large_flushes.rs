//! A large view's flush goes through relays, and its successor is stable in as few hops as the gate allows.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, Load, MS, Micros};

use crate::stage::Stage;

const HOP: Micros = MS / 4;
const SIZE: usize = 20;

fn busy() -> (Stage, [usize; SIZE]) {
    let mut layout = Layout::plain(SIZE, Delivery::OnReceipt);
    layout.wiring.latency = HOP;
    let (mut stage, ranks) = Stage::from(layout);
    stage.set_load(Some(Load { gap: MS, burst: 1, bytes: 400 }));
    stage.wait(200 * MS);
    (stage, ranks)
}

/// Three hops to promise, three to accept, three to install and greet, and then two and a half waves of four.
#[test]
fn a_send_is_stable_nineteen_hops_after_the_ballot_begins() {
    for victim in [0, 7, SIZE - 1] {
        let (mut stage, ranks) = busy();
        let relayed = stage.count("sent a request through relays");
        stage.crash(ranks[victim]);
        stage.until_anyone("began a ballot");
        let survivors = ranks.into_iter().filter(|&it| it != ranks[victim]);
        let sends = Vec::from_iter(survivors.map(|it| stage.send(it)));
        let began = stage.now();
        stage.until(|stage| sends.iter().all(|&it| stage.is_stable(it)));
        assert!(stage.now() - began <= 20 * HOP, "{} µs", stage.now() - began);
        assert_eq!(stage.count("sent a request through relays"), relayed + 2);
    }
}

/// The view's first wave, with every barrier's chunk, is behind the sends that waited.
#[test]
fn a_busy_durable_view_is_taken_before_its_first_wave_is_on_disk() {
    const SYNC: Micros = 20 * HOP;
    let mut layout = Layout { durable: true, ..Layout::plain(SIZE, Delivery::OnReceipt) };
    (layout.wiring.latency, layout.records_between_checkpoints) = (HOP, usize::MAX);
    let (mut stage, ranks) = Stage::from::<SIZE>(layout);
    ranks.into_iter().for_each(|it| stage.set_sync_time(it, SYNC));
    stage.set_load(Some(Load { gap: MS, burst: 1, bytes: 400 }));
    stage.wait(200 * MS);
    stage.crash(ranks[SIZE - 1]);
    stage.until_anyone("decided");
    let decided_at = stage.now();
    stage.until_view_of(&ranks[..SIZE - 1]);
    assert!(stage.now() - decided_at < 2 * SYNC, "{} µs", stage.now() - decided_at);
}

#[test]
fn a_relay_that_fails_at_any_step_of_a_flush_costs_only_its_own_place() {
    let faults: [fn(&mut Stage, usize); 2] =
        [|it, relay| it.crash(relay), |it, relay| it.vanish(relay)];
    for (point, fault) in ["began a ballot", "proposed", "decided"]
        .into_iter()
        .flat_map(|it| faults.map(|fault| (it, fault)))
    {
        let (mut stage, ranks @ [victim, .., relay]) = busy();
        stage.crash(victim);
        stage.until_anyone(point);
        fault(&mut stage, relay);
        stage.until_view_of(&ranks[1..SIZE - 1]);
        stage.send_until_stable(ranks[5]);
    }
}

/// The rest of its branch has accepted, and hears of the decision by being greeted in the next view.
#[test]
fn a_relay_that_pauses_with_the_decision_holds_up_no_commit() {
    let (mut stage, ranks @ [victim, .., relay]) = busy();
    stage.crash(victim);
    stage.until_anyone("decided");
    stage.pause(relay, false);
    let sends = Vec::from_iter(ranks[1..SIZE - 1].iter().map(|&it| stage.send(it)));
    stage.wait(20 * MS);
    assert!(sends.iter().all(|&it| stage.is_committed(0, it)));
}

#[test]
fn a_dead_path_from_a_relay_costs_a_flush_ten_milliseconds() {
    let (mut stage, ranks @ [victim, .., relay]) = busy();
    stage.crash(victim);
    stage.until_anyone("began a ballot");
    stage.mute(relay, &ranks[3..10]);
    let began = stage.now();
    stage.until_anyone("decided");
    assert!((10 * MS..12 * MS).contains(&(stage.now() - began)), "{} µs", stage.now() - began);
    stage.until_view_of(&ranks[1..]);
}

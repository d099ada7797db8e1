//! The time and the frames that waves take when nothing is wrong.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, Micros, NEVER, Path, SECOND};

use crate::detours::repairs;
use crate::stage::Stage;

/// A chunk takes two or three hops, and so does its acknowledgement.
const EIGHT_HOPS: Micros = 8 * MS;

/// Sends 8 MB a second.
pub fn load(stage: &mut Stage, sender: usize, span: Micros) {
    for _ in 0..span / (5 * MS) {
        stage.send_bytes(sender, 40_000, false).unwrap();
        stage.wait(5 * MS);
    }
}

/// Fourteen members in branches of unequal size.
pub fn after_load(delivery: Delivery) -> (Stage, [usize; 14]) {
    let (mut stage, ranks) = Stage::with(delivery);
    load(&mut stage, ranks[13], SECOND / 2);
    (stage, ranks)
}

/// A group at rest, just after all of its members have sent 40 MB a second between them.
pub fn after_heavy_traffic<const N: usize>(delivery: Delivery) -> (Stage, [usize; N]) {
    let (mut stage, ranks) = Stage::with(delivery);
    for turn in 0..300 {
        stage.send_bytes(ranks[turn % N], 40_000, false).unwrap();
        stage.wait(MS);
    }
    stage.wait(40 * MS);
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
fn a_large_view_waits_for_each_members_application_and_then_for_nothing_else() {
    let (mut stage, ranks) = after_load(Delivery::OnReceipt);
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
fn a_large_view_with_nothing_to_say_stops_its_waves() {
    let (mut stage, ranks) = after_load(Delivery::OnReceipt);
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
    let (mut stage, ranks) = after_load(Delivery::OnReceipt);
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

#[test]
fn a_lone_sender_of_any_rank_waits_for_no_batch_interval_and_no_other_root() {
    for (delivery, hops) in [(Delivery::OnReceipt, 4), (Delivery::Safe, 8)] {
        let (mut stage, ranks) = after_load(delivery);
        for sender in ranks {
            stage.wait(100 * MS);
            for _ in 0..5 {
                let took = stage.time_to_stable(sender);
                assert!(took < (hops + 1) * MS, "{took} µs for {delivery:?}");
            }
        }
    }
}

#[test]
fn senders_that_share_a_root_wait_for_one_batch_interval_at_most() {
    let (mut stage, ranks) = Stage::of::<14>();
    stage.crash(ranks[0]);
    stage.until_view_of(&ranks[1..]);
    let slowest = slowest_send(&mut stage, &ranks[1..]);
    assert!(slowest < 18 * MS, "{slowest} µs");
}

#[test]
fn many_senders_cost_little_more_than_one() {
    let (mut stage, ranks) = Stage::of::<14>();
    let [one, all] = [&ranks[..1], &ranks].map(|senders| {
        let before = stage.steps();
        for _ in 0..100 {
            stage.chatter(senders, MS);
            stage.wait(7 * MS);
        }
        stage.steps() - before
    });
    assert!(all < 4 * one, "{all} steps for all, and {one} for one");
}

#[test]
fn the_first_send_of_a_large_view_waits_for_no_batch_interval() {
    let (mut stage, ranks) = Stage::of::<15>();
    stage.crash(ranks[14]);
    stage.until_it(ranks[13], "installed a view");
    // A post, a wave that commits everyone's barrier, one that opens the gates, and the outcome.
    let took = stage.time_to_stable(ranks[13]);
    assert!(took < 11 * MS, "{took} µs");
}

#[test]
fn a_busy_view_with_nothing_wrong_repairs_nothing() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks) = after_load(delivery);
        let before = repairs(&stage);
        stage.chatter(&ranks, 300 * MS);
        stage.wait(300 * MS);
        assert_eq!(repairs(&stage), before);
    }
}

#[test]
fn a_burst_after_heavy_traffic_is_stable_within_twelve_hops() {
    let (mut stage, ranks) = after_heavy_traffic::<14>(Delivery::OnReceipt);
    let slowest = slowest_send(&mut stage, &ranks);
    assert!(slowest < 12 * MS, "the burst is late: {slowest} µs");
}

#[test]
fn a_large_view_that_has_only_just_come_to_rest_wakes_for_any_one_sender() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        for (mut stage, ranks) in [after_load(delivery), after_heavy_traffic(delivery)] {
            for sender in ranks {
                stage.wait(40 * MS);
                let took = stage.time_to_stable(sender);
                assert!(took < 20 * MS, "it wakes late: {took} µs for {delivery:?}");
            }
        }
    }
}

#[test]
fn a_small_durable_view_spends_waves_on_light_traffic_where_another_waits_for_company() {
    let [prompt, thrifty] = [true, false].map(|durable| {
        let layout = Layout { durable, disk_delay: 1, ..Layout::plain(7, Delivery::OnReceipt) };
        let (mut stage, ranks) = Stage::from::<7>(layout);
        stage.chatter(&ranks[3..6], 200 * MS);
        let (mut unstable, mut waits) = (Vec::new(), 0);
        for _ in 0..200 {
            unstable.extend(ranks[3..6].iter().map(|&sender| stage.send(sender)));
            stage.wait(MS);
            unstable.retain(|&message| !stage.is_stable(message));
            waits += unstable.len() as u64 * MS;
        }
        waits / 600
    });
    assert!(prompt + MS < thrifty, "{prompt} and {thrifty}");
}

#[test]
fn no_sender_of_a_large_durable_view_waits_for_a_wave_to_hear_what_is_stable() {
    let layout = Layout { durable: true, ..Layout::plain(14, Delivery::OnReceipt) };
    let (mut stage, ranks) = Stage::from::<14>(layout);
    let (mut unstable, mut waits) = (Vec::new(), [0; 14]);
    for turn in 0..400 {
        for (rank, &server) in ranks.iter().enumerate().skip(1) {
            let bytes = if rank < 4 { 1500 } else { 100 };
            unstable.push((rank, stage.send_bytes(server, bytes, false).unwrap()));
        }
        stage.wait(MS / 2);
        unstable.retain(|&(_, message)| !stage.is_stable(message));
        let is_everywhere = |message| ranks.iter().all(|&it| stage.has(it, message));
        let untold = unstable.iter().filter(|it| turn >= 200 && is_everywhere(it.1));
        untold.for_each(|&(rank, _)| waits[rank] += MS / 2);
    }
    let waits = waits.map(|it| it / 200);
    assert!(waits.iter().all(|&it| it < 5 * MS / 2), "{waits:?} µs after the last delivery");
}

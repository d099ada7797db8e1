//! When a member calls for the rows, and when it raises an alarm.

use super::*;
use crate::timing::LONGEST_STALL;

/// What a call asks for: the reason to take the rows, and whether it is an alarm.
type Asked = (Option<Reason>, bool);
const HUBS: Asked = (None, false);
const ROWS: Asked = (Some(Reason::Stall), false);
const ALARM: Asked = (None, true);
const ROWS_AND_ALARM: Asked = (Some(Reason::Stall), true);
const HEAVY: Asked = (Some(Reason::HeavyTraffic), false);

/// The calls that this member makes in this many milliseconds, and when.
fn calls_within(scene: &mut Scene, millis: u64) -> Vec<(u64, Asked)> {
    let next = |at| {
        let before = scene.spread.router.call_of(scene.me).number;
        scene.poll_after(1);
        let call = scene.spread.router.call_of(scene.me);
        (call.number > before).then_some((at, (call.for_rows, call.is_alarm)))
    };
    (1..=millis).filter_map(next).collect()
}

/// The root of twelve, whose last chunk everyone has acknowledged but for this member.
fn stuck_at(member: Rank) -> Scene {
    let mut scene = Scene::of(12, A);
    scene.send();
    let others: Vec<_> = (1..12).filter(|&it| it != member).collect();
    scene.hear(C, acks(A, &others, 2), &[]).unwrap();
    scene.poll();
    scene
}

#[test]
fn a_sender_that_is_stuck_at_a_hub_calls_for_the_rows_then_raises_ever_rarer_alarms() {
    let mut scene = stuck_at(B);
    let patience = scene.rig.timer().unwrap() as u64;
    let calls = calls_within(&mut scene, 2_000);
    let alarms = [2, 4].map(|times| (times * patience, ROWS_AND_ALARM));
    assert_eq!(calls[..3], [(patience, ROWS), alarms[0], alarms[1]]);
    assert!(calls[1..].iter().all(|it| it.1 == ROWS_AND_ALARM));
    assert!(calls.windows(2).all(|it| it[1].0 - it[0].0 <= LONGEST_STALL.as_millis() as u64));

    scene.settle();
    assert!(matches!(calls_within(&mut scene, 2_000)[..], [(_, HUBS)]));
}

#[test]
fn a_sender_that_is_stuck_at_any_other_member_keeps_to_the_hubs_and_is_slower_to_alarm() {
    let mut scene = stuck_at(5);
    assert_eq!(calls_within(&mut scene, 100), [(25, ALARM), (50, ALARM), (100, ALARM)]);
}

#[test]
fn a_sender_on_the_rows_keeps_to_them_while_the_same_stall_lasts_even_if_no_hub_is_to_blame() {
    for (answering, keeps) in [(&[B][..], true), (&[B, 5], false)] {
        let mut scene = Scene::of(12, A);
        scene.send();
        scene.hear(C, acks(A, &[C, D, 4, 6, 7, 8, 9, 10, 11], 2), &[]).unwrap();
        assert_eq!(calls_within(&mut scene, 16), [(8, ROWS), (16, ROWS_AND_ALARM)]);
        // Its own application has yet to deliver the chunk.
        scene.hear(C, acks(A, answering, 2), &[]).unwrap();
        let calls = calls_within(&mut scene, 1_000);
        assert_eq!(calls.iter().all(|it| it.1 == ROWS_AND_ALARM), keeps, "{calls:?}");
        assert_eq!(calls.last().unwrap().1, if keeps { ROWS_AND_ALARM } else { ALARM });
    }
}

#[test]
fn a_sender_raises_no_alarm_if_anothers_has_just_gone_round() {
    for (heard_after, first) in [(10, 25), (20, 50)] {
        let mut scene = stuck_at(5);
        calls_within(&mut scene, heard_after);
        scene.hear(B, alarm(B, 1), &[]).unwrap();
        assert_eq!(calls_within(&mut scene, 100)[0], (first - heard_after, ALARM));
    }
}

#[test]
fn in_a_single_row_a_stall_is_an_alarm_and_nothing_else() {
    let mut scene = Scene::of(3, A);
    scene.send();
    scene.hear(B, calling(B, 1, Some(Reason::Stall)), &[]).unwrap();
    assert_eq!(calls_within(&mut scene, 20), [(8, ALARM), (16, ALARM)]);
    assert_eq!(scene.spread.router.via(), Via::Hubs);
}

#[test]
fn a_senders_patience_is_some_round_trips_and_begins_again_when_everyone_holds_more() {
    for round_trip in [5, 20] {
        let mut scene = Scene::of(12, A);
        learn_round_trip(&mut scene, round_trip);
        scene.send();
        assert_eq!(calls_within(&mut scene, 4 * round_trip), []);
        let held = Progress { held: scene.streams.held(A), delivered: 1 };
        let acks = (1..12).map(|member| Ack::new(A, member, held)).collect();
        scene.hear(B, Data { acks, ..rig::data() }, &[]).unwrap();
        let stalls_after = calls_within(&mut scene, 250)[0].0;
        assert!((4 * round_trip..10 * round_trip).contains(&stalls_after), "{stalls_after} ms");
    }
}

#[test]
fn after_a_short_stall_a_sender_keeps_to_the_rows_for_longer_than_its_patience() {
    let mut scene = stuck_at(B);
    let patience = scene.rig.timer().unwrap() as u64;
    calls_within(&mut scene, patience);
    scene.settle();
    let calls = calls_within(&mut scene, 2_000);
    assert!(matches!(calls[..], [(at, HUBS)] if at >= 2 * patience), "{calls:?}");
}

#[test]
fn a_large_view_begins_on_the_rows_and_takes_the_hubs_once_the_root_finds_it_stable() {
    for (me, afterwards) in [(A, Via::Hubs), (B, Via::Rows)] {
        let mut scene = Scene::of(12, me);
        scene.streams = scene.rig.streams(&[]);
        scene.spread = Spread::new(scene.rig.now, scene.rig.view.clone(), me);
        scene.poll();
        assert_eq!(scene.spread.router.via(), Via::Rows);
        scene.settle();
        assert_eq!(scene.spread.router.via(), afterwards);
    }
}

#[test]
fn a_view_keeps_to_the_rows_until_every_call_for_them_is_withdrawn() {
    let mut scene = Scene::of(12, A);
    let stall = Some(Reason::Stall);
    for (member, number, reason, via) in [
        (6, 1, stall, Via::Rows),
        (7, 1, stall, Via::Rows),
        (6, 2, None, Via::Rows),
        (7, 2, None, Via::Hubs),
    ] {
        scene.hear(B, calling(member, number, reason), &[]).unwrap();
        assert_eq!(scene.spread.router.via(), via);
    }
}

/// The calls during and after a quarter of a second in which this much arrives every 4 ms.
fn calls_under_load(scene: &mut Scene, bytes: usize) -> Vec<(u64, Asked)> {
    let mut calls = Vec::new();
    for _ in 0..60 {
        scene.streams.push(4, chunk(bytes));
        calls.extend(calls_within(scene, 4));
    }
    calls.extend(calls_within(scene, 2_000));
    calls
}

#[test]
fn the_root_calls_for_the_rows_for_a_while_if_much_arrives_in_each_round_trip_or_tick() {
    for (me, round_trip, bytes, expected) in [
        (A, 4, 10_000, &[][..]),
        (A, 4, 200_000, &[HEAVY, HUBS]),
        (A, 100, 10_000, &[]),
        (B, 4, 200_000, &[]),
    ] {
        let mut scene = Scene::of(12, me);
        learn_round_trip(&mut scene, round_trip);
        scene.poll_after(10);
        scene.settle();
        let calls = calls_under_load(&mut scene, bytes);
        assert_eq!(calls.iter().map(|it| it.1).collect::<Vec<_>>(), expected);
        assert!(calls.first().is_none_or(|it| it.0 <= 4), "while the load lasts: {calls:?}");
        assert!(calls.last().is_none_or(|it| it.0 > 500), "{calls:?}");
    }
}

#[test]
fn the_longer_round_trips_of_a_stall_on_the_rows_make_no_traffic_heavy() {
    let mut scene = Scene::of(12, A);
    learn_round_trip(&mut scene, 1);
    let by_hubs = scene.spread.passes.round_trip();
    scene.hear(B, calling(B, 1, Some(Reason::Stall)), &[]).unwrap();
    learn_round_trip(&mut scene, 8);
    assert_eq!(calls_under_load(&mut scene, 40_000), []);
    scene.hear(B, calling(B, 2, None), &[]).unwrap();
    assert_eq!(scene.spread.passes.round_trip(), by_hubs);
}

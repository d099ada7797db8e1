//! A view change tells nothing of how applications are doing, so it neither costs a member its place
//! nor saves one.

use viewsync_proto::{Delivery, Format};
use viewsync_sim::{Layout, Load, MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

/// The one that hardly runs has two seconds to recover, since the majority is throttled too.
#[test]
fn a_throttled_majority_does_not_pass_for_one_that_keeps_up_in_a_new_view() {
    let (mut stage, [a, b, c, worst, crashed]) = Stage::of();
    stage.set_load(Some(Load { gap: 10 * MS, burst: 1, bytes: 16 }));
    for turn in 0..12 {
        [a, b, c, worst].into_iter().for_each(|server| stage.pause(server, false));
        stage.wait(160 * MS);
        [a, b, c].into_iter().for_each(|server| stage.resume(server));
        stage.wait(50 * MS);
        stage.resume(worst);
        if turn == 9 {
            stage.crash(crashed);
        }
        stage.wait(30 * MS);
    }
    stage.wait(SECOND);
    assert_eq!(stage.views()[1..], [[a, b, c, worst]]);
}

/// For so long, the first server sends five messages a second, and each `gap` one of the last four
/// leaves, to join again soon after.
fn come_and_go(stage: &mut Stage, ranks: [usize; 9], gap: Micros, span: Micros) {
    let mut restless: [usize; 4] = *ranks.last_chunk().unwrap();
    for since in (0..span).step_by(10 * MS as usize) {
        if since % (200 * MS) == 0 {
            stage.send(ranks[0]);
        }
        if since % gap == 0 {
            let_the_next_leave(stage, &mut restless);
        }
        stage.wait(10 * MS);
    }
}

fn let_the_next_leave<const N: usize>(stage: &mut Stage, restless: &mut [usize; N]) {
    restless.rotate_left(1);
    restless.iter().for_each(|&server| stage.join(server, 0));
    if stage.views().last().unwrap().contains(&restless[0]) {
        stage.leave_without_waiting(restless[0], 0);
    }
}

/// Whether a member is dropped within `span`, if its application takes `slow` over each event, and the
/// others take `pace`.
fn is_dropped(slow: Micros, pace: Micros, gap: Micros, span: Micros) -> bool {
    let (mut stage, ranks @ [_, laggard, ..]) = Stage::of::<9>();
    ranks.into_iter().for_each(|server| stage.set_pace(server, 0, pace));
    stage.set_pace(laggard, 0, slow);
    come_and_go(&mut stage, ranks, gap, span);
    stage.views().iter().any(|view| !view.contains(&laggard))
}

#[test]
fn a_hung_application_is_evicted_however_quickly_views_follow_each_other() {
    for gap in [50 * MS, 300 * MS] {
        assert!(is_dropped(NEVER, 0, gap, SECOND), "beside idle members, each {gap} µs");
        assert!(is_dropped(NEVER, 60 * MS, gap, 4 * SECOND), "beside busy ones, each {gap} µs");
    }
}

#[test]
fn an_application_that_is_outpaced_is_evicted_though_the_view_keeps_changing() {
    assert!(is_dropped(300 * MS, 60 * MS, SECOND, 5 * SECOND));
}

#[test]
fn applications_that_hang_together_keep_their_places_however_quickly_views_follow_each_other() {
    let (mut stage, ranks) = Stage::of();
    let stayers = &ranks[..5];
    for pace in [NEVER, MS] {
        stayers.iter().for_each(|&server| stage.set_pace(server, 0, pace));
        come_and_go(&mut stage, ranks, 300 * MS, 4 * SECOND);
    }
    assert!(stage.views().iter().all(|view| stayers.iter().all(|it| view.contains(it))));
}

#[test]
fn a_wait_at_the_gate_of_a_view_does_not_pardon_an_application_that_is_far_behind() {
    for slow in [250 * MS, 300 * MS, 600 * MS] {
        assert!(is_dropped(slow, 30 * MS, 100 * MS, 4 * SECOND), "at {slow} µs for each event");
    }
}

/// The views take them to about all that they can do, and one that gives a snapshot falls behind by that.
#[test]
fn equal_applications_with_no_time_to_spare_keep_their_places_while_others_come_and_go() {
    for (pace, send_gap, gap) in [(60, 100, 500), (40, 80, 100), (90, 150, 500), (20, 33, 100)] {
        let (mut stage, ranks) = Stage::of::<9>();
        let mut restless = *ranks.last_chunk::<4>().unwrap();
        ranks.into_iter().for_each(|server| stage.set_pace(server, 0, pace * MS));
        for millis in 0..12_000 {
            if millis % send_gap == 0 {
                stage.send(ranks[0]);
            }
            if millis % gap == gap - 1 {
                let_the_next_leave(&mut stage, &mut restless);
            }
            stage.wait(MS);
        }
        let has_stayers = |view: &Vec<usize>| ranks[..5].iter().all(|it| view.contains(it));
        assert!(stage.views().iter().all(has_stayers), "at {pace} ms, with a leave each {gap}");
    }
}

/// A donor has one event more to work off than the rest, and that takes longer than a brief strain lasts.
#[test]
fn equal_applications_keep_their_places_though_some_clear_a_backlog_sooner() {
    for gap in [100, 300, 1000] {
        let (mut stage, ranks) = Stage::of::<9>();
        let mut restless: [usize; 2] = *ranks.last_chunk().unwrap();
        ranks.into_iter().for_each(|server| stage.set_pace(server, 0, 300 * MS));
        for millis in (0..12_000).step_by(10) {
            if millis % 1000 == 0 {
                stage.send(ranks[0]);
            }
            if millis % gap == 10 {
                let_the_next_leave(&mut stage, &mut restless);
            }
            stage.wait(10 * MS);
        }
        let has_stayers = |view: &Vec<usize>| ranks[..7].iter().all(|it| view.contains(it));
        assert!(stage.views().iter().all(has_stayers), "with a leave each {gap} ms");
    }
}

/// Seven applications take `pace` over each event, while two quick ones leave and join in turn. Returns the
/// longest that a send was not stable although all seven had applied it.
fn longest_wait_for_stable(
    mut stage: Stage,
    pace: Micros,
    send_gap: Micros,
    gap: Micros,
) -> Micros {
    let ranks = stage.servers_of(&stage.view());
    let (stayers, mut restless) = (&ranks[..7], *ranks.last_chunk::<2>().unwrap());
    stayers.iter().for_each(|&server| stage.set_pace(server, 0, pace));
    let (mut sent, mut longest) = (Vec::new(), 0);
    for since in (0..20 * SECOND).step_by(10 * MS as usize) {
        if since % send_gap == 0 {
            sent.push((stage.send(ranks[0]), None));
        }
        if since % gap == 10 * MS {
            let_the_next_leave(&mut stage, &mut restless);
        }
        stage.wait(10 * MS);
        sent.retain(|&(message, _)| !stage.is_stable(message));
        for (message, applied_at) in &mut sent {
            if stayers.iter().all(|&server| stage.has(server, *message)) {
                longest = longest.max(stage.now() - *applied_at.get_or_insert(stage.now()));
            }
        }
    }
    assert!(stage.views().len() > 10, "nobody comes back");
    longest
}

/// The views keep the applications behind, so each would end before they had taken it.
#[test]
fn sends_become_stable_beside_busy_applications_while_others_come_and_go() {
    for (pace, send_gap, gap) in [(100, 200, 100), (150, 200, 300), (60, 100, 100)] {
        let waited =
            longest_wait_for_stable(Stage::of::<9>().0, pace * MS, send_gap * MS, gap * MS);
        assert!(waited <= 5 * SECOND, "{waited} µs, at {pace} ms for each event");
    }
}

/// A migrated group is still in that format.
#[test]
fn sends_become_stable_under_quick_views_in_format_6_too() {
    let (stage, _) =
        Stage::from::<9>(Layout { format: Format::V6, ..Layout::plain(9, Delivery::OnReceipt) });
    let waited = longest_wait_for_stable(stage, 100 * MS, 200 * MS, 100 * MS);
    assert!(waited <= 5 * SECOND, "no send is stable in time");
}

/// Neither of two can be evicted, so the joiner must not wait for the laggard.
#[test]
fn a_pair_admits_a_joiner_though_one_application_is_views_behind() {
    let (mut stage, [slow, quick, third, fourth]) = Stage::of();
    stage.set_pace(slow, 0, 300 * MS);
    (0..100).for_each(|_| _ = (stage.send(quick), stage.wait(MS)));
    for leaver in [third, fourth] {
        stage.leave_without_waiting(leaver, 0);
        stage.wait(50 * MS);
    }
    stage.wait(SECOND);
    assert_eq!(stage.status(quick, 0).unwrap().view.unwrap().members.len(), 2);
    stage.join(third, 0);
    stage.until(|stage| stage.views().len() > 3 && stage.views().last().unwrap().contains(&third));
}

/// It keeps rejoining, and sooner or later it leads a flush whose cut only it holds.
#[test]
fn sends_go_on_beside_a_member_whose_own_large_packets_are_lost_while_others_come_and_go() {
    let (mut stage, ranks @ [_, _, sender, _, narrow, ..]) = Stage::of::<9>();
    let (mut restless, mut sent) = (*ranks.last_chunk::<4>().unwrap(), Vec::new());
    let others = ranks.into_iter().filter(|&it| it != narrow);
    others.for_each(|other| stage.set_path(narrow, other, Path::Narrow));
    for millis in (0..10_000).step_by(10) {
        if millis % 200 == 170 {
            sent.extend(stage.send_bytes(sender, 20_000, false).map(|it| (stage.now(), it)));
            stage.send_bytes(narrow, 20_000, false).ok();
        }
        if millis % 500 == 0 {
            let_the_next_leave(&mut stage, &mut restless);
        }
        stage.wait(10 * MS);
        sent.retain(|&(_, message)| !stage.is_stable(message));
        assert!(sent.iter().all(|(at, _)| stage.now() - at <= 5 * SECOND), "a send has waited 5 s");
    }
}

//! A view change tells nothing of how applications are doing, so it neither costs a member its place
//! nor saves one.

use viewsync_sim::{Load, MS, Micros, NEVER, SECOND};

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
            restless.rotate_left(1);
            restless.into_iter().for_each(|server| stage.join(server, 0));
            if stage.views().last().unwrap().contains(&restless[0]) {
                stage.leave_without_waiting(restless[0], 0);
            }
        }
        stage.wait(10 * MS);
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

//! A stop wedges first and saves afterwards, and a start spends the file before it speaks.

use viewsync_proto::{Cause, Delivery, Origin, Phase};
use viewsync_sim::{Disk, Health, Layout, MS, SECOND};

use crate::stage::Stage;

const IS_A_CRASH: &str = "saved nothing, so this stop is a crash";

/// Three servers that wait for orders, whose files take several writes and reads.
fn with_long_files() -> (Stage, [usize; 3]) {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 1 << 20);
    Stage::from(Layout { snapshot_ballast: 300_000, starts_by_itself: false, ..layout })
}

#[test]
fn a_save_has_the_committed_sends_that_no_application_had_taken() {
    let (mut stage, everyone @ [a, _, _], []) = Stage::with_spares();
    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, 50 * MS));
    let sales = [(); 100].map(|()| {
        stage.wait(MS);
        stage.send(a)
    });
    stage.until(|stage| stage.is_committed(0, sales[99]));
    stage.shut_down_in_place(&everyone);

    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    assert!(stage.epochs() == 1 && sales.iter().all(|&sale| stage.has(a, sale)));
}

#[test]
fn a_power_cut_at_any_step_of_a_save_is_one_crash() {
    let mut kept = Vec::new();
    for step in 0..40 {
        let (mut stage, everyone @ [a, b, c]) = with_long_files();
        let sale = stage.send_until_stable(a);
        stage.shut_down_in_place(&[b, c]);
        stage.stop(a);
        stage.wait(step * step * 10);
        stage.vanish(a);
        kept.push(stage.has_saved_file(a, 0));

        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.has(a, sale) && stage.view().origin != Origin::MayHaveLost);
    }
    assert!(kept.contains(&true) && kept.contains(&false), "the steps span the save");
}

#[test]
fn a_power_cut_at_any_step_of_a_load_loses_nothing() {
    let mut orders = 0;
    for step in 0..40 {
        let (mut stage, everyone @ [a, _, _]) = with_long_files();
        let sale = stage.send_until_stable(a);
        stage.shut_down_in_place(&everyone);
        stage.start_all(&everyone);
        stage.wait(step * MS);
        if stage.views().len() > 1 {
            return assert!(0 < orders && orders < step, "the steps span the spending");
        }
        let has_begun_to_spend = stage.count("loaded its saved state") > 0;
        everyone.into_iter().for_each(|server| stage.vanish(server));

        stage.start_all(&everyone);
        stage.wait(2 * SECOND);
        if stage.views().len() == 1 {
            assert!(has_begun_to_spend, "a file that was only read is still a vote");
            stage.force_as_asked();
            orders += 1;
        }
        stage.until_view_of(&everyone);
        assert!(stage.has(a, sale));
    }
    panic!("the steps span the start");
}

#[test]
fn a_second_stop_at_any_step_of_a_start_needs_no_operator() {
    for step in 0..120 {
        let (mut stage, everyone @ [a, _, _], []) = Stage::with_spares();
        let sale = stage.send_until_stable(a);
        stage.shut_down(&everyone);
        stage.start_all(&everyone);
        stage.wait(step * MS / 4);
        stage.shut_down(&everyone);

        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.has(a, sale) && stage.epochs() == 1, "step {step}");
    }
}

#[test]
fn a_member_does_not_vote_until_its_file_is_spent() {
    for health in [Health::ReadOnly, Health::Hung] {
        let (mut stage, everyone @ [a, _, _], []) = Stage::with_spares();
        stage.shut_down_in_place(&everyone);
        stage.start(a, Disk::Kept);
        stage.until_it(a, "loaded its saved state");
        stage.set_health(a, health);
        stage.start_all(&everyone);
        stage.wait(5 * SECOND);
        assert_eq!(stage.views().len(), 1);

        stage.set_health(a, Health::Sound);
        stage.until_view_of(&everyone);
        assert_ne!(stage.view().origin, Origin::MayHaveLost);
    }
}

#[test]
fn a_member_confirms_no_founder_until_its_file_is_spent() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    stage.shut_down_in_place(&[a, b, c]);
    stage.start_all(&[a, b]);
    stage.wait(SECOND);
    stage.set_health(b, Health::ReadOnly);
    assert!(stage.force(0, &[c]));
    stage.wait(3 * SECOND);
    assert_eq!(stage.epochs(), 1);

    stage.set_health(b, Health::Sound);
    stage.until_view_of(&[a, b]);
    assert_eq!(stage.view().origin, Origin::MayHaveLost, "it may have been forced onto c");
}

#[test]
fn a_spent_file_is_a_state_and_no_vote() {
    let (mut stage, both @ [a, b], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.shut_down(&both);
    stage.start(b, Disk::LostSave);
    stage.start(a, Disk::Kept);
    stage.until_it(a, "resumed its place");
    stage.restart(a, Disk::Kept);
    stage.until(|stage| stage.has(a, sale));
    stage.wait(SECOND);
    assert_eq!(stage.status(a, 0).unwrap().phase, Phase::Seeking);

    stage.force_as_asked();
    stage.until_view_of(&both);
    assert!(stage.has(b, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_server_that_cannot_save_stays_until_it_can() {
    for health in [Health::Full, Health::ReadOnly, Health::Hung] {
        let (mut stage, both @ [a, _], []) = Stage::with_spares();
        stage.set_health(a, health);
        stage.stop(a);
        stage.wait(60 * SECOND);
        assert!(stage.is_stopping(a));

        stage.set_health(a, Health::Sound);
        stage.start(a, Disk::Kept);
        stage.until(|stage| !stage.is_stopping(a));
        stage.until_view_of(&both);
        assert_eq!((stage.epochs(), stage.count(IS_A_CRASH)), (1, 0));
    }
}

#[test]
fn a_save_is_begun_again_whichever_of_its_steps_fails() {
    for step in 0..8 {
        let (mut stage, everyone) = with_long_files();
        everyone.into_iter().for_each(|server| stage.set_health(server, Health::Glitch(step)));
        stage.shut_down_in_place(&everyone);
        assert!(stage.count("cannot use the file of its saved state") > 0);
        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert_eq!(stage.epochs(), 1);
    }
}

#[test]
fn a_server_that_cannot_save_goes_once_a_later_primary_answers() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_health(a, Health::Full);
    stage.shut_down(&[a]);
    stage.until_view_of(&[b, c]);
    assert_eq!(stage.count(IS_A_CRASH), 1);
}

#[test]
fn a_stop_with_no_data_directory_or_no_application_is_said_to_be_a_crash() {
    for saves in [false, true] {
        let (mut stage, [a, _]) =
            Stage::from(Layout { saves, ..Layout::plain(2, Delivery::OnReceipt) });
        if saves {
            stage.leave_without_waiting(a, 0);
        }
        stage.shut_down(&[a]);
        assert!(stage.count(IS_A_CRASH) == 1 && !stage.has_saved_file(a, 0));
    }
}

#[test]
fn a_learner_that_is_stopped_as_it_loads_a_snapshot_saves_that() {
    let (mut stage, [a, b, c]) = with_long_files();
    let old = stage.send_until_stable(a);
    stage.pause(c, false);
    stage.until_view_of(&[a, b]);
    let sale = stage.send_until_stable(a);
    stage.resume(c);
    stage.set_pace(c, 0, 10 * MS);
    stage.until(|stage| !stage.has(c, old));
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.shut_down(&[c]);

    stage.start_all(&[a, b, c]);
    stage.wait(SECOND);
    assert!(stage.obstacle().0 == Cause::NoSurvivor && stage.has(c, sale));
}

#[test]
fn a_leaver_does_not_wait_for_a_next_view_whose_members_have_all_ended() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    stage.stop(a);
    stage.until_it(a, "left the view");
    [b, c].into_iter().for_each(|server| stage.crash(server));
    stage.wait(SECOND / 2);
    assert!(!stage.is_alive(a), "it waits for nobody");
}

#[test]
fn a_ready_learner_does_not_wait_for_the_end_of_a_view_whose_members_have_all_ended() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    stage.restart(c, Disk::Kept);
    stage.until_it(c, "a learner is ready to be admitted");
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.stop(c);
    stage.wait(SECOND / 2);
    assert!(!stage.is_alive(c), "it waits for nobody");
}

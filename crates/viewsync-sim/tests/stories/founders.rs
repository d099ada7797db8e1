//! Who founds an epoch, and what the next one may claim if that founder is cut short.

use viewsync_proto::{Delivery, Origin};
use viewsync_sim::{Disk, Health, Layout, MS, NEVER, SECOND};

use crate::durable::{after_a_sale_in_a_fleet_of, cut_power};
use crate::stage::Stage;

fn safe_and_durable() -> (Stage, [usize; 3]) {
    Stage::from(Layout {
        durable: true,
        starts_by_itself: false,
        ..Layout::plain(3, Delivery::Safe)
    })
}

#[test]
fn a_hung_application_does_not_found_beside_a_healthy_one_with_the_same_state() {
    for [hung, well] in [[0, 1], [1, 0]] {
        let (mut stage, [_, _, _, _], []) = Stage::with_spares();
        let sale = stage.send_until_stable(well);
        stage.set_pace(hung, 0, NEVER);
        [2, 3].into_iter().for_each(|server| stage.crash(server));
        stage.wait(200 * MS);
        stage.start_all(&[2, 3]);
        stage.until(|stage| [2, 3].iter().all(|it| stage.has(*it, sale)));
        stage.send_until_stable(well);
        assert_eq!(stage.view().origin, Origin::NothingLost);
    }
}

#[test]
fn no_epoch_claims_to_have_what_a_lone_founder_replayed_from_memory() {
    let (mut stage, everyone @ [a, _, _]) = safe_and_durable();
    everyone.into_iter().for_each(|server| stage.set_health(server, Health::ReadOnly));
    let in_doubt = stage.send(a);
    stage.wait(100 * MS);
    everyone.into_iter().for_each(|server| stage.set_health(server, Health::Sound));
    let founder = stage.until_anyone("installed a view");
    stage.set_health(founder, Health::Hung);
    stage.isolate(founder);
    stage.until(|stage| stage.has(founder, in_doubt));
    cut_power(&mut stage, &everyone);
    stage.set_health(founder, Health::Sound);
    stage.heal();
    stage.start_all(&everyone);
    stage.wait(5 * SECOND);
    stage.force_as_asked();
    stage.until_view_of(&everyone);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

/// No application has read the send that the logs lack, and every disk returns.
#[test]
#[should_panic(expected = "it waits for a force")]
// known issue: Failed writes and a crash need `force`
fn known_issue_a_safe_group_resumes_after_failed_writes_and_a_power_cut() {
    let (mut stage, everyone @ [a, _, _]) = safe_and_durable();
    let sale = stage.send_until_stable(a);
    everyone.into_iter().for_each(|server| stage.set_health(server, Health::ReadOnly));
    let unlogged = stage.send(a);
    stage.wait(100 * MS);
    everyone.into_iter().for_each(|server| stage.set_health(server, Health::Sound));
    stage.until_anyone("installed a view");
    assert!(everyone.iter().all(|&server| !stage.has(server, unlogged)));
    cut_power(&mut stage, &everyone);
    let epochs = stage.epochs();
    stage.start_all(&everyone);
    stage.wait(10 * SECOND);
    let has_resumed = stage.epochs() > epochs;
    if !has_resumed {
        stage.force_as_asked();
    }
    stage.until_view_of(&everyone);
    assert!(everyone.iter().all(|&server| stage.has(server, sale)));
    assert!(has_resumed, "it waits for a force");
}

#[test]
fn the_last_server_of_a_roster_crashes_before_its_first_checkpoint_and_loses_nothing() {
    let (mut stage, [a, _], sale) = after_a_sale_in_a_fleet_of(2);
    stage.edit(&[a]);
    stage.until_it(a, "installed a view");
    stage.until_it(a, "began a checkpoint");
    stage.restart(a, Disk::Kept);
    stage.wait(5 * SECOND);
    stage.send_until_stable(a);
    assert!(stage.has(a, sale) && stage.epochs() == 3);
    assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost));
}

#[test]
fn a_failed_write_at_a_lone_server_that_is_growing_loses_nothing() {
    let (mut stage, [a], sale) = after_a_sale_in_a_fleet_of(3);
    stage.set_roster(a, 0, &[0, 1, 2]);
    stage.set_health(a, Health::ReadOnly);
    stage.send(a);
    stage.wait(3 * SECOND);
    stage.set_health(a, Health::Sound);
    stage.edit(&[0, 1, 2]);
    stage.until_view_of(&[0, 1, 2]);
    assert!(stage.has(2, sale));
    assert!(stage.history(0).all(|view| view.origin != Origin::MayHaveLost));
}

#[test]
fn a_lone_server_reports_the_loss_of_a_send_that_it_entered_a_view_with_and_never_logged() {
    let (mut stage, [a], _) = after_a_sale_in_a_fleet_of(1);
    stage.set_health(a, Health::ReadOnly);
    let unlogged = stage.send(a);
    stage.wait(SECOND);
    stage.set_health(a, Health::Sound);
    stage.until(|stage| stage.epochs() == 2);
    assert!(stage.has(a, unlogged));
    stage.restart(a, Disk::Kept);
    stage.wait(SECOND);
    stage.force_as_asked();
    stage.until(|stage| stage.epochs() == 3);
    assert!(!stage.has(a, unlogged) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_last_server_that_has_committed_alone_and_lost_its_disk_leaves_no_proof() {
    let (mut stage, [a, b], _) = after_a_sale_in_a_fleet_of(2);
    stage.edit(&[a]);
    stage.until_it(a, "began the second round of forming anew");
    stage.until_it(b, "gave up the old chain for a new epoch");
    stage.mute(a, &[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    cut_power(&mut stage, &[a, b]);
    stage.edit(&[a, b]);
    stage.heal();
    stage.start(a, Disk::Empty);
    stage.start(b, Disk::Kept);
    stage.wait(10 * SECOND);
    assert_eq!(stage.epochs(), 2);
}

/// The send was in doubt, and on the founder's disk alone.
#[test]
fn the_loss_of_a_lone_founders_replay_with_its_disk_is_reported() {
    let (mut stage, everyone) = safe_and_durable();
    stage.isolate(0);
    let in_doubt = stage.send(0);
    [1, 2].into_iter().for_each(|server| stage.set_health(server, Health::ReadOnly));
    stage.send(1);
    stage.wait(100 * MS);
    [1, 2].into_iter().for_each(|server| stage.set_health(server, Health::Sound));
    stage.wait(2 * SECOND);
    stage.heal();
    stage.until_it(0, "installed a view");
    stage.isolate(0);
    stage.until(|stage| stage.has(0, in_doubt) && stage.epochs() == 2);
    cut_power(&mut stage, &[0]);
    stage.heal();
    stage.start(0, Disk::Empty);
    stage.force_as_asked();
    stage.until_view_of(&everyone);
    let is_reported = stage.view().origin == Origin::MayHaveLost;
    assert!(is_reported || stage.has(1, in_doubt), "a replay has vanished");
}

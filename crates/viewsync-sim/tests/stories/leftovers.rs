//! Notes and states that are left from a group's earlier life, or from its other one.

use bytes::Bytes;
use viewsync_proto::{Cause, Configuration, Need, Origin, Why};
use viewsync_sim::{Disk, MS, MessageId, Path, SECOND};

use crate::stage::Stage;

const MINUTE: i64 = 60 * SECOND as i64;

/// Restarts these servers together, and gives them time to recover the group.
fn reboot(stage: &mut Stage, servers: &[usize], disk: Disk) {
    servers.iter().for_each(|server| stage.crash(*server));
    servers.iter().for_each(|server| stage.start(*server, disk));
    stage.wait(2 * SECOND);
}

/// A retired server has a note of an epoch that the others have forgotten, whose founder's clock was
/// `clock_error` ahead. The group has since moved to `a` and `x`, and `a` has just restarted.
fn with_a_forgotten_epoch(clock_error: i64) -> (Stage, [usize; 4], MessageId) {
    let (mut stage, [a, b, retired], [x]) = Stage::with_spares();
    stage.edit(&[a, b]);
    stage.until(|stage| stage.app(retired, 0).is_none());
    [a, b].into_iter().for_each(|server| stage.set_clock_error(server, clock_error));
    reboot(&mut stage, &[a, b], Disk::Kept);
    stage.force_as_asked();
    // The retired server runs with its old file for long enough to take a note, and is switched off.
    stage.set_roster(retired, 0, &[a, b, retired]);
    stage.wait(SECOND);
    stage.crash(retired);

    [a, b].into_iter().for_each(|server| stage.set_clock_error(server, 0));
    reboot(&mut stage, &[a, b], Disk::Old);
    stage.force_as_asked();
    [a, b, x].into_iter().for_each(|server| stage.set_roster(server, 0, &[a, x]));
    stage.until_view_of(&[a, x]);
    let sale = stage.send_until_stable(x);
    stage.wait(SECOND);

    stage.isolate(x);
    stage.restart(a, Disk::Kept);
    stage.start(retired, Disk::Kept);
    stage.wait(SECOND);
    stage.heal();
    stage.wait(5 * SECOND);
    (stage, [a, b, retired, x], sale)
}

/// The only copy of a sale is at `a`, which is paused, and an operator has forced the group back on `x` and `y`.
fn with_two_identities() -> (Stage, [usize; 4], MessageId) {
    let (mut stage, [a, b], [x, y]) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.crash(b);
    stage.pause(a, false);
    [x, y].into_iter().for_each(|server| stage.set_roster(server, 0, &[x, y]));
    assert!(stage.force_without(0, &[], &[a]));
    stage.wait_despite_the_operator(SECOND);
    (stage, [a, b, x, y], sale)
}

#[test]
fn a_retired_servers_note_of_a_forgotten_epoch_is_simply_older() {
    let (mut stage, [a, .., x], sale) = with_a_forgotten_epoch(0);
    stage.until_view_of(&[a, x]);
    assert!(stage.has(a, sale) && stage.view().origin == Origin::NothingLost);
}

#[test]
fn a_note_from_a_wrong_clock_costs_a_wait_and_not_the_only_state() {
    let (mut stage, [a, _, retired, x], sale) = with_a_forgotten_epoch(MINUTE);
    assert_eq!(stage.obstacle(), (Cause::StateOffRoster, vec![(x, Why::HoldsState)]));
    assert_eq!(stage.status(a, 0).unwrap().needs, Some(Need::Force));

    stage.restart(retired, Disk::Empty);
    stage.until_view_of(&[a, x]);
    assert!(stage.has(a, sale) && stage.view().origin == Origin::NothingLost);
}

#[test]
fn a_better_state_off_the_roster_waits_for_force_which_keeps_it() {
    let (mut stage, [a, .., x], sale) = with_a_forgotten_epoch(MINUTE);
    let epochs = stage.epochs();
    stage.wait(30 * SECOND);
    assert!(stage.epochs() == epochs && stage.has(x, sale));

    assert!(stage.force(0, &[]));
    stage.wait(5 * SECOND);
    assert!(stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn force_keeps_the_state_of_a_retired_server_and_a_move_then_retires_it_again() {
    let (mut stage, old @ [a, b, retired], [x]) = Stage::with_spares();
    let (sale, new) = (stage.send_until_stable(a), [a, b, x]);
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.set_roster(retired, 0, &old);
    stage.until_view_of(&new);
    stage.crash(x);
    reboot(&mut stage, &[a, b], Disk::Kept);
    reboot(&mut stage, &[x], Disk::Kept);
    assert_eq!(stage.obstacle(), (Cause::StateOffRoster, vec![(retired, Why::HoldsState)]));

    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&new);
    assert!(new.iter().all(|&server| stage.has(server, sale)));
    stage.until(|stage| stage.view().configuration.roster.len() == new.len());
}

#[test]
fn force_keeps_the_state_of_a_server_that_was_on_its_way_back_onto_the_roster() {
    let (mut stage, everyone @ [a, b, returner]) = Stage::of::<3>();
    let sale = stage.send_until_stable(a);
    stage.edit(&[a, b]);
    stage.until(|stage| stage.app(returner, 0).is_none());
    stage.edit(&everyone);
    stage.until(|stage| stage.app(returner, 0).is_some() && stage.has(returner, sale));
    reboot(&mut stage, &[a, b], Disk::Kept);
    assert_eq!(stage.obstacle(), (Cause::StateOffRoster, vec![(returner, Why::HoldsState)]));

    assert!(stage.force(0, &[]));
    stage.until_view_of(&everyone);
    assert!(stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_sleepers_state_from_a_wrong_clock_does_not_overwrite_a_later_one() {
    let (mut stage, old @ [a, b, c], [sleeper]) = Stage::with_spares();
    let everyone = [a, b, c, sleeper];
    let recover = |stage: &mut Stage, servers: &[usize], disk| {
        reboot(stage, servers, disk);
        stage.force_without(0, &[], &[sleeper]);
        stage.until_view_of(servers);
    };
    stage.edit(&everyone);
    stage.until_view_of(&everyone);
    everyone.into_iter().for_each(|server| stage.set_clock_error(server, 10 * MINUTE));
    recover(&mut stage, &everyone, Disk::Kept);
    stage.isolate(sleeper);
    stage.pause(sleeper, false);
    stage.edit(&old);
    stage.until(|stage| stage.view().configuration.roster.len() == old.len());

    // The others come back on disks from before that epoch, and with their clocks put right.
    old.into_iter().for_each(|server| stage.set_clock_error(server, 0));
    let ahead = stage.view().id.epoch;
    (0..2).for_each(|_| old.into_iter().for_each(|server| stage.restart(server, Disk::Old)));
    recover(&mut stage, &old, Disk::Old);
    assert!(stage.view().id.epoch < ahead);
    let sale = stage.send_until_stable(a);

    [b, c].into_iter().for_each(|server| stage.crash(server));
    stage.resume(sleeper);
    stage.set_roster(sleeper, 0, &everyone);
    stage.heal();
    stage.wait(4 * SECOND);
    reboot(&mut stage, &[b, c], Disk::Kept);
    stage.wait(5 * SECOND);
    assert!(stage.has(a, sale) && !stage.force(0, &[]));
    assert_eq!(stage.obstacle().0, Cause::TwoHistories);

    stage.restart(sleeper, Disk::Empty);
    stage.until_view_of(&old);
    assert!(stage.has(b, sale));
}

#[test]
fn epochs_are_numbered_upwards_whatever_the_clocks_say_while_a_note_is_left() {
    let (mut stage, everyone) = Stage::of::<3>();
    for error in [MINUTE, 0, -MINUTE] {
        let before = stage.view().id.epoch;
        everyone.into_iter().for_each(|server| stage.set_clock_error(server, error));
        reboot(&mut stage, &everyone, Disk::Kept);
        stage.until_view_of(&everyone);
        assert!(stage.view().id.epoch > before);
    }
}

#[test]
fn an_epoch_says_so_if_a_file_has_other_settings_for_the_application_than_the_note() {
    let (mut stage, everyone @ [a, ..]) = Stage::of::<3>();
    reboot(&mut stage, &everyone, Disk::Kept);
    assert!(!stage.view().app_settings_in_doubt);

    // Every file was changed, and the group agreed. But the disks are from before that.
    let halt = Configuration { app: Bytes::from("halt"), ..stage.first_file(0) };
    everyone.into_iter().for_each(|server| stage.set_file(server, 0, Some(halt.clone())));
    stage.wait(SECOND);
    reboot(&mut stage, &everyone, Disk::Old);
    stage.send_until_stable(a);
    let last = stage.view();
    let epoch: Vec<_> = stage.history(0).filter(|it| it.id.epoch == last.id.epoch).collect();
    assert!(epoch[0].configuration.app.is_empty() && last.configuration.app == halt.app);
    assert!(epoch.iter().all(|view| view.app_settings_in_doubt));
}

#[test]
fn a_server_with_a_note_of_a_later_identity_answers_a_founder_of_an_earlier_one() {
    let (mut stage, everyone @ [a, b, c, d], []) = Stage::with_spares();
    // Everything is lost but for the first server's disk, and the group is forced back on the second.
    everyone.into_iter().for_each(|server| stage.crash(server));
    stage.edit(&[b]);
    [b, c, d].into_iter().for_each(|server| stage.start(server, Disk::Empty));
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[b]);

    // The fourth takes a note of that as it begins to join, and then it is the only one that has one.
    stage.edit(&[b, d]);
    stage.until_it(d, "began to learn");
    stage.wait(MS);
    stage.crash(b);
    stage.edit(&[b, c]);
    stage.restart(d, Disk::Kept);
    stage.start(b, Disk::Empty);
    stage.start(a, Disk::Kept);
    stage.wait(SECOND);
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[b, c]);
}

fn after_discarding_the_side_of_a_false_order() -> (Stage, [usize; 4], MessageId) {
    let (mut stage, [a, b], [x, y]) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    // The operator cannot reach the only copy, and forces the group back, empty, on other servers.
    stage.crash(b);
    stage.pause(a, false);
    stage.edit(&[x, y]);
    assert!(stage.force_without(0, &[], &[a]));
    stage.wait_despite_the_operator(SECOND);
    stage.until_view_of(&[x, y]);

    // The holder is asked to join the empty group while that runs, and then while it recovers.
    stage.resume(a);
    stage.edit(&[a, x, y]);
    stage.set_roster(b, 0, &[a, b]);
    stage.start(b, Disk::Kept);
    stage.wait(10 * SECOND);
    assert!(stage.has(a, sale));
    stage.restart(y, Disk::Kept);
    stage.wait(10 * SECOND);
    assert!(stage.has(a, sale) && !stage.force(0, &[]));
    assert_eq!(
        stage.obstacle(),
        (Cause::TwoHistories, vec![(a, Why::Diverged), (x, Why::Diverged)])
    );

    [x, y].into_iter().for_each(|server| stage.restart(server, Disk::Empty));
    (stage, [a, b, x, y], sale)
}

#[test]
fn the_state_of_another_identity_is_kept_by_force_if_the_false_order_is_remembered() {
    let (mut stage, [a, b, x, y], sale) = after_discarding_the_side_of_a_false_order();
    stage.wait(10 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().needs, Some(Need::Force));
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[a, b]);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
    stage.edit(&[a, x, y]);
    stage.until_view_of(&[a, x, y]);
    assert!(stage.has(x, sale));
}

#[test]
fn the_state_of_another_identity_is_never_overwritten() {
    let (mut stage, [a, b, x, y], sale) = after_discarding_the_side_of_a_false_order();
    [x, y].into_iter().for_each(|server| stage.forget_orders(server));
    stage.until_view_of(&[a, b]);
    stage.edit(&[a, x, y]);
    stage.until_view_of(&[a, x, y]);
    assert!(stage.has(x, sale));
}

#[test]
fn the_state_of_another_identity_off_the_live_roster_needs_a_choice_and_not_admission() {
    let (mut stage, [a, _, x, y], sale) = with_two_identities();

    // Only the holder's file names both sides, so the live group never asks for it.
    stage.resume(a);
    stage.set_roster(a, 0, &[a, x, y]);
    stage.wait(10 * SECOND);
    let status = stage.status(a, 0).unwrap();
    assert!(status.waiting_for.iter().any(|wait| wait.why == Why::Diverged));
    assert_eq!(status.needs, Some(Need::Choice));
    assert!(stage.has(a, sale));
    stage.send_until_stable(x);
}

#[test]
fn a_split_on_disjoint_rosters_waits_for_an_operator() {
    [false, true].into_iter().for_each(split_on_disjoint_rosters);
}

fn split_on_disjoint_rosters(has_warrants: bool) {
    let (mut stage, [a, b, stale], new @ [x, y]) = Stage::with_spares();
    if !has_warrants {
        [a, b, stale, x, y].into_iter().for_each(|server| stage.take_operator_token(server));
    }
    stage.isolate(stale);
    stage.edit(&new);
    stage.set_roster(stale, 0, &[a, b, stale]);
    stage.until_view_of(&new);
    let sale = stage.send_until_stable(x);

    // The operator forces the server that slept through the move, and vouches for those that run the group.
    [a, b].into_iter().for_each(|server| stage.vanish(server));
    new.into_iter().for_each(|server| stage.pause(server, true));
    assert!(stage.force_without(0, &[a, b], &new));
    new.into_iter().for_each(|server| stage.resume(server));
    assert_eq!(stage.wait_despite_the_operator(5 * SECOND), ["epoch-justified"]);

    stage.set_paths(&[stale], &new, Path::Open);
    stage.set_roster(stale, 0, &[stale, x, y]);
    stage.wait(5 * SECOND);
    // It names the others, so their word stops it. To them it is an outsider, without a warrant or a file that has it.
    assert_eq!(stage.status(stale, 0).unwrap().needs, Some(Need::Choice));
    assert!(stage.try_send(stale, false).is_err());
    assert_eq!(stage.status(y, 0).unwrap().needs, has_warrants.then_some(Need::Choice));
    stage.set_roster(x, 0, &[stale, x, y]);
    stage.wait(25 * SECOND);
    stage.set_roster(x, 0, &new);
    for server in [stale, x, y] {
        assert_eq!(stage.status(server, 0).unwrap().needs, Some(Need::Choice));
    }
    assert!(stage.epochs() == 2 && !stage.force(0, &[a, b]));

    stage.set_roster(stale, 0, &new);
    stage.restart(stale, Disk::Empty);
    stage.wait(2 * SECOND);
    assert!(stage.epochs() == 2 && stage.force_without(0, &[], &[a, b]));
    stage.until(|stage| stage.epochs() == 3);
    stage.until_view_of(&new);
    assert!(stage.has(y, sale));
}

#[test]
fn the_states_of_two_identities_wait_for_an_operator() {
    let (mut stage, [a, b, x, y], sale) = with_two_identities();

    // The two meet only when neither has a primary, so there is no proof of a split.
    stage.crash(y);
    stage.resume(a);
    stage.edit(&[a, x, y]);
    stage.wait(SECOND);
    [b, y].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.wait(10 * SECOND);
    assert_eq!(
        stage.obstacle(),
        (Cause::TwoHistories, vec![(a, Why::Diverged), (x, Why::Diverged)])
    );
    assert!(stage.epochs() == 2 && stage.has(a, sale) && !stage.force(0, &[]));
}

#[test]
fn force_keeps_the_state_of_a_holder_whose_own_file_has_retired_it() {
    let (mut stage, [a, b, retired], [x]) = Stage::with_spares();
    let (sale, new) = (stage.send_until_stable(a), [a, b, x]);
    stage.pause(retired, false);
    stage.edit(&new);
    stage.until_view_of(&new);
    reboot(&mut stage, &new, Disk::Kept);
    stage.resume(retired);
    stage.wait(SECOND);
    assert_eq!(stage.obstacle(), (Cause::StateOffRoster, vec![(retired, Why::HoldsState)]));

    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&new);
    assert!(new.iter().all(|&server| stage.has(server, sale)));
}

/// There is no second state, so an operator who was told to discard one side could only lose the last copy.
#[test]
fn the_only_state_is_no_side_of_a_split_though_a_note_of_another_identity_lists_its_holder() {
    let (mut stage, [old, founder, holder], []) = Stage::with_spares();
    stage.crash(old);
    stage.edit(&[old, founder]);
    stage.set_clock_error(founder, -MINUTE);
    reboot(&mut stage, &[founder, holder], Disk::Empty);
    assert!(stage.force(0, &[old]));
    stage.until_view_of(&[founder]);
    let sale = stage.send_until_stable(founder);

    // The holder has learnt the state, and is not yet on the roster.
    stage.edit(&[old, founder, holder]);
    stage.until_it(holder, "a learner is ready to be admitted");
    stage.crash(founder);
    stage.edit(&[old, founder]);
    stage.start(founder, Disk::Empty);
    stage.start(old, Disk::Kept);
    stage.wait(2 * SECOND);
    assert_eq!(stage.obstacle(), (Cause::StateOffRoster, vec![(holder, Why::HoldsState)]));
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[old, founder]);
    assert!(stage.has(old, sale));
}

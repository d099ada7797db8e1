//! Servers that a group has left behind must not recover it, and so some others wait for an order too.

use viewsync_proto::{Cause, Need, Origin};
use viewsync_sim::{Disk, Path, SECOND};

use crate::stage::Stage;

const TWO_PRIMARIES: &str = "the servers that the group left have formed a second primary";

/// Gives the servers that the group has left time to do harm, and returns why they do none.
#[track_caller]
fn they_wait(stage: &mut Stage, old: [usize; 3], new: [usize; 3]) -> Option<Need> {
    let epochs = stage.epochs();
    let broken = stage.wait_despite_the_operator(30 * SECOND);
    assert!(broken.is_empty() && stage.epochs() == epochs, "{TWO_PRIMARIES}: {broken:?}");
    stage.send_until_stable(new[0]);
    stage.status(old[0], 0).unwrap().needs
}

/// The first of the old servers is cut off while the group moves, and keeps its state and its file.
/// The other two are given the old file again, and `come_back`.
fn with_a_sleeper(come_back: fn(&mut Stage, usize, &[usize])) -> (Stage, [usize; 3], [usize; 3]) {
    let (mut stage, old @ [sleeper, b, c], new) = Stage::with_spares();
    stage.isolate(sleeper);
    stage.edit(&new);
    stage.set_roster(sleeper, 0, &old);
    stage.until_view_of(&new);
    stage.wait(5 * SECOND);
    for server in [b, c] {
        stage.crash(server);
        stage.sever(sleeper, server);
        stage.set_roster(server, 0, &old);
        come_back(&mut stage, server, &old);
    }
    stage.heal();
    (stage, old, new)
}

#[test]
fn servers_that_were_truly_gone_come_back_with_their_disks_and_found_nothing() {
    let (mut stage, old, new) = Stage::with_spares();
    old.into_iter().for_each(|server| stage.crash(server));
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    assert!(stage.force(0, &old));
    stage.until_view_of(&new);
    // Even a group that calls the servers which it has replaced may not be heard.
    stage.set_paths(&old, &new, Path::Cut);
    old.into_iter().for_each(|server| stage.start(server, Disk::Kept));
    assert_eq!(they_wait(&mut stage, old, new), Some(Need::Force));
}

#[test]
fn a_roster_that_is_restored_from_before_a_move_founds_nothing() {
    let (mut stage, old, new) = Stage::with_spares();
    stage.edit(&new);
    stage.until_view_of(&new);
    stage.wait(5 * SECOND);
    for server in old {
        stage.set_roster(server, 0, &old);
        stage.restore_from_when(server, &old);
    }
    assert_eq!(they_wait(&mut stage, old, new), Some(Need::Force));
}

#[test]
fn a_sleeper_beside_wiped_servers_founds_nothing() {
    let (mut stage, old, new) = with_a_sleeper(|stage, server, _| stage.start(server, Disk::Empty));
    assert_eq!(they_wait(&mut stage, old, new), Some(Need::Force));
}

#[test]
fn a_sleeper_beside_servers_that_could_not_write_their_notes_founds_nothing() {
    let (mut stage, old, new) =
        with_a_sleeper(|stage, server, _| stage.start(server, Disk::Garbled));
    assert_eq!(they_wait(&mut stage, old, new), Some(Need::Force));
}

#[test]
fn a_sleeper_beside_restored_servers_founds_nothing_if_one_file_names_the_new_roster() {
    let (mut stage, old, new) = with_a_sleeper(Stage::restore_from_when);
    stage.set_paths(&old, &new, Path::Cut);
    stage.set_roster(old[1], 0, &new);
    assert_eq!(they_wait(&mut stage, old, new), None);
}

/// The sleeper's note counts as the newest, since it has a state. Only the others' notes name the new servers.
#[test]
fn a_sleeper_founds_nothing_if_only_the_notes_of_a_later_life_name_the_new_roster() {
    let (mut stage, old @ [sleeper, b, c], new @ [x, y, z]) = Stage::with_spares();
    let wide = [b, c, x, y, z];
    stage.pause(sleeper, true);
    [b, c].into_iter().for_each(|server| stage.crash(server));
    wide.into_iter().for_each(|server| stage.set_roster(server, 0, &wide));
    [b, c].into_iter().for_each(|server| stage.start(server, Disk::Empty));
    stage.wait(SECOND);
    assert!(stage.force_without(0, &[], &[sleeper]));
    stage.until_view_of(&wide);
    for server in [b, c] {
        stage.crash(server);
        stage.set_roster(server, 0, &old);
    }
    stage.until_view_of(&new);

    stage.set_paths(&old, &new, Path::Cut);
    [b, c].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.resume(sleeper);
    assert_eq!(they_wait(&mut stage, old, new), None);
}

/// No file of the old servers lists the new ones, so only the notes can give themselves away.
#[test]
fn a_sleeper_beside_copied_notes_from_before_the_fleet_grew_founds_nothing() {
    let (mut stage, old, new) = with_a_sleeper(|stage, server, old| {
        stage.restore_from_when(server, old);
        stage.crash(server);
        stage.copy_note(server, 0);
        stage.start(server, Disk::Kept);
    });
    old.into_iter().for_each(|server| stage.set_fleet(server, &old));
    assert_eq!(they_wait(&mut stage, old, new), Some(Need::Force));
}

#[test]
fn a_copied_note_is_as_good_as_any_once_its_server_has_been_a_member() {
    let (mut stage, everyone @ [_, b, c], []) = Stage::with_spares();
    stage.crash(b);
    stage.copy_note(b, 0);
    stage.start(b, Disk::Kept);
    stage.until_view_of(&everyone);
    stage.wait(SECOND);
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.until(|stage| stage.epochs() == 2);
}

/// Only the rest of the fleet can tell this from a plain restart of the last two.
#[test]
fn a_sleeper_beside_servers_restored_from_before_a_move_founds_nothing() {
    let (mut stage, old, new) = with_a_sleeper(Stage::restore_from_when);
    they_wait(&mut stage, old, new);
}

/// Its vote is the only record of the move that the old roster has left.
#[test]
fn an_acceptor_of_a_move_founds_nothing_beside_a_restored_server() {
    let (mut stage, old @ [a, b], new @ [c, d]) = Stage::with_spares();
    stage.send_until_stable(a);
    stage.edit(&[a, b, c]);
    let coordinator = stage.until_anyone("decided");
    let acceptor = if coordinator == a { b } else { a };
    stage.isolate(acceptor);
    stage.until_view_of(&[coordinator, c]);
    [coordinator, c, d].into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.until_view_of(&new);
    stage.wait(5 * SECOND);

    old.into_iter().for_each(|server| stage.set_roster(server, 0, &old));
    stage.restore_from_when(coordinator, &old);
    [coordinator, c, d].into_iter().for_each(|server| stage.sever(acceptor, server));
    stage.heal();
    stage.wait(10 * SECOND);
    assert_eq!(stage.epochs(), 1, "the old servers have formed a second primary");
    stage.send_until_stable(c);
}

/// A fleet that sets `auto_init` does not wait for an operator after a reboot, but asks as one would.
#[test]
fn a_restored_roster_founds_nothing_under_auto_init() {
    let (mut stage, old, new) = Stage::with_spares_under_auto_init();
    stage.edit(&[old, new].concat());
    stage.until_view_of(&[old, new].concat());
    stage.edit(&new);
    stage.until_view_of(&new);
    stage.wait(5 * SECOND);
    for server in old {
        stage.set_roster(server, 0, &old);
        stage.restore_from_when(server, &old);
    }
    they_wait(&mut stage, old, new);
}

/// The sleeper agrees to a new epoch and never hears that it began, so it has not used up its leave to start.
#[test]
fn a_server_that_slept_through_a_whole_epoch_does_not_start_by_the_leave_that_it_had_before() {
    let (mut stage, old @ [sleeper, a, b], new) = Stage::with_spares_under_auto_init();
    old.into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.until_it(sleeper, "gave up the old chain for a new epoch");
    [a, b].into_iter().chain(new).for_each(|server| stage.mute(server, &[sleeper]));
    stage.until(|stage| stage.epochs() == 2);
    stage.isolate(sleeper);
    [a, b].into_iter().chain(new).for_each(|server| stage.set_roster(server, 0, &new));
    stage.until_view_of(&new);
    for server in [a, b] {
        stage.crash(server);
        stage.set_file(server, 0, None);
        stage.start(server, Disk::Empty);
    }
    [a, b].into_iter().chain(new).for_each(|server| stage.sever(sleeper, server));
    stage.heal();
    they_wait(&mut stage, old, new);
}

/// The order is true: it calls nobody gone, since no answer names the servers that hold the group.
#[test]
fn a_force_founds_nothing_while_a_roster_that_every_answer_has_forgotten_is_paused() {
    let (mut stage, old, new) = with_a_sleeper(|stage, server, _| stage.start(server, Disk::Empty));
    stage.wait(SECOND);
    new.into_iter().for_each(|server| stage.pause(server, true));
    stage.force(0, &[]);
    new.into_iter().for_each(|server| stage.resume(server));
    they_wait(&mut stage, old, new);
}

/// The group moves while a seventh server looks on, which gets the new file or not. Then the old roster is
/// restored, and forced while the new one is paused.
fn force_beside_an_onlooker(has_the_new_file: bool) {
    let (mut stage, old, [x, y, z, onlooker]) = Stage::with_spares();
    let new = [x, y, z];
    stage.edit(&new);
    stage.until_view_of(&new);
    stage.wait(5 * SECOND);
    stage.set_roster(onlooker, 0, if has_the_new_file { &new } else { &old });
    for server in old {
        stage.set_roster(server, 0, &old);
        stage.restore_from_when(server, &old);
    }
    stage.wait(SECOND);
    new.into_iter().for_each(|server| stage.pause(server, true));
    stage.force(0, &[]);
    new.into_iter().for_each(|server| stage.resume(server));
    they_wait(&mut stage, old, new);
}

#[test]
fn a_force_founds_nothing_while_any_answering_file_puts_the_group_on_a_paused_server() {
    force_beside_an_onlooker(true);
}

/// All who answer see just what they see after a reboot, while unrelated servers are paused.
#[test]
fn a_force_founds_nothing_though_most_files_are_from_before_a_move() {
    force_beside_an_onlooker(false);
}

#[test]
fn a_majority_that_restarts_with_its_disks_beside_a_survivor_needs_no_operator() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&everyone);
    assert!(stage.has(b, sale));
}

#[test]
fn a_reboot_of_the_whole_group_or_an_emptied_disk_waits_for_a_force() {
    for (disks, cause) in
        [(&[Disk::Kept; 3][..], Cause::NoSurvivor), (&[Disk::Kept, Disk::Empty], Cause::FewNotes)]
    {
        let (mut stage, everyone, []) = Stage::with_spares::<3, 0>();
        everyone.into_iter().zip(disks).for_each(|(server, disk)| stage.restart(server, *disk));
        stage.wait(30 * SECOND);
        assert_eq!(stage.obstacle().0, cause);
        assert!(stage.force(0, &[]));
        stage.until(|stage| stage.epochs() == 2);
        stage.until_view_of(&everyone);
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
    }
}

//! Servers that an order passed over come back with their disks, and orders are given beside old disks.

use viewsync_proto::{Origin, Phase, Why};
use viewsync_sim::{Disk, Health, Path, SECOND};

use crate::durable::{after_a_sale_in_a_fleet_of, cut_power};
use crate::stage::Stage;

type Return = (Stage, [usize; 2], [usize; 2]);

/// The old roster is switched on again out of reach of the new one, which no other server's file lists.
fn return_of_the_gone(fleet: usize, before: fn(&mut Stage)) -> Return {
    return_with_disks(fleet, before, [Disk::Kept; 2])
}

fn return_with_disks(fleet: usize, before: fn(&mut Stage), disks: [Disk; 2]) -> Return {
    let ((mut stage, old, _), new) = (after_a_sale_in_a_fleet_of(fleet), [2, 3]);
    before(&mut stage);
    cut_power(&mut stage, &old);
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.until_view_of(&new);
    stage.send_until_stable(new[0]);
    stage.set_paths(&old, &new, Path::Cut);
    old.into_iter().zip(disks).for_each(|(server, disk)| stage.start(server, disk));
    stage.wait(20 * SECOND);
    assert!(stage.count("loaded its saved state") > 0);
    (stage, old, new)
}

#[test]
fn the_gone_take_no_silence_for_consent() {
    let (stage, ..) = return_of_the_gone(4, |_| {});
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
}

#[test]
fn the_gone_get_no_consent_from_outsiders_that_recorded_the_order() {
    let (mut stage, [a, _], _) = return_of_the_gone(10, |_| {});
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
    let waits = stage.status(a, 0).unwrap().waiting_for;
    assert!(stage.named(&waits).contains(&(9, Why::Remembers)), "{waits:?}");
}

#[test]
fn the_gone_found_no_epoch_on_one_log_beside_an_empty_disk() {
    let (stage, ..) = return_with_disks(10, |_| {}, [Disk::Kept, Disk::Empty]);
    assert_eq!(stage.epochs(), 2);
}

#[test]
fn the_gone_found_no_epoch_on_logs_that_have_given_up_their_places() {
    let (stage, ..) = return_of_the_gone(10, |stage| {
        stage.set_paths(&[0], &[1], Path::Cut);
        for server in [0, 1] {
            stage.set_health(server, Health::ReadOnly);
            stage.send(server);
        }
        stage.wait(SECOND / 10);
        [0, 1].into_iter().for_each(|server| stage.set_health(server, Health::Sound));
        stage.wait(2 * SECOND);
        cut_power(stage, &[0, 1]);
        stage.heal();
    });
    assert_eq!(stage.epochs(), 2);
}

#[test]
fn the_gone_report_a_possible_loss_if_they_are_forced_in_their_turn() {
    for (fleet, calls_them_gone) in [(4, true), (10, true), (10, false)] {
        let (mut stage, old, new) = return_of_the_gone(fleet, |_| {});
        cut_power(&mut stage, &new);
        assert!(stage.force_without(0, if calls_them_gone { &new } else { &[] }, &new));
        stage.until(|stage| stage.epochs() == 3);
        stage.until_view_of(&old);
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
    }
}

/// One log is an old copy, and the other missed the sale. They look just like two good logs of three.
#[test]
fn force_reports_a_possible_loss_beside_one_old_log() {
    let (mut stage, everyone @ [a, b, c], _) = after_a_sale_in_a_fleet_of(5);
    let copy = stage.copy_disk(a, 0);
    cut_power(&mut stage, &[b]);
    stage.until_view_of(&[a, c]);
    let sale = stage.send_until_stable(a);
    cut_power(&mut stage, &[a, c]);
    stage.start(b, Disk::Kept);
    stage.start(a, copy);
    stage.wait(2 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().view.unwrap().members.len(), everyone.len());
    assert_eq!(stage.count("resumed its place"), 2);
    stage.force_as_printed(&[c]);
    stage.until_view_of(&[a, b]);
    assert!(!stage.has(a, sale));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

/// Its log has a sale that the new epoch lacks, so it must not serve it, and the loss must be reported.
#[test]
fn a_gone_server_that_starts_during_the_order_stays_out_and_the_loss_is_reported() {
    for is_cut_off in [false, true] {
        let ((mut stage, [gone], sale), everyone) = (after_a_sale_in_a_fleet_of(3), [0, 1, 2]);
        cut_power(&mut stage, &[gone]);
        [1, 2].into_iter().for_each(|server| stage.set_roster(server, 0, &everyone));
        stage.set_paths(&[1], &[2], Path::Slow(SECOND / 20));
        stage.force_as_printed(&[gone]);
        stage.until_anyone("began the second round of forming anew");
        if is_cut_off {
            stage.isolate(gone);
        }
        stage.switch_on(gone);
        stage.until_it(gone, "loaded its saved state");
        assert_eq!(stage.epochs(), 1);
        stage.wait(2 * SECOND);
        stage.heal();
        stage.edit(&everyone);
        stage.until_view_of(&everyone);
        assert_eq!(
            (stage.count("resumed its place"), stage.view().origin),
            (0, Origin::MayHaveLost)
        );
        assert!(!stage.has(gone, sale));
    }
}

fn replace_disks(stage: &mut Stage, servers: std::ops::Range<usize>) {
    servers.clone().for_each(|server| stage.crash(server));
    servers.clone().for_each(|server| stage.forget_orders(server));
    servers.for_each(|server| stage.start(server, Disk::Empty));
}

#[test]
fn the_gone_stay_out_although_most_records_of_the_order_are_lost() {
    for can_catch_up in [false, true] {
        let (mut stage, old, new) = return_of_the_gone(10, |_| {});
        cut_power(&mut stage, &old);
        new.into_iter().filter(|_| !can_catch_up).for_each(|server| stage.isolate(server));
        replace_disks(&mut stage, 4..10);
        stage.start_all(&old);
        stage.wait(10 * SECOND);
        assert_eq!(stage.count("resumed its place"), 0);
    }
}

#[test]
fn new_disks_make_up_a_quorum_once_they_have_caught_up() {
    let (mut stage, roster @ [_, _], _) = after_a_sale_in_a_fleet_of(10);
    replace_disks(&mut stage, 2..10);
    stage.wait(SECOND);
    cut_power(&mut stage, &[0, 1, 8, 9]);
    stage.start_all(&roster);
    stage.until_view_of(&roster);
    assert_eq!(stage.epochs(), 1);
}

/// A sole survivor is forced on, and then loses its record of that, and its log. The gone come back.
fn return_beside_a_forgetful_survivor(outsider_answers: bool) {
    let (mut stage, [a, b], _) = after_a_sale_in_a_fleet_of(5);
    cut_power(&mut stage, &[b, 2, 3, 4][..if outsider_answers { 3 } else { 4 }]);
    stage.force_as_printed(&[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    stage.restart(a, Disk::Copied);
    stage.forget_orders(a);
    stage.start_all(&[b, 2, 3, 4]);
    stage.wait(10 * SECOND);
    assert_eq!(stage.views().last().unwrap(), &[a]);
}

#[test]
fn the_gone_stay_out_beside_a_survivor_that_is_restored_from_before_the_order() {
    return_beside_a_forgetful_survivor(true);
}

/// It cannot tell by itself, and no fence names it. If it resumed, the gone would take its word.
#[test]
fn the_gone_stay_out_beside_a_survivor_that_is_rolled_back_block_for_block() {
    let (mut stage, [a, b], _) = after_a_sale_in_a_fleet_of(3);
    let image = stage.copy_disk(a, 0);
    cut_power(&mut stage, &[b]);
    stage.force_as_printed(&[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    stage.restart(a, image);
    stage.start(b, Disk::Kept);
    stage.wait(10 * SECOND);
    assert_eq!(["loaded its saved state", "resumed its place"].map(|it| stage.count(it)), [2, 0]);
}

/// Every disk is then as it would be if there had been no order.
#[test]
#[should_panic(expected = "claims no loss")]
// stated limit: docs/promises.md
fn the_gone_stay_out_although_every_record_of_the_order_is_lost() {
    return_beside_a_forgetful_survivor(false);
}

fn force_onto(stage: &mut Stage, new: [usize; 2], gone: &[usize]) {
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.wait(SECOND);
    assert!(stage.force(0, gone));
    stage.until_view_of(&new);
    stage.send_until_stable(new[0]);
}

#[test]
fn the_record_of_an_order_that_a_later_one_undid_holds_up_no_restart() {
    let ((mut stage, first, _), second) = (after_a_sale_in_a_fleet_of::<2>(4), [2, 3]);
    for (old, new) in [(first, second), (second, first)] {
        cut_power(&mut stage, &old);
        stage.edit(&new);
        force_onto(&mut stage, new, &old);
        old.into_iter().for_each(|server| stage.scrap_disk(server, 0));
        stage.start_all(&old);
        stage.wait(SECOND);
    }
    cut_power(&mut stage, &first);
    stage.start_all(&first);
    stage.until_view_of(&first);
    assert_eq!(stage.epochs(), 3);
}

/// `--absent` says that a server does not run the group, and not that it has no record.
#[test]
fn force_reports_a_possible_loss_if_one_keeper_of_a_record_has_forgotten_it_and_the_other_is_absent()
 {
    let ((mut stage, ..), roster @ [a, b, c]) = (after_a_sale_in_a_fleet_of::<3>(4), [0, 1, 2]);
    cut_power(&mut stage, &[a, b]);
    stage.force_as_printed(&[a, b]);
    stage.until_view_of(&[c]);
    stage.send_until_stable(c);
    cut_power(&mut stage, &[c, 3]);
    stage.start(c, Disk::Empty);
    stage.start_all(&roster);
    stage.force_as_printed(&[]);
    stage.until_view_of(&roster);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

/// Nobody that took part in the order had heard of the epoch that the gone were in.
#[test]
fn the_logs_of_the_gone_are_no_second_history() {
    let ((mut stage, everyone @ [_, _, _, _], _), old, new) =
        (after_a_sale_in_a_fleet_of(4), [0, 1], [2, 3]);
    let restart_with_one_disk = |stage: &mut Stage, roster: [usize; 2]| {
        stage.wait(SECOND);
        let epochs = stage.epochs();
        cut_power(stage, &roster);
        stage.start(roster[0], Disk::Empty);
        stage.start_all(&everyone);
        stage.until(|stage| stage.epochs() > epochs);
        stage.until_view_of(&roster);
    };
    stage.edit(&old);
    stage.until_view_of(&old);
    stage.wait(SECOND);
    new.into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    restart_with_one_disk(&mut stage, old);
    stage.wait(SECOND);
    cut_power(&mut stage, &old);
    stage.edit(&new);
    force_onto(&mut stage, new, &old);
    restart_with_one_disk(&mut stage, new);
}

#[test]
fn the_gone_hold_up_no_recovery_with_their_old_fleet_file() {
    let (mut stage, _, new) = return_of_the_gone(4, |_| {});
    stage.heal();
    stage.wait(SECOND);
    cut_power(&mut stage, &new);
    stage.start(new[0], Disk::Empty);
    stage.start(new[1], Disk::Kept);
    stage.until(|stage| stage.epochs() == 3);
    stage.until_view_of(&new);
}

/// No disk can show that the order was not carried out.
#[test]
fn an_order_that_was_cut_short_holds_until_force_is_repeated_which_keeps_every_sale() {
    let ((mut stage, old, sale), founder) = (after_a_sale_in_a_fleet_of::<2>(5), 2);
    cut_power(&mut stage, &old);
    [founder, 3].into_iter().for_each(|server| stage.set_roster(server, 0, &[founder, 3]));
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.restart(founder, Disk::Kept);
    stage.edit(&old);
    stage.start_all(&old);
    stage.wait(20 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 1));
    assert!(stage.force(0, &[]));
    stage.until_view_of(&old);
    assert!(old.iter().all(|it| stage.has(*it, sale)));
    stage.send_until_stable(old[0]);

    cut_power(&mut stage, &old);
    stage.start_all(&old);
    stage.until_view_of(&old);
    assert_eq!(stage.epochs(), 2, "the order holds up no later restart");
}

/// Only the record of the unfinished orders is left to show that the group may have gone on.
#[test]
fn unfinished_orders_keep_the_gone_out_once_a_finished_one_is_forgotten() {
    let (mut stage, [a, b], _) = after_a_sale_in_a_fleet_of(3);
    let (c, image) = (2, stage.copy_disk(a, 0));
    cut_power(&mut stage, &[b]);
    stage.force_as_printed(&[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    stage.restart(a, image);
    for _ in 0..2 {
        stage.wait(SECOND);
        assert!(stage.force(0, &[b]));
        stage.restart(a, Disk::Kept);
    }
    cut_power(&mut stage, &[a, c]);
    stage.forget_orders(c);
    stage.start(c, Disk::Empty);
    stage.start_all(&[a, b]);
    stage.wait(10 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
}

#[test]
fn an_order_that_was_carried_out_holds_after_its_epoch_has_been_erased() {
    let ((mut stage, old, _), new) = (after_a_sale_in_a_fleet_of::<2>(5), [2, 3]);
    cut_power(&mut stage, &old);
    force_onto(&mut stage, new, &old);
    cut_power(&mut stage, &new);
    new.into_iter().for_each(|server| stage.scrap_disk(server, 0));
    stage.edit(&old);
    stage.start_all(&[0, 1, 2, 3]);
    stage.wait(10 * SECOND);
    assert_eq!(["loaded its saved state", "resumed its place"].map(|it| stage.count(it)), [2, 0]);
}

/// The dead server may have the only record of an order, so the gap stays open.
#[test]
fn a_new_disk_that_has_seen_the_group_run_makes_up_a_quorum_beside_a_dead_server() {
    let (mut stage, roster @ [_, _], _) = after_a_sale_in_a_fleet_of(5);
    stage.crash(4);
    replace_disks(&mut stage, 3..4);
    stage.wait(SECOND);
    cut_power(&mut stage, &roster);
    stage.start_all(&roster);
    stage.until_view_of(&roster);
    assert_eq!(stage.epochs(), 1);
}

/// The three that the order passed over would make a quorum with it.
#[test]
fn a_survivor_with_an_old_log_and_a_gap_does_not_count_itself() {
    let (mut stage, [a, b], _) = after_a_sale_in_a_fleet_of(5);
    let image = stage.copy_disk(a, 0);
    cut_power(&mut stage, &[b, 2, 3]);
    stage.force_as_printed(&[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    stage.forget_orders(a);
    stage.restart(a, image);
    // The image has taken the gap with it.
    stage.forget_orders(a);
    stage.start_all(&[b, 2, 3]);
    stage.wait(10 * SECOND);
    assert_eq!(["loaded its saved state", "resumed its place"].map(|it| stage.count(it)), [2, 0]);
}

#[test]
fn the_gone_stay_out_beside_new_disks_that_have_seen_the_forced_epoch() {
    let ((mut stage, old, _), new) = (after_a_sale_in_a_fleet_of::<2>(5), [2, 3]);
    cut_power(&mut stage, &old);
    force_onto(&mut stage, new, &old);
    stage.crash(4);
    new.into_iter().for_each(|server| stage.forget_orders(server));
    stage.wait(SECOND);
    cut_power(&mut stage, &new);
    new.into_iter().for_each(|server| stage.scrap_disk(server, 0));
    stage.edit(&old);
    stage.start_all(&[0, 1, 2, 3]);
    stage.wait(10 * SECOND);
    assert_eq!(["loaded its saved state", "resumed its place"].map(|it| stage.count(it)), [2, 0]);
}

/// The forced side ends before the two meet. Only outsiders' records are left of it.
#[test]
fn a_side_that_was_only_paused_stops_for_the_record_of_an_order_and_reports_a_loss() {
    let ((mut stage, old, sale), new) = (after_a_sale_in_a_fleet_of::<2>(5), [2, 3]);
    old.into_iter().for_each(|server| stage.pause(server, true));
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.wait_despite_the_operator(SECOND);
    assert_eq!(stage.epochs(), 2);
    cut_power(&mut stage, &new);
    old.into_iter().for_each(|server| stage.resume(server));
    stage.wait_despite_the_operator(5 * SECOND);
    assert!(old.iter().all(|it| stage.status(*it, 0).unwrap().phase != Phase::Primary));

    assert!(stage.force(0, &[]));
    stage.wait_despite_the_operator(5 * SECOND);
    assert_eq!((stage.epochs(), stage.view().origin), (3, Origin::MayHaveLost));
    assert!(old.iter().all(|it| stage.has(*it, sale)));
}

/// The keeper cannot tell whether the order was carried out, although a member has a name that answered it.
#[test]
fn a_side_that_was_only_paused_stops_although_an_empty_server_has_joined_it() {
    let ((mut stage, [a, b, c], _), keepers) = (after_a_sale_in_a_fleet_of::<3>(5), [3, 4]);
    [a, b].into_iter().for_each(|server| stage.pause(server, true));
    stage.set_paths(&[a, b], &[c, 3, 4], Path::Cut);
    stage.wait(5 * SECOND);
    assert!(stage.record_force_only(0, &[a, b]));
    cut_power(&mut stage, &[c, keepers[0], keepers[1]]);
    stage.forget_orders(c);
    stage.scrap_disk(c, 0);
    stage.heal();
    [a, b].into_iter().for_each(|server| stage.resume(server));
    stage.start(c, Disk::Empty);
    stage.wait_despite_the_operator(5 * SECOND);
    let is_primary = |stage: &mut Stage, it| stage.status(it, 0).unwrap().phase == Phase::Primary;
    assert_eq!([a, b, c].map(|it| is_primary(&mut stage, it)), [true; 3]);
    stage.start(keepers[0], Disk::Kept);
    stage.wait_despite_the_operator(5 * SECOND);
    assert_eq!([a, b, c].map(|it| is_primary(&mut stage, it)), [false; 3]);
}

#[test]
fn a_keeper_that_missed_the_order_which_brought_the_gone_back_stops_nothing() {
    for (calls_them_gone, keepers_clock) in [(true, 600 * SECOND as i64), (false, 0)] {
        let ((mut stage, old, _), new, keeper) = (after_a_sale_in_a_fleet_of::<2>(5), [2, 3], 4);
        cut_power(&mut stage, &old);
        stage.set_clock_error(keeper, keepers_clock);
        force_onto(&mut stage, new, &old);
        cut_power(&mut stage, &[2, 3, keeper]);
        stage.start_all(&old);
        stage.wait(5 * SECOND);
        assert!(stage.force(0, if calls_them_gone { &new } else { &[] }));
        stage.until(|stage| stage.epochs() == 3);
        stage.until_view_of(&old);
        stage.start(keeper, Disk::Kept);
        stage.wait(5 * SECOND);
        stage.send_until_stable(old[0]);
        assert_eq!(stage.epochs(), 3);
    }
}

/// It answered the order and never left its place, which shows that the order was not carried out.
#[test]
fn a_view_with_a_member_that_answered_an_unfinished_order_goes_on() {
    let ((mut stage, ..), everyone @ [a, b, c]) = (after_a_sale_in_a_fleet_of::<3>(5), [0, 1, 2]);
    cut_power(&mut stage, &[b, c]);
    stage.wait(SECOND);
    assert!(stage.record_force_only(0, &[b, c]));
    stage.start_all(&[b, c]);
    stage.until_view_of(&everyone);
    stage.wait(5 * SECOND);
    stage.send_until_stable(a);
    assert_eq!(stage.epochs(), 1);
}

/// A server that was down meanwhile sees only servers that the order passed over, as it would after a false one.
#[test]
#[should_panic(expected = "a healthy group stops")]
// known issue: An unfinished order stops a group that has moved
fn known_issue_a_view_that_outlived_an_unfinished_order_goes_on_without_those_who_answered() {
    let ((mut stage, ..), everyone @ [_, b, c]) = (after_a_sale_in_a_fleet_of::<3>(5), [0, 1, 2]);
    cut_power(&mut stage, &[b, c]);
    stage.wait(SECOND);
    assert!(stage.record_force_only(0, &[b, c]));
    cut_power(&mut stage, &[4]);
    stage.start_all(&[b, c]);
    stage.until_view_of(&everyone);
    stage.edit(&[b, c]);
    stage.until_view_of(&[b, c]);
    stage.wait(SECOND);
    stage.start(4, Disk::Kept);
    stage.wait(10 * SECOND);
    let alarms = stage.count("servers that an order said were stopped are running the group");
    assert_eq!(alarms, 0, "a healthy group stops");
}

/// The first restore leaves a gap, since all but one would otherwise lack the record unawares. The second must keep that.
#[test]
fn the_simulator_lets_no_second_restore_hide_that_a_record_was_lost() {
    let ((mut stage, ..), [a, b, c]) = (after_a_sale_in_a_fleet_of::<3>(6), [0, 1, 2]);
    cut_power(&mut stage, &[a, c, 3]);
    stage.force_as_printed(&[a, c]);
    stage.until_view_of(&[b]);
    stage.send_until_stable(b);
    stage.crash(5);
    stage.restart(4, Disk::Old);
    (0..2).for_each(|_| stage.restart(b, Disk::Old));
    stage.start_all(&[a, c, 3]);
    stage.wait(10 * SECOND);
    assert_eq!((stage.count("resumed its place"), stage.epochs()), (0, 2));
}

//! `init` and `force`: each is one plan, given to one server, once.

use viewsync_proto::{Cause, Need, Order, Origin, Plan, Why};
use viewsync_sim::{Disk, MS, Path, SECOND, World};

use crate::stage::Stage;

/// Of a group of five, `d` and `e` have died and `b` and `c` have restarted. The plan has not been given.
fn planned() -> (Stage, [usize; 5], Plan) {
    let (mut stage, everyone @ [_, b, c, d, e], []) = Stage::with_spares();
    [d, e].into_iter().for_each(|server| stage.crash(server));
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.wait(SECOND);
    let gone = stage.names(&[d, e]).into_iter().collect();
    let plan = stage.judge(0, Some(&Order::Force { gone })).unwrap();
    (stage, everyone, plan)
}

#[test]
fn an_order_is_carried_out_once() {
    let (mut stage, [a, b, c, ..], plan) = planned();
    assert!(stage.give(0, &plan));
    stage.until_view_of(&[a, b, c]);
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.wait(5 * SECOND);
    assert_eq!(stage.epochs(), 2);
}

#[test]
fn an_order_is_dropped_if_a_participant_restarts_or_a_gone_server_answers() {
    for restarted in [1, 3] {
        let (mut stage, everyone @ [a, ..], plan) = planned();
        stage.restart(everyone[restarted], Disk::Kept);
        stage.wait(100 * MS);
        assert!(stage.give(0, &plan));
        stage.wait(SECOND);
        assert!(!stage.holds_order(a, 0));

        // It does not linger, to be used when the server that is back has gone again.
        stage.crash(everyone[3]);
        stage.wait(15 * SECOND);
        assert_eq!(stage.epochs(), 1);
    }
}

#[test]
fn an_order_that_cannot_be_carried_out_ends_after_ten_seconds() {
    let (mut stage, [a, b, ..], plan) = planned();
    stage.pause(b, false);
    assert!(stage.give(0, &plan));
    stage.wait(11 * SECOND);
    assert!(!stage.holds_order(a, 0));
    stage.resume(b);
    stage.wait(5 * SECOND);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn a_force_is_not_used_for_a_roster_that_it_was_not_given_for() {
    let (mut stage, everyone, []) = Stage::with_spares::<3, 0>();
    everyone.into_iter().for_each(|server| stage.restart(server, Disk::Empty));
    let plan = stage.judge(0, Some(&Order::Force { gone: [].into() })).unwrap();
    let founder = stage.server_named(&plan.founder);
    assert!(stage.give(0, &plan));
    stage.edit(&[founder]);
    stage.wait(15 * SECOND);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn one_force_makes_one_primary_although_newcomers_hold_another_file() {
    let (mut stage, [a, b, c], [x, y]) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.crash(c);
    stage.restart(b, Disk::Kept);
    // By their own files, the newcomers need only each other and the server that is gone.
    [x, y].into_iter().for_each(|server| stage.set_roster(server, 0, &[c, x, y]));
    stage.wait(5 * SECOND);
    assert!(stage.force(0, &[c]));
    stage.wait(15 * SECOND);
    stage.until_view_of(&[a, b]);

    stage.edit(&[a, x, y]);
    stage.until_view_of(&[a, x, y]);
    assert!(stage.epochs() == 2 && stage.has(x, sale));
}

#[test]
fn a_force_founds_on_the_state_even_if_no_file_names_its_holder() {
    let (mut stage, [a, b, c, d], []) = Stage::with_spares();
    let sale = stage.send_until_stable(d);
    [a, b, c].into_iter().for_each(|server| stage.crash(server));
    stage.edit(&[a, b, c]);
    stage.wait(SECOND);

    // The order comes before this blank server can have heard from the one with the state.
    stage.start(c, Disk::Empty);
    stage.wait(MS / 2);
    assert!(stage.force(0, &[a, b]));
    stage.until(|stage| stage.epochs() == 2 && stage.has(c, sale));
}

#[test]
fn a_force_moves_a_group_whose_whole_roster_is_gone_to_the_servers_in_the_files() {
    let (mut stage, [a, b, retired], [x, y]) = Stage::with_spares();
    stage.edit(&[a, b]);
    stage.until(|stage| stage.app(retired, 0).is_none());
    [a, b].into_iter().for_each(|server| stage.vanish(server));
    stage.edit(&[x, y]);
    stage.wait(SECOND);

    // The retired server's note says where the group last ran, so those servers must be named.
    assert!(!stage.init(0, &[a, b]) && !stage.force(0, &[a]));
    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[x, y]);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_caller_that_was_turned_away_forbids_init_and_force_until_it_is_named() {
    for give in [World::init, World::force] {
        let (mut stage, roster @ [a, ..], caller) = (Stage::unstarted(4), [0, 1, 2], 3);
        stage.crash(caller);
        stage.edit(&roster);
        roster.into_iter().for_each(|server| stage.set_fleet(server, &roster));
        stage.set_roster(caller, 0, &[a, caller]);
        stage.start(caller, Disk::Empty);
        stage.wait(SECOND);
        stage.crash(caller);

        assert_eq!(stage.obstacle(), (Cause::NotStarted, vec![(caller, Why::TurnedAway)]));
        assert!(!give(&mut stage, 0, &[]));
        assert!(give(&mut stage, 0, &[caller]));
        stage.until_view_of(&roster);
    }
}

#[test]
fn init_is_refused_while_any_disk_has_any_trace_of_the_group() {
    for disk in [Disk::Kept, Disk::Garbled] {
        let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
        [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Empty));
        stage.restart(c, disk);
        stage.wait(5 * SECOND);
        assert_eq!(stage.status(a, 0).unwrap().needs, Some(Need::Force));
        assert!(!stage.init(0, &[]));
        assert!(stage.force(0, &[]));
        stage.until_view_of(&everyone);
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
    }
}

#[test]
fn init_needs_the_absent_named_and_a_majority_even_then() {
    let (mut stage, [a, b, c, d]) = (Stage::unstarted(4), [0, 1, 2, 3]);
    [c, d].into_iter().for_each(|server| stage.crash(server));
    assert!(!stage.init(0, &[c, d]));
    stage.start(c, Disk::Empty);
    assert!(!stage.init(0, &[]));
    assert!(stage.init(0, &[d]));
    stage.until_view_of(&[a, b, c]);
    assert_eq!(stage.view().origin, Origin::FirstStart);
}

#[test]
fn a_group_that_waits_for_init_does_no_more_work_than_an_idle_one() {
    let mut stage = Stage::unstarted(12);
    let steps_at_rest = |stage: &mut Stage| {
        stage.wait(SECOND);
        let before = stage.steps();
        stage.wait(60 * SECOND);
        stage.steps() - before
    };
    let waiting = steps_at_rest(&mut stage);
    assert_eq!(stage.status(0, 0).unwrap().needs, Some(Need::Init));
    assert!(stage.init(0, &[]));
    stage.until_view_of(&Vec::from_iter(0..12));
    let idle = steps_at_rest(&mut stage);
    assert!(waiting <= idle, "{waiting} steps while waiting, and {idle} while idle");
}

#[test]
fn a_server_that_waits_for_init_soon_joins_a_group_that_started_without_it() {
    let (mut stage, [a, b, c]) = (Stage::unstarted(3), [0, 1, 2]);
    stage.wait(SECOND);
    stage.pause(c, true);
    assert!(stage.init(0, &[c]));
    stage.until_view_of(&[a, b]);
    stage.resume(c);
    stage.wait(2 * SECOND);
    assert_eq!(stage.view().members.len(), 3);
}

#[test]
fn one_order_starts_a_group_once_whichever_majorities_form() {
    let (mut stage, [a, b, c, d, e]) = (Stage::unstarted(5), [0, 1, 2, 3, 4]);
    stage.set_paths(&[a, b, c], &[d, e], Path::Cut);
    [d, e].into_iter().for_each(|server| stage.crash(server));
    stage.wait(10 * SECOND);
    assert!(stage.views().is_empty());

    // The third confirms, and is cut off before it hears that the group has started.
    assert!(stage.init(0, &[d, e]));
    stage.until_it(a, "installed a view");
    stage.set_paths(&[a, b], &[c], Path::Cut);
    stage.until_view_of(&[a, b]);

    // A second order does not start it again with the other two, whether or not the first two answer.
    [d, e].into_iter().for_each(|server| stage.start(server, Disk::Empty));
    stage.set_paths(&[c], &[d, e], Path::Open);
    stage.wait(3 * SECOND);
    assert!(!stage.init(0, &[]) && !stage.init(0, &[a, b]));
    [a, b].into_iter().for_each(|server| stage.pause(server, true));
    assert!(!stage.init(0, &[]));
    stage.wait(10 * SECOND);

    [a, b].into_iter().for_each(|server| stage.resume(server));
    stage.heal();
    stage.until_view_of(&[a, b, c, d, e]);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn a_founder_asks_for_a_force_although_retired_servers_that_it_does_not_ask_know_better() {
    let (mut stage, first @ [a, b, c, wiped], [retired]) = Stage::with_spares();
    // A server comes and goes while the founder is cut off, and so has the only note of the last roster.
    stage.isolate(a);
    stage.edit(&[a, b, c, retired]);
    stage.until_view_of(&[b, c, retired]);
    stage.wait(SECOND);
    stage.edit(&[a, b, c]);
    stage.until_view_of(&[b, c]);
    stage.wait(5 * SECOND);
    stage.restart(wiped, Disk::Empty);
    [b, c].into_iter().for_each(|server| stage.restore_from_when(server, &first));
    [b, c, wiped, retired].into_iter().for_each(|server| stage.sever(a, server));
    stage.heal();
    stage.wait(5 * SECOND);

    assert!(stage.judge(0, None).is_ok() && stage.status(a, 0).unwrap().asks_for_an_order());
    assert!(stage.force(0, &[]));
    stage.until_view_of(&[a, b, c]);
}

#[test]
fn a_leaver_that_still_serves_its_last_view_confirms_a_new_epoch_before_it_goes() {
    let (mut stage, [a, b, leaver], new) = Stage::with_spares::<3, 3>();
    stage.edit(&[a, b]);
    stage.until_it(leaver, "left the view");
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.edit(&new);
    stage.wait(SECOND / 2);
    assert!(stage.app(leaver, 0).is_some() && stage.force(0, &[a, b]));
    // Too soon for a second attempt, which an order would not last for if `evict_after` were long.
    stage.wait(SECOND / 2);
    assert_eq!(stage.epochs(), 2);
}

//! A `force` that called living servers gone. Once the two sides can talk, neither may overwrite the other.

use viewsync_proto::{Cause, Need, Origin, Why};
use viewsync_sim::{Disk, MessageId, Path, SECOND};

use crate::stage::Stage;

/// The operator cannot see the servers that run the group, and forces it on without them. Returns
/// a sale that only they have.
fn force_without(stage: &mut Stage, gone: &[usize], rest: &[usize]) -> MessageId {
    stage.set_paths(gone, rest, Path::Cut);
    stage.until_view_of(gone);
    let sale = stage.send_until_stable(gone[0]);
    stage.wait(SECOND);
    gone.iter().for_each(|server| stage.pause(*server, true));
    assert!(stage.force(0, gone));
    stage.wait_despite_the_operator(SECOND);
    gone.iter().for_each(|server| stage.resume(*server));
    stage.wait_despite_the_operator(5 * SECOND);
    assert_eq!(stage.epochs(), 2);
    sale
}

#[track_caller]
fn assert_both_sides_wait(stage: &mut Stage, holders: &[usize]) {
    stage.wait_despite_the_operator(10 * SECOND);
    for server in holders {
        assert_eq!(stage.status(*server, 0).unwrap().needs, Some(Need::Choice), "at {server}");
    }
    assert_eq!(stage.epochs(), 2);
}

#[test]
fn a_server_that_was_called_gone_and_returns_with_its_state_stops_the_forced_side() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    let sale = force_without(&mut stage, &[a, b], &[c]);
    stage.crash(b);
    stage.wait_despite_the_operator(SECOND);
    stage.heal();

    assert_both_sides_wait(&mut stage, &[a, c]);
    assert!(stage.has(a, sale));
}

#[test]
fn a_survivor_of_the_forced_side_stops_the_side_that_it_called_gone() {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    force_without(&mut stage, &[a, b, c], &[d, e]);
    stage.crash(e);
    stage.wait_despite_the_operator(SECOND);
    stage.heal();

    assert_both_sides_wait(&mut stage, &[a, b, c, d]);
}

#[test]
fn two_sides_that_have_both_lost_their_majority_do_not_recover_as_one() {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    force_without(&mut stage, &[a, b, c], &[d, e]);
    [b, c, e].into_iter().for_each(|server| stage.crash(server));
    stage.wait_despite_the_operator(SECOND);
    stage.heal();
    [b, c, e].into_iter().for_each(|server| stage.start(server, Disk::Kept));

    assert_both_sides_wait(&mut stage, &[a, d]);
    let (cause, mut holders) = stage.obstacle();
    holders.sort_by_key(|(server, _)| *server != a);
    assert_eq!(
        (cause, holders),
        (Cause::TwoHistories, vec![(a, Why::Diverged), (d, Why::Diverged)])
    );
}

#[test]
fn the_names_outlive_the_forced_epoch() {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    force_without(&mut stage, &[a, b, c], &[d, e]);
    [b, c].into_iter().for_each(|server| stage.crash(server));
    stage.restart(e, Disk::Kept);
    stage.wait_despite_the_operator(5 * SECOND);
    assert_eq!(stage.epochs(), 3);
    stage.heal();

    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().needs, Some(Need::Choice));
    assert_eq!(stage.status(d, 0).unwrap().needs, Some(Need::Choice));
}

#[test]
fn a_server_that_was_gone_and_returns_with_only_its_note_is_admitted_and_no_longer_named() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.wait(SECOND);
    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[c]);
    assert_eq!((stage.view().called_gone().count(), stage.view().origin), (2, Origin::MayHaveLost));

    [a, b].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.until_view_of(&everyone);
    assert_eq!(stage.view().called_gone().count(), 0);
}

/// More orders than a view carries, each of which calls the founder of the one before it gone.
#[test]
fn truthful_orders_never_stop_the_group() {
    let (mut stage, everyone @ [_, _, _], []) = Stage::with_spares();
    let sale = stage.send_until_stable(everyone[0]);
    for survivor in everyone.into_iter().cycle().take(12) {
        let gone: Vec<_> = everyone.into_iter().filter(|it| *it != survivor).collect();
        gone.iter().for_each(|server| stage.crash(*server));
        stage.wait(SECOND);
        assert!(stage.force(0, &gone));
        stage.until_view_of(&[survivor]);
        gone.iter().for_each(|server| stage.start(*server, Disk::Kept));
        stage.wait_despite_the_operator(3 * SECOND);
        stage.until_view_of(&everyone);
    }
    assert!(everyone.into_iter().all(|server| stage.has(server, sale)));
}

/// The servers that were gone come back to learn, and the forced side crashes at every point of that.
#[test]
fn a_server_that_was_gone_and_has_learnt_from_the_forced_side_is_of_that_side() {
    for (step, sleeps) in (0..40).flat_map(|step| [(step, false), (step, true)]) {
        let (mut stage, everyone @ [a, b, c, d, e], []) = Stage::with_spares();
        [a, b, c].into_iter().for_each(|server| stage.crash(server));
        stage.wait(SECOND);
        assert!(stage.force(0, &[a, b, c]));
        stage.until_view_of(&[d, e]);
        if sleeps {
            stage.pause(e, false);
        }
        [a, b, c].into_iter().for_each(|server| stage.start(server, Disk::Kept));
        stage.wait(step * step * 100);
        stage.restart(d, Disk::Kept);
        stage.wait(SECOND);
        stage.resume(e);
        stage.wait_despite_the_operator(5 * SECOND);
        for server in everyone {
            assert_ne!(stage.status(server, 0).unwrap().needs, Some(Need::Choice), "step {step}");
        }
        stage.until_view_of(&everyone);
    }
}

#[test]
fn whichever_side_is_discarded_the_other_goes_on_and_survives_its_next_recovery() {
    for keeps_the_forced_side in [false, true] {
        let (mut stage, everyone @ [a, b, c, d, e], []) = Stage::with_spares();
        let sale = force_without(&mut stage, &[a, b, c], &[d, e]);
        [b, c].into_iter().for_each(|server| stage.crash(server));
        stage.wait_despite_the_operator(SECOND);
        stage.heal();
        assert_both_sides_wait(&mut stage, &[a, d, e]);

        let (kept, discarded) = if keeps_the_forced_side { (d, vec![a]) } else { (a, vec![d, e]) };
        for server in discarded {
            stage.restart(server, Disk::Empty);
            stage.wait_despite_the_operator(SECOND);
        }
        [b, c].into_iter().for_each(|server| stage.start(server, Disk::Empty));
        stage.wait_despite_the_operator(SECOND);
        stage.force_as_asked();
        stage.until_view_of(&everyone);
        everyone.iter().filter(|it| **it != kept).for_each(|it| stage.restart(*it, Disk::Kept));
        stage.wait_despite_the_operator(5 * SECOND);
        stage.until_view_of(&everyone);
        assert!(everyone.iter().all(|it| stage.has(*it, sale) != keeps_the_forced_side));
    }
}

/// They are still under `[servers]`. Alone, the forced side would go on selling what they have sold.
#[test]
fn servers_that_were_called_gone_and_replaced_stop_the_forced_side_too() {
    let (mut stage, [a, b, c], [d, e]) = Stage::with_spares();
    stage.set_paths(&[a, b], &[d, e], Path::Cut);
    let sale = force_without(&mut stage, &[a, b], &[c]);
    [c, d, e].into_iter().for_each(|server| stage.set_roster(server, 0, &[c, d, e]));
    stage.wait_despite_the_operator(10 * SECOND);
    let view = stage.status(d, 0).unwrap().view.unwrap();
    assert_eq!((view.members.len(), view.configuration.roster.len()), (3, 3));
    stage.heal();

    assert_both_sides_wait(&mut stage, &[a, b, c, d, e]);
    assert!(stage.has(a, sale));
}

/// It follows no caller, and takes no caller's word for a split. The forced side must still hear of it.
#[test]
fn a_server_that_was_called_gone_stops_a_forced_side_of_servers_that_it_never_knew() {
    let (mut stage, old @ [a, b, c], [x, y]) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.pause(a, true);
    [b, c].into_iter().for_each(|server| stage.vanish(server));
    [x, y].into_iter().for_each(|server| stage.set_roster(server, 0, &[a, x, y]));
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.wait_despite_the_operator(5 * SECOND);
    assert_eq!(stage.epochs(), 2);
    stage.resume(a);

    assert_both_sides_wait(&mut stage, &[x, y, a]);
    assert!(stage.has(a, sale));
}

/// After a reboot only notes tell of the first. The sleeper's view still calls a member gone by it.
fn with_a_sleeper_from_between_two_orders() -> (Stage, [usize; 4]) {
    with_a_sleeper_through_reboots(1, Disk::Kept)
}

/// The servers that were gone come back with such disks.
fn with_a_sleeper_through_reboots(reboots: usize, disk: Disk) -> (Stage, [usize; 4]) {
    let (mut stage, [a, b, c, d], []) = Stage::with_spares();
    [c, d].into_iter().for_each(|server| stage.crash(server));
    stage.wait(SECOND);
    assert!(stage.force(0, &[c, d]));
    stage.until_view_of(&[a, b]);
    stage.start(d, disk);
    stage.until_view_of(&[a, b, d]);
    stage.pause(a, true);
    stage.until_view_of(&[b, d]);
    stage.start(c, disk);
    [b, c, d].into_iter().for_each(|server| stage.set_roster(server, 0, &[b, c, d]));
    stage.until_view_of(&[b, c, d]);
    for _ in 0..reboots {
        stage.wait(SECOND);
        [b, c, d].into_iter().for_each(|server| stage.crash(server));
        [b, c, d].into_iter().for_each(|server| stage.start(server, Disk::Kept));
        stage.force_as_asked_without(&[a]);
        stage.until_view_of(&[b, c, d]);
    }

    stage.resume(a);
    stage.wait_despite_the_operator(5 * SECOND);
    (stage, [a, b, c, d])
}

#[test]
fn a_sleeper_from_between_two_truthful_orders_is_no_second_history() {
    let (mut stage, [a, ..]) = with_a_sleeper_from_between_two_orders();
    let needs = stage.status(a, 0).unwrap().needs;
    assert_ne!(needs, Some(Need::Choice), "true orders are taken for two primaries");
}

#[test]
fn a_sleeper_from_between_two_truthful_orders_stops_nothing_when_the_files_want_it_back() {
    let (mut stage, everyone @ [_, b, _, _]) = with_a_sleeper_from_between_two_orders();
    stage.edit(&everyone);
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!((stage.status(b, 0).unwrap().needs, stage.epochs()), (None, 3));
}

/// After the second reboot nobody else remembers the sleeper's epoch.
#[test]
fn a_sleeper_whose_epoch_is_forgotten_stops_nothing_when_a_file_wants_it_back() {
    for (reboots, files) in [(2, 1), (2, 4), (3, 4)] {
        let (mut stage, [a, b, c, d]) = with_a_sleeper_through_reboots(reboots, Disk::Empty);
        [b, c, d, a][..files].iter().for_each(|it| stage.set_roster(*it, 0, &[a, b, c, d]));
        stage.wait_despite_the_operator(10 * SECOND);
        let found = (stage.status(b, 0).unwrap().needs, stage.epochs());
        assert_eq!(found, (None, 2 + reboots), "true orders have stopped the group");
    }
}

/// Views and notes carry only the last eight orders.
#[test]
#[should_panic(expected = "true orders have stopped the group")]
// known issue: A long sleeper looks like a second primary
fn known_issue_a_sleeper_that_has_missed_eight_orders_stops_nothing() {
    let (mut stage, everyone @ [_, b, _, _]) = with_a_sleeper_through_reboots(8, Disk::Empty);
    stage.edit(&everyone);
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(b, 0).unwrap().needs, None, "true orders have stopped the group");
}

/// A note from before the first order makes the group seem to remember further back than it does.
#[test]
fn a_sleeper_stops_nothing_beside_a_server_with_a_much_older_note() {
    let (mut stage, [a, b, c, d], [e]) = Stage::with_spares();
    [c, d].into_iter().for_each(|server| stage.crash(server));
    stage.wait(SECOND);
    assert!(stage.force(0, &[c, d]));
    stage.until_view_of(&[a, b]);
    stage.edit(&[a, b, c, d, e]);
    stage.until_view_of(&[a, b, e]);
    stage.wait(SECOND);
    stage.pause(a, true);
    stage.start(c, Disk::Empty);
    stage.until_view_of(&[b, c, e]);
    [b, c, d, e].into_iter().for_each(|server| stage.set_roster(server, 0, &[b, c, d, e]));
    for _ in 0..2 {
        stage.wait(SECOND);
        [b, c, e].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
        stage.wait(SECOND);
        assert!(stage.force_without(0, &[d], &[a]));
        stage.wait(SECOND);
        stage.until_view_of(&[b, c, e]);
    }
    stage.start(d, Disk::Kept);
    stage.until_view_of(&[b, c, d, e]);

    stage.resume(a);
    stage.edit(&[a, b, c, d, e]);
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(b, 0).unwrap().needs, None, "true orders have stopped the group");
}

/// A dead founder's last answer, which shows a primary of one, comes after the order against it.
#[test]
fn a_dead_founders_last_answer_is_no_second_history() {
    // The crash may take that answer with it.
    (0..20).for_each(hear_a_dead_founder_after_sends);
}

fn hear_a_dead_founder_after_sends(sends: u32) {
    let (mut stage, everyone @ [a, b, c, _, _, _], []) = Stage::with_spares();
    (0..sends).for_each(|_| _ = stage.send_until_stable(a));
    [a, b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    let founder = stage.until_anyone("installed a view");
    stage.mute(founder, &everyone);
    stage.wait(SECOND * 6 / 10);
    stage.isolate(founder);
    stage.crash(founder);
    assert!(stage.force(0, &[founder]));
    let successor = stage.until_anyone("installed a view");
    let holder = everyone.into_iter().rfind(|it| ![founder, successor].contains(it)).unwrap();
    stage.until_it(holder, "began to learn");
    stage.unmute(founder, &[holder]);
    stage.crash(successor);
    stage.wait(2 * SECOND);
    let needs = stage.status(holder, 0).unwrap().needs;
    assert_ne!(needs, Some(Need::Choice), "a dead server is taken for a second primary");
}

/// It is off the primary's roster, and can pass no barrier.
#[test]
fn a_replaced_server_with_no_majority_stops_the_forced_side() {
    let (mut stage, [a, b, c], [d, e]) = Stage::with_spares();
    stage.set_paths(&[a, b], &[c, d, e], Path::Cut);
    // No connection outlasts the cut, to bring word of a view whose roster still had them.
    for server in [c, d, e] {
        stage.sever(a, server);
        stage.sever(b, server);
    }
    let sale = force_without(&mut stage, &[a, b], &[c]);
    [c, d, e].into_iter().for_each(|server| stage.set_roster(server, 0, &[c, d, e]));
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(d, 0).unwrap().view.unwrap().configuration.roster.len(), 3);
    stage.crash(b);
    stage.wait_despite_the_operator(4 * SECOND);
    stage.heal();
    stage.wait_despite_the_operator(10 * SECOND);
    // The manual's way to make two sides meet.
    stage.edit(&[a, c, d, e]);
    stage.wait_despite_the_operator(30 * SECOND);

    assert!(stage.has(a, sale) && !stage.has(c, sale));
    assert_eq!(
        stage.status(c, 0).unwrap().needs,
        Some(Need::Choice),
        "the forced side sells beside a server that has the other's sales"
    );
}

/// Cuts the paths, and lets no connection outlast that to bring word of an earlier view.
fn part(stage: &mut Stage, one: &[usize], other: &[usize]) {
    stage.set_paths(one, other, Path::Cut);
    one.iter().for_each(|one| other.iter().for_each(|other| stage.sever(*one, *other)));
}

/// To the side that was called gone, it is an outsider. That side also recovers meanwhile, so its epoch is the later of the two.
fn beside_a_replaced_survivor_of_the_forced_side() -> (Stage, [usize; 4]) {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    part(&mut stage, &[a, b, c], &[d, e]);
    force_without(&mut stage, &[a, b, c], &[d, e]);
    [a, b, c].into_iter().for_each(|server| stage.set_roster(server, 0, &[a, b, c]));
    stage.crash(e);
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().view.unwrap().configuration.roster.len(), 3);
    assert_eq!(stage.epochs(), 3);
    (stage, [a, b, c, d])
}

#[test]
fn a_replaced_survivor_of_the_forced_side_stops_the_other_by_its_record_of_the_order() {
    let (mut stage, everyone) = beside_a_replaced_survivor_of_the_forced_side();
    stage.heal();
    stage.wait_despite_the_operator(10 * SECOND);
    assert!(everyone.iter().all(|it| stage.status(*it, 0).unwrap().needs == Some(Need::Choice)));
}

#[test]
fn a_replaced_survivor_of_the_forced_side_with_no_record_stops_the_other_once_a_file_names_it() {
    let (mut stage, [a, b, c, d]) = beside_a_replaced_survivor_of_the_forced_side();
    stage.forget_orders(d);
    stage.heal();
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().needs, None);

    stage.edit(&[a, b, c, d]);
    stage.wait_despite_the_operator(10 * SECOND);
    assert!(
        [a, b, c, d].iter().all(|it| stage.status(*it, 0).unwrap().needs == Some(Need::Choice))
    );
}

/// The reboots make the old side forget every epoch that is as old as the survivor's.
#[test]
fn a_replaced_survivor_of_the_forced_side_stops_one_that_has_been_rebooted_since() {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    part(&mut stage, &[a, b, c], &[d, e]);
    force_without(&mut stage, &[a, b, c], &[d, e]);
    [a, b, c].into_iter().for_each(|server| stage.set_roster(server, 0, &[a, b, c]));
    stage.crash(e);
    stage.wait_despite_the_operator(10 * SECOND);
    stage.pause(d, true);
    for _ in 0..2 {
        [a, b, c].into_iter().for_each(|server| stage.crash(server));
        [a, b, c].into_iter().for_each(|server| stage.start(server, Disk::Kept));
        stage.wait_despite_the_operator(2 * SECOND);
        assert!(stage.force_without(0, &[], &[d]));
        stage.wait_despite_the_operator(5 * SECOND);
    }
    stage.resume(d);
    stage.heal();
    stage.edit(&[a, b, c, d]);
    stage.wait_despite_the_operator(10 * SECOND);
    assert_eq!(stage.status(a, 0).unwrap().needs, Some(Need::Choice));
}

#[test]
fn a_survivor_of_another_identity_stops_the_side_that_called_it_gone() {
    let (mut stage, old @ [a, b, c], new @ [x, y]) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.pause(a, true);
    [b, c].into_iter().for_each(|server| stage.vanish(server));
    new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.wait_despite_the_operator(5 * SECOND);
    stage.resume(a);
    stage.set_roster(a, 0, &new);

    assert_both_sides_wait(&mut stage, &[x, y, a]);
    assert!(stage.has(a, sale));
}

#[test]
fn sides_with_no_server_in_common_meet_by_themselves_and_both_stop() {
    for first_member_crashes in [false, true] {
        let (mut stage, old @ [a, b, c], new @ [_, _, _]) = Stage::with_spares();
        part(&mut stage, &old, &new);
        new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
        let sale = force_without(&mut stage, &old, &new);
        let view = stage.status(new[0], 0).unwrap().view.unwrap();
        let ranks = stage.servers_of(&view);
        if first_member_crashes {
            stage.crash(ranks[0]);
            stage.wait_despite_the_operator(2 * SECOND);
        }
        stage.heal();

        assert_both_sides_wait(&mut stage, &[a, b, c, ranks[1], ranks[2]]);
        assert!(stage.has(a, sale));
    }
}

#[test]
fn replaced_servers_that_were_gone_and_return_stop_nothing() {
    for disk in [Disk::Kept, Disk::Old, Disk::Empty] {
        let (mut stage, [a, b, c], [d, e]) = Stage::with_spares();
        [a, b].into_iter().for_each(|server| stage.crash(server));
        stage.wait(SECOND);
        assert!(stage.force(0, &[a, b]));
        stage.until_view_of(&[c]);
        [c, d, e].into_iter().for_each(|server| stage.set_roster(server, 0, &[c, d, e]));
        stage.until_view_of(&[c, d, e]);
        [a, b].into_iter().for_each(|server| stage.start(server, disk));
        stage.wait(5 * SECOND);
        stage.edit(&[a, c, d, e]);
        stage.until_view_of(&[a, c, d, e]);
        assert_eq!(stage.epochs(), 2);
    }
}

/// Its note, and perhaps its record of the order, are all that is left of the forced side, whose sales the other must not
/// make again. A record holds against an earlier group of that name until the next order.
#[test]
fn a_forced_side_that_crashed_before_they_met_has_the_other_say_that_data_may_be_lost() {
    for (is_rebuilt, has_record) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
        part(&mut stage, &[a, b], &[c]);
        if is_rebuilt {
            stage.restart(c, Disk::Empty);
        }
        let sale = force_without(&mut stage, &[a, b], &[c]);
        stage.restart(c, Disk::Kept);
        if !has_record {
            stage.forget_orders(c);
        }
        stage.wait_despite_the_operator(SECOND);
        stage.heal();
        stage.wait_despite_the_operator(10 * SECOND);
        if is_rebuilt && has_record {
            assert!(stage.force(0, &[]));
            stage.wait_despite_the_operator(5 * SECOND);
        }

        for server in everyone {
            let view = stage.status(server, 0).unwrap().view.unwrap();
            assert_eq!((view.members.len(), view.origin), (3, Origin::MayHaveLost));
            assert!(stage.has(server, sale));
        }
    }
}

#[test]
fn a_note_from_a_wrong_clock_does_not_stop_a_group_that_called_its_server_gone() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.set_clock_error(c, 600 * SECOND as i64);
    stage.restart(c, Disk::Kept);
    stage.wait(SECOND);
    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[c]);
    stage.wait(SECOND);
    stage.crash(c);
    [a, b].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.wait(SECOND);
    assert!(stage.force(0, &[c]));
    stage.until_view_of(&[a, b]);
    let sale = stage.send_until_stable(a);
    let epochs = stage.epochs();

    stage.start(c, Disk::Kept);
    stage.until_view_of(&everyone);
    stage.wait(5 * SECOND);
    assert!(stage.epochs() == epochs && stage.has(c, sale));
}

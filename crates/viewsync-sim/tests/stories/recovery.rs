//! When a majority has died.

use viewsync_proto::{Configuration, Need, Origin, Why};
use viewsync_sim::{Disk, MS, NEVER, Path, SECOND};

use crate::stage::Stage;

#[test]
fn two_old_disks_are_not_a_majority() {
    let (mut stage, [a, b, c]) = Stage::of();
    let sale = stage.send_until_stable(a);
    stage.isolate(c);
    stage.restart(a, Disk::Kept);
    stage.restart(b, Disk::Kept);

    // They can talk, and both remember the epoch. But only the third has the sale.
    stage.wait(30 * SECOND);
    assert_eq!(stage.views().len(), 1);
    let waits = stage.status(a, 0).unwrap().waiting_for;
    assert_eq!(stage.named(&waits), [(c, Why::Silent)]);

    stage.heal();
    stage.until_view_of(&[a, b, c]);
    assert!(stage.has(a, sale) && stage.has(b, sale));
    // For all that the third can tell, the two had gone on without it before they restarted.
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn half_of_a_view_of_two_needs_no_operator_and_loses_nothing() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.vanish(c);
    stage.until_view_of(&[a, b]);
    let (sale, old) = (stage.send_until_stable(a), stage.view());

    stage.restart(a, Disk::Empty);
    stage.until_view_of(&[a, b]);
    assert_ne!(stage.view().id.epoch, old.id.epoch);
    assert_eq!(stage.view().origin, Origin::NothingLost);
    assert!(stage.has(a, sale));
}

#[test]
fn a_founder_whose_application_lacks_what_another_entered_the_last_view_with_admits_a_loss() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_pace(b, 0, SECOND);
    let mut sales = Vec::new();
    for _ in 0..10 {
        sales.push(stage.send(c));
        stage.wait(SECOND / 100);
    }
    stage.crash(c);
    stage.until(|stage| stage.number_at(a) == Some(2));
    // None was reported stable, yet the first would now tell a buyer that these seats are theirs.
    assert!(sales.iter().all(|&sale| stage.has(a, sale)));

    let old = stage.view();
    stage.restart(a, Disk::Empty);
    stage.until_it(b, "installed a view");
    assert!(!stage.has(b, sales[9]));
    stage.set_pace(b, 0, 0);
    stage.until(|stage| stage.view().id.epoch != old.id.epoch);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
    assert!(stage.has(b, sales[9]), "what was queued for it is replayed all the same");
}

#[test]
fn a_lone_survivor_goes_on_only_at_an_operators_word() {
    let (mut stage, [a, b, c]) = Stage::of();
    let sale = stage.send_until_stable(a);
    stage.vanish(a);
    stage.vanish(b);
    stage.wait(30 * SECOND);
    assert!(stage.app(c, 0).unwrap().in_minority());

    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[c]);
    assert!(stage.has(c, sale));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn one_disk_is_enough_to_tell_a_loss_from_a_first_start() {
    for (disk, origin) in [(Disk::Kept, Origin::MayHaveLost), (Disk::Empty, Origin::FirstStart)] {
        let (mut stage, [a, b, c]) = Stage::of();
        stage.restart(a, Disk::Empty);
        stage.restart(b, Disk::Empty);
        stage.restart(c, disk);
        stage.until_view_of(&[a, b, c]);
        assert_eq!(stage.view().origin, origin);
    }
}

#[test]
fn a_founder_that_slept_between_its_rounds_founds_nothing() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.restart(a, Disk::Kept);
    stage.restart(b, Disk::Kept);

    // The survivor has everyone's answer, and sleeps with them in its socket.
    stage.until_it(c, "began to canvass for a new epoch");
    stage.pause(c, true);
    stage.wait(SECOND);

    // Those who answered forget that they did, and are told to go on without it.
    stage.restart(a, Disk::Kept);
    stage.restart(b, Disk::Kept);
    stage.wait(SECOND);
    assert!(stage.force(0, &[c]));
    stage.until_view_of(&[a, b]);
    let epoch = stage.view().id.epoch;

    // It was called gone, and has the only copy of the old state, so both sides stop.
    stage.resume(c);
    stage.wait(5 * SECOND);
    for server in [a, b, c] {
        assert_eq!(stage.status(server, 0).unwrap().needs, Some(Need::Choice));
    }
    assert_eq!((stage.view().id.epoch, stage.epochs()), (epoch, 2));
}

#[test]
fn a_founder_that_slept_while_the_others_were_wiped_and_forced_founds_nothing_and_says_so() {
    let (mut stage, [a, b, c]) = Stage::of();
    [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Empty));
    stage.until_it(c, "began to canvass for a new epoch");
    stage.pause(c, true);
    stage.wait(SECOND);

    [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Empty));
    stage.wait(SECOND);
    assert!(stage.force(0, &[c]));
    stage.until_view_of(&[a, b]);
    let epoch = stage.view().id.epoch;

    // The forced group has another identity, and the sleeper has the only copy of the old state.
    stage.resume(c);
    let must_choose =
        |stage: &mut Stage, it| stage.status(it, 0).unwrap().needs == Some(Need::Choice);
    stage.wait(5 * SECOND);
    assert!([a, b, c].into_iter().all(|server| must_choose(&mut stage, server)));
    assert_eq!(stage.view().id.epoch, epoch);
}

#[test]
fn members_that_accepted_a_successor_cannot_swear_that_their_view_was_the_last() {
    let (mut stage, [a, b, c, d]) = Stage::of();
    stage.isolate(d);

    // Three of the four decide. Two of those hear of it, go on alone, and make a sale.
    stage.until_it(a, "decided");
    stage.set_paths(&[a, b], &[c], Path::Cut);
    stage.until_view_of(&[a, b]);
    let sale = stage.send_until_stable(a);

    // They take all word of that with them. Half of view 1 is left, but one of those had voted.
    for server in [a, b] {
        stage.lose_last_words(server);
        stage.restart(server, Disk::Kept);
    }
    stage.heal();
    stage.until_view_of(&[a, b, c, d]);
    assert!(!stage.has(c, sale));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_group_that_has_lost_every_disk_waits_and_a_force_is_no_first_start() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    everyone.into_iter().for_each(|server| stage.restart(server, Disk::Empty));
    stage.wait(30 * SECOND);
    assert_eq!((stage.views().len(), stage.status(a, 0).unwrap().needs), (1, Some(Need::Init)));

    [b, c].into_iter().for_each(|server| stage.vanish(server));
    stage.wait(SECOND);
    assert!(stage.force(0, &[b, c]));
    stage.until_view_of(&[a]);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_note_of_a_later_epoch_rules_out_nothing_lost() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    stage.crash(c);
    stage.until_view_of(&[a, b]);
    // The first is still half of that view, and never hears that the second was forced on without it.
    stage.isolate(a);
    stage.wait(5 * SECOND);
    stage.pause(a, true);
    assert!(stage.force(0, &[a, c]));
    stage.resume(a);
    stage.until_view_of(&[b]);
    stage.send_until_stable(b);

    stage.lose_last_words(b);
    stage.restart(b, Disk::Kept);
    stage.heal();
    stage.wait(10 * SECOND);
    stage.start(c, Disk::Kept);
    stage.until_view_of(&everyone);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn a_hung_application_that_was_evicted_does_not_block_recovery() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    stage.set_pace(e, 0, NEVER);
    let sale = stage.send_until_stable(a);
    [a, b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.until_view_of(&[a, b, c, d]);
    assert!(stage.has(a, sale));
}

#[test]
fn a_server_that_is_leaving_with_the_best_state_is_named_until_it_has_gone() {
    let (mut stage, [a, b, c]) = Stage::of();
    // It stays to serve the end of its view to the other two, which will never ask for it.
    stage.leave(c, 0);
    stage.until_it(c, "left the view");
    [a, b].into_iter().for_each(|server| stage.lose_last_words(server));
    [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.wait(SECOND);
    assert!(stage.app(c, 0).is_some());
    let waits = stage.status(a, 0).unwrap().waiting_for;
    assert_eq!(stage.named(&waits), [(c, Why::NotJoined)]);

    stage.join(c, 0);
    stage.until(|stage| stage.epochs() == 2);
}

#[test]
fn a_founder_is_alone_for_a_moment_and_its_own_wrong_file_changes_no_roster() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    stage.set_roster(a, 0, &[a]);
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.wait(3 * SECOND);
    assert_eq!(stage.epochs(), 2);
    stage.until_view_of(&everyone);
}

#[test]
fn nothing_lost_rests_on_the_answers_to_the_first_round_and_not_on_the_survey() {
    let (mut stage, everyone @ [a, b, c, d]) = Stage::of();
    let (founder, other) = (a.min(b), a.max(b));
    // The founder falls asleep with an answer in which the other is a witness, like itself.
    stage.set_paths(&[a, b], &[c, d], Path::Cut);
    stage.wait(2 * SECOND);
    stage.pause(founder, true);
    stage.isolate(founder);
    stage.set_paths(&[other], &[c, d], Path::Open);
    stage.until_view_of(&[other, c, d]);
    stage.send_until_stable(other);

    // The three that went on lose their applications. Their processes are the same as before.
    [other, c, d].into_iter().for_each(|server| stage.abandon(server, 0));
    [other, c, d].into_iter().for_each(|server| stage.join(server, 0));
    // The founder is never told that it was dropped.
    [other, c, d].into_iter().for_each(|server| stage.sever(founder, server));
    stage.set_paths(&[founder], &[c, d], Path::Open);
    stage.wait(3 * SECOND);
    stage.resume(founder);
    stage.until_it(founder, "began to canvass for a new epoch");
    stage.heal();
    stage.until_view_of(&everyone);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn the_half_rule_waits_for_a_dropped_member_that_may_yet_be_the_first_to_tell_of_a_view() {
    let (mut stage, everyone @ [.., joiner]) = Stage::of::<6>();
    stage.restart(joiner, Disk::Kept);
    stage.set_pace(joiner, 0, NEVER);
    let a = stage.until_anyone("began to feed a learner");
    let mut others = everyone.into_iter().filter(|&it| it != a);
    let [b, c, cut_off, crashed] = std::array::from_fn(|_| others.next().unwrap());
    stage.wait(50 * MS);
    let known = stage.view();

    // The next view passes its gates, but no application takes it.
    [a, b, c, cut_off].into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    stage.crash(crashed);
    stage.wait(50 * MS);
    stage.isolate(cut_off);
    // The joiner's state follows its donor through that view all the same.
    stage.set_pace(joiner, 0, 0);
    stage.until_it(joiner, "a learner was admitted");
    stage.set_pace(joiner, 0, NEVER);
    stage.wait(SECOND);
    let last = stage.status(joiner, 0).unwrap().view.unwrap();
    assert_eq!((last.members.len(), stage.view()), (4, known));

    // Half of the last view are witnesses, and all of it answers. The joiner has the best state.
    [b, c].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    stage.wait(SECOND);
    stage.set_pace(joiner, 0, 0);
    stage.wait(SECOND);
    stage.set_pace(cut_off, 0, 0);
    stage.wait(SECOND);

    [a, b, c].into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.heal();
    stage.start(crashed, Disk::Kept);
    stage.until_view_of(&everyone);
}

/// A note is not written again for a later view with the same settings, so the disk understates it.
#[test]
fn settings_are_not_in_doubt_for_a_backup_that_a_note_in_memory_supersedes() {
    let (mut stage, everyone @ [a, b, survivor]) = Stage::of();
    let first = stage.first_file(0);
    let other = Configuration { app: "halt".into(), ..first.clone() };
    stage.isolate(survivor);
    stage.until_view_of(&[a, b]);
    for file in [&other, &first] {
        [a, b].into_iter().for_each(|server| stage.set_file(server, 0, Some(file.clone())));
        stage.until(|stage| *stage.view().configuration == *file);
        stage.wait(20 * MS);
    }
    stage.heal();
    stage.until_it(survivor, "began to learn");
    [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Old));
    assert_eq!(*stage.note(a, 0).legible().unwrap().configuration, other);

    stage.until_view_of(&everyone);
    assert!(stage.history(0).all(|view| !view.app_settings_in_doubt));
}

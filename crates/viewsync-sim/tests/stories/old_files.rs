//! A disk that was restored from a backup looks honest, and has forgotten its votes and its sends.

use viewsync_proto::{Order, Origin};
use viewsync_sim::{Disk, MS, MessageId, Path, SECOND};

use crate::stage::Stage;

/// All but the last have resumed. That one has accepted, and is cut off before it hears how the flush ends. The rest
/// go on without it, and make the sale.
fn go_on_without_the_last<const N: usize>() -> (Stage, [usize; N], MessageId) {
    let (mut stage, everyone, []) = Stage::with_spares::<N, 0>();
    stage.shut_down_in_place(&everyone[..N - 1]);
    stage.start_all(&everyone);
    assert_ne!(stage.until_anyone("decided"), everyone[N - 1]);
    stage.isolate(everyone[N - 1]);
    stage.until_view_of(&everyone[..N - 1]);
    let sale = stage.send_until_stable(everyone[0]);
    everyone.into_iter().for_each(|server| stage.sever(server, everyone[N - 1]));
    (stage, everyone, sale)
}

#[test]
fn an_old_file_and_a_member_that_slept_are_no_second_primary() {
    let (mut stage, everyone @ [a, restored, sleeper], sale) = go_on_without_the_last();
    stage.isolate(a);
    stage.restart(restored, Disk::OldSave(0));
    stage.set_paths(&[restored], &[sleeper], Path::Open);
    stage.until_it(restored, "resumed its place");
    let views = stage.views();
    stage.wait(10 * SECOND);
    assert_eq!(stage.views(), views);

    stage.heal();
    stage.until_view_of(&everyone);
    assert!(stage.has(sleeper, sale));
}

/// The two look just as they would after a stop of both and the loss of one's file.
#[test]
fn an_old_file_beside_a_crash_never_says_by_itself_that_nothing_is_lost() {
    for has_noted_the_view in [true, false] {
        let (mut stage, both @ [a, b], []) = Stage::with_spares();
        stage.shut_down(&both);
        stage.start_all(&both);
        stage.until_view_of(&both);
        stage.send_until_stable(a);
        stage.restart(a, Disk::OldSave(0));
        if !has_noted_the_view {
            stage.fail_last_note(b, 0);
        }
        stage.restart(b, Disk::Kept);
        stage.wait(30 * SECOND);
        assert_eq!(stage.epochs(), 1);
    }
}

#[test]
fn a_force_sees_through_an_old_file_if_a_server_that_resumed_with_it_still_has_its_note() {
    let (mut stage, both @ [a, b], []) = Stage::with_spares();
    stage.shut_down(&both);
    stage.start_all(&both);
    stage.until_view_of(&both);
    stage.send_until_stable(a);
    stage.restart(a, Disk::OldSave(0));
    stage.restart(b, Disk::Kept);
    stage.wait(5 * SECOND);
    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&both);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

#[test]
fn an_old_file_beside_newer_ones_gives_way_to_them() {
    for restored in 0..3 {
        let (mut stage, everyone, []) = Stage::with_spares::<3, 0>();
        stage.shut_down_in_place(&everyone);
        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        let sale = stage.send_until_stable(restored);
        // So much that the others free the sale.
        for _ in 0..40 {
            let filler = stage.send_bytes(restored, 200_000, false).unwrap();
            stage.until(|stage| stage.is_stable(filler));
        }
        stage.shut_down_in_place(&everyone);

        stage.start(restored, Disk::OldSave(0));
        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.has(restored, sale) && stage.view().origin != Origin::MayHaveLost);
    }
}

/// Its file is of the view before. It is told how that ended, and so comes into a view that it has been in.
fn come_into_the_next_view_again() -> (Stage, [usize; 3], MessageId) {
    let (mut stage, everyone @ [a, restored, sleeper], []) = Stage::with_spares();
    stage.shut_down_in_place(&everyone);
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    stage.isolate(sleeper);
    stage.until_view_of(&[a, restored]);
    let sale = stage.send_until_stable(a);
    stage.isolate(a);
    stage.lose_last_words(restored);
    stage.restart(restored, Disk::OldSave(0));
    stage.set_paths(&[restored], &[sleeper], Path::Open);
    stage.until_it(restored, "installed a view");
    (stage, everyone, sale)
}

#[test]
fn an_old_file_is_no_witness_of_the_next_view() {
    let (mut stage, everyone @ [a, _, _], sale) = come_into_the_next_view_again();
    stage.lose_last_words(a);
    stage.restart(a, Disk::Kept);
    stage.heal();
    stage.until_view_of(&everyone);
    assert!(!stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn an_old_file_does_not_show_that_a_successor_never_ran() {
    for has_noted_the_view in [true, false] {
        let (mut stage, [a, restored, _], sale) = go_on_without_the_last();
        if !has_noted_the_view {
            stage.fail_last_note(a, 0);
        }
        stage.restart(a, Disk::Kept);
        stage.restart(restored, Disk::OldSave(0));
        stage.heal();
        stage.wait(5 * SECOND);
        assert!(stage.count("resumed its place") == 3 && !stage.has(restored, sale));
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
    }
}

/// The last member has accepted the first value, and the others the second, which is decided.
#[test]
fn a_coordinator_with_an_old_file_does_not_use_one_ballot_for_two_values() {
    let (mut stage, [a, b, c, d, e], []) = Stage::with_spares();
    stage.shut_down_in_place(&[a, b, c, d, e]);
    stage.start_all(&[a, b, c, d, e]);
    stage.until_it(a, "proposed");
    stage.mute(a, &[b, c, d]);
    stage.until_it(e, "accepted a proposal");
    stage.isolate(e);
    stage.lose_last_words(a);
    stage.vanish(a);
    stage.wait(3 * SECOND);
    stage.start(a, Disk::OldSave(0));
    stage.unmute(a, &[b, c, d]);
    let decider = stage.until_anyone("installed a view");
    let decided = stage.status(decider, 0).unwrap().view;
    stage.lose_last_words(decider);
    stage.crash(decider);
    [a, b, c, d].into_iter().for_each(|server| stage.sever(server, e));

    stage.heal();
    stage.until_it(d, "installed a view");
    assert_eq!(stage.status(d, 0).unwrap().view, decided);
}

#[test]
fn an_old_file_counts_as_resumed_in_the_next_view_too() {
    let (mut stage, everyone @ [_, _, sleeper], sale) = come_into_the_next_view_again();
    let views = stage.views();
    stage.wait(10 * SECOND);
    assert_eq!(stage.views(), views);

    stage.heal();
    stage.until_view_of(&everyone);
    assert!(stage.has(sleeper, sale));
}

#[test]
fn an_old_file_at_any_step_of_a_resumed_flush_loses_nothing() {
    for (restored, step) in (0..5).flat_map(|server| (0..30).map(move |step| (server, step))) {
        let (mut stage, everyone, []) = Stage::with_spares::<5, 0>();
        let sale = stage.send_until_stable(restored);
        stage.shut_down_in_place(&everyone);
        stage.start_all(&everyone);
        stage.until_anyone("began a ballot");
        stage.wait(step * MS / 2);
        stage.restart(restored, Disk::OldSave(0));
        stage.until_view_of(&everyone);
        assert!(stage.has(restored, sale) && stage.epochs() == 1);
    }
}

/// The first has been in a new view before the second is restored, so only one disk is old at a time.
#[test]
fn an_old_file_has_no_vote_once_its_server_has_rejoined() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    stage.shut_down(&[c]);
    stage.shut_down(&[a, b]);
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    stage.restart(a, Disk::OldSave(0));
    stage.until_it(a, "installed a view");
    everyone.into_iter().for_each(|server| stage.crash(server));
    assert!(stage.has_saved_file(a, 0));

    let ballots = stage.count("began a ballot");
    stage.start(b, Disk::OldSave(0));
    stage.start(c, Disk::Empty);
    stage.start(a, Disk::Kept);
    stage.wait(10 * SECOND);
    assert_eq!(stage.count("began a ballot"), ballots);
}

#[test]
fn a_file_from_long_ago_does_not_come_back_by_itself_after_a_crash_of_the_rest() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    let old = stage.send_until_stable(a);
    stage.shut_down(&[c]);
    stage.send_until_stable(a);
    [a, b].into_iter().for_each(|server| stage.crash(server));
    stage.start_all(&everyone);
    stage.wait(10 * SECOND);
    let plan = stage.judge(0, Some(&Order::Force { gone: [].into() })).unwrap();
    assert!(stage.epochs() == 1 && plan.saved_at_ms.is_some());

    stage.force_as_asked();
    stage.until_view_of(&everyone);
    assert!(stage.has(a, old) && stage.view().origin == Origin::MayHaveLost);
}

/// The restored server is told how its view ended, and looks for a chunk of the cut that the other has freed.
fn restore_a_file_that_lacks_its_cut() -> (Stage, [usize; 2], MessageId) {
    let (mut stage, both @ [a, restored], []) = Stage::with_spares();
    stage.isolate(a);
    stage.send(a);
    stage.shut_down_in_place(&both);
    stage.start_all(&both);
    stage.until_view_of(&both);
    let sale = stage.send_until_stable(a);
    stage.wait(SECOND);
    stage.restart(restored, Disk::OldSave(0));
    stage.until_it(restored, "searching for another holder of a cut");
    (stage, both, sale)
}

#[test]
fn an_old_file_that_lacks_a_freed_cut_loses_nothing() {
    let (mut stage, both @ [_, restored], sale) = restore_a_file_that_lacks_its_cut();
    stage.until_view_of(&both);
    assert!(stage.has(restored, sale) && stage.view().origin == Origin::NothingLost);
}

#[test]
fn a_restart_does_not_prolong_an_old_files_search_for_its_cut() {
    let (mut stage, both @ [_, restored], sale) = restore_a_file_that_lacks_its_cut();
    stage.leave(restored, 0);
    stage.join(restored, 0);
    stage.wait(5 * SECOND);
    let was_in_time = stage.epochs() == 2;
    stage.until_view_of(&both);
    assert!(stage.has(restored, sale) && stage.view().origin == Origin::NothingLost);
    assert!(was_in_time, "the group is back in time");
}

/// It needs a chunk that the others have let go of, so it cannot enter the view and vote.
#[test]
#[should_panic(expected = "there is no view in time")]
// known issue: A member with an old disk cannot vote
fn known_issue_a_member_with_an_old_file_makes_up_a_quorum() {
    let (mut stage, everyone @ [crashed, .., restored], []) = Stage::with_spares::<4, 0>();
    stage.isolate(restored);
    let sale = stage.send(crashed);
    stage.until(|stage| stage.is_committed(0, sale));
    stage.shut_down_in_place(&everyone);
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    stage.chatter(&everyone, 100 * MS);
    let views = stage.views();

    stage.crash(crashed);
    stage.restart(restored, Disk::OldSave(0));
    stage.until_it(restored, "searching for another holder of a cut");
    stage.wait(5 * SECOND);
    let is_in_time = stage.views() != views;
    stage.start(crashed, Disk::Kept);
    stage.until_view_of(&everyone);
    assert!(stage.has(restored, sale) && stage.view().origin != Origin::MayHaveLost);
    assert!(is_in_time, "there is no view in time");
}

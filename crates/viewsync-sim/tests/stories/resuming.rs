//! How a group comes back from its saved files: by itself where that is safe, and otherwise by `force`.

use viewsync_proto::{Need, Order, Origin, Phase, Why};
use viewsync_sim::{Disk, Health, Load, MS, MessageId, NEVER, Path, SECOND};

use crate::stage::Stage;

const RESUMED: &str = "resumed its place";

/// The sale is committed and not stable, and only the first half of the members and one more hold it.
fn sell_to_a_bare_majority(stage: &mut Stage, members: &[usize]) -> MessageId {
    members[members.len() / 2 + 1..].iter().for_each(|&server| stage.isolate(server));
    let sale = stage.send(members[0]);
    stage.until(|stage| stage.is_committed(0, sale));
    sale
}

fn assert_a_whole_group_resumes<const N: usize>() {
    for shut_down in [Stage::shut_down, Stage::shut_down_in_place] {
        let (mut stage, everyone, []) = Stage::with_spares::<N, 0>();
        stage.set_load(Some(Load { gap: 2 * MS, burst: 3, bytes: 400 }));
        let sale = stage.send(everyone[0]);
        stage.wait(100 * MS);
        shut_down(&mut stage, &everyone);

        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.epochs() == 1 && everyone.iter().all(|&it| stage.has(it, sale)));
        stage.until(|stage| everyone.iter().all(|&it| !stage.has_saved_file(it, 0)));
    }
}

#[test]
fn a_group_that_is_stopped_under_load_resumes_in_the_same_epoch() {
    assert_a_whole_group_resumes::<1>();
    assert_a_whole_group_resumes::<2>();
    assert_a_whole_group_resumes::<3>();
    assert_a_whole_group_resumes::<5>();
    assert_a_whole_group_resumes::<12>();
}

#[test]
fn a_server_that_finds_a_primary_only_learns() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    stage.shut_down_in_place(&[a]);
    stage.until_view_of(&[b, c]);
    stage.start(a, Disk::Kept);
    stage.until_view_of(&everyone);
    assert_eq!(stage.count("loaded its saved state"), 0);
}

#[test]
fn a_member_that_stayed_up_vouches_for_one_that_resumes() {
    let (mut stage, both @ [a, _], [spare]) = Stage::with_spares();
    stage.vanish(spare);
    stage.shut_down(&[a]);
    stage.start(a, Disk::Kept);
    stage.until_view_of(&both);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn with_no_state_in_memory_a_group_waits_for_the_whole_fleet_or_for_force() {
    for is_forced in [false, true] {
        let (mut stage, everyone @ [a, _, c], [spare, _]) = Stage::with_spares();
        let sale = sell_to_a_bare_majority(&mut stage, &everyone);
        stage.vanish(spare);
        stage.shut_down_in_place(&everyone);
        stage.start_all(&everyone);
        stage.wait(30 * SECOND);
        let status = stage.status(a, 0).unwrap();
        assert_eq!(stage.named(&status.waiting_for), [(spare, Why::Silent)]);
        assert_eq!((status.needs, stage.count(RESUMED)), (Some(Need::Force), 0));

        match is_forced {
            true => stage.force_as_asked(),
            false => stage.start(spare, Disk::Kept),
        }
        stage.until_view_of(&everyone);
        assert!(stage.has(c, sale) && stage.view().origin != Origin::MayHaveLost);
    }
}

#[test]
fn a_force_from_files_keeps_them_but_proves_nothing_unless_four_fifths_answer() {
    let (mut stage, everyone @ [_, _, c], [spare]) = Stage::with_spares();
    let sale = sell_to_a_bare_majority(&mut stage, &everyone);
    stage.vanish(spare);
    stage.shut_down_in_place(&everyone);
    stage.start_all(&everyone);
    stage.wait(30 * SECOND);
    stage.force_as_asked();
    stage.until_view_of(&everyone);
    assert!(stage.has(c, sale) && stage.view().origin == Origin::MayHaveLost);
}

/// Those that their file lacks make up the four fifths, and have the only records of the first order.
#[test]
fn a_force_from_files_proves_nothing_if_their_holders_never_ask_a_server_that_answers() {
    let (mut stage, old @ [a, _], [c, _, _]) = Stage::with_spares();
    stage.shut_down_in_place(&old);
    stage.set_roster(c, 0, &[c]);
    stage.wait(SECOND);
    assert!(stage.force(0, &old));
    stage.until_view_of(&[c]);
    let sale = stage.send_until_stable(c);
    stage.crash(c);
    for server in old {
        stage.start(server, Disk::Kept);
        stage.set_fleet(server, &[old[0], old[1], c]);
    }
    stage.wait(3 * SECOND);
    assert!(stage.force(0, &[]));
    stage.until_view_of(&old);
    assert!(!stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_force_from_files_must_account_for_every_silent_server() {
    let (mut stage, everyone, [spare]) = Stage::with_spares::<3, 1>();
    stage.pause(spare, false);
    stage.shut_down_in_place(&everyone);
    stage.start_all(&everyone);
    stage.wait(SECOND);
    assert!(!stage.force(0, &[]) && stage.force_without(0, &[], &[spare]));
}

#[test]
fn a_server_whose_note_cannot_be_read_is_named_as_the_reason_to_wait() {
    let (mut stage, [a, b, retired], []) = Stage::with_spares();
    stage.edit(&[a, b]);
    stage.until(|stage| stage.app(retired, 0).is_none());
    stage.restart(retired, Disk::Garbled);
    stage.shut_down(&[a, b]);
    stage.start_all(&[a, b]);
    stage.wait(5 * SECOND);
    let status = stage.status(a, 0).unwrap();
    assert_eq!(stage.named(&status.waiting_for), [(retired, Why::Remembers)]);
    assert_eq!(status.needs, Some(Need::Force));
}

/// Nobody erased their files, as `force` said to.
#[test]
fn stopped_servers_do_not_resume_a_group_that_was_forced_onto_others() {
    for path in [Path::Cut, Path::Open] {
        let (mut stage, old, new) = Stage::with_spares::<3, 3>();
        stage.shut_down_in_place(&old);
        new.into_iter().for_each(|server| stage.set_roster(server, 0, &new));
        assert!(stage.force(0, &old));
        stage.until_view_of(&new);
        stage.wait(SECOND);

        stage.set_paths(&old, &new, path);
        stage.start_all(&old);
        stage.wait(30 * SECOND);
        assert_eq!((stage.count(RESUMED), stage.epochs()), (0, 2));
        stage.send_until_stable(new[0]);
    }
}

#[test]
fn servers_that_are_turned_away_do_not_resume() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    stage.isolate(c);
    stage.until_view_of(&[a, b]);
    stage.shut_down_in_place(&[a, b]);
    stage.wait(SECOND);
    stage.set_roster(c, 0, &[c]);
    assert!(stage.force(0, &[a, b]));
    stage.until(|stage| stage.view().configuration.roster.len() == 1);
    stage.set_fleet(c, &[c]);
    stage.wait(SECOND);

    stage.start_all(&[a, b]);
    stage.wait(30 * SECOND);
    assert_eq!((stage.count(RESUMED), stage.epochs()), (0, 2));
    stage.send_until_stable(c);
}

fn assert_that_it_takes<const N: usize>(enough: usize) {
    let (mut stage, everyone, []) = Stage::with_spares::<N, 0>();
    // The first stays up, so that nobody waits for the fleet.
    stage.shut_down_in_place(&everyone[1..]);
    stage.start_all(&everyone[..enough - 1]);
    stage.wait(10 * SECOND);
    assert_eq!((stage.views().len(), stage.count("proposed")), (1, 0), "of {N}");

    stage.start_all(&everyone[..enough]);
    stage.until_view_of(&everyone[..enough]);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn a_flush_of_resumed_members_takes_so_many_that_they_meet_every_majority_in_two() {
    assert_that_it_takes::<2>(2);
    assert_that_it_takes::<3>(3);
    assert_that_it_takes::<4>(3);
    assert_that_it_takes::<5>(4);
    assert_that_it_takes::<12>(7);
}

#[test]
fn the_votes_of_a_bare_majority_of_resumed_members_decide_nothing() {
    let (mut stage, everyone @ [_, _, c], []) = Stage::with_spares();
    stage.shut_down_in_place(&everyone);
    stage.start_all(&everyone);
    assert_ne!(stage.until_anyone("proposed"), c);
    stage.isolate(c);
    stage.wait(5 * SECOND);
    assert_eq!((stage.count("accepted a proposal"), stage.count("decided")), (2, 0));
}

#[test]
fn members_that_were_stopped_in_a_flush_come_to_the_decision_that_they_had_voted_for() {
    let (mut stage, [a, b, stopped @ .., crashed], []) = Stage::with_spares::<7, 0>();
    stage.crash(crashed);
    stage.until_it(a, "proposed");
    stage.mute(a, &[b]);
    assert_eq!(stage.until_anyone("installed a view"), a);
    let decided = stage.status(a, 0).unwrap().view;
    stage.lose_last_words(a);
    stage.crash(a);
    stage.shut_down_in_place(&stopped);

    stage.start_all(&stopped);
    stage.until_it(stopped[0], "installed a view");
    assert_eq!(stage.status(stopped[0], 0).unwrap().view, decided);
}

/// The donor's application is stuck, so no snapshot ever comes.
#[test]
fn a_learner_goes_back_to_its_file_if_the_primary_ends() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.shut_down(&[c]);
    [a, b].into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    stage.start(c, Disk::Kept);
    let donor = stage.until_anyone("began to feed a learner");
    stage.restart(a + b - donor, Disk::Kept);
    stage.until(|stage| stage.has(c, sale));
}

#[test]
fn force_keeps_what_half_of_a_view_has_saved_and_takes_it_for_no_proof() {
    let (mut stage, everyone @ [a, b, c, d], []) = Stage::with_spares();
    let sale = sell_to_a_bare_majority(&mut stage, &everyone);
    stage.shut_down_in_place(&everyone);
    stage.start_all(&[c, d]);
    stage.wait(5 * SECOND);
    let order = Order::Force { gone: stage.names(&[a, b]).into_iter().collect() };
    let plan = stage.judge(0, Some(&order)).unwrap();
    assert!(stage.epochs() == 1 && plan.saved_at_ms.is_some());

    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[c, d]);
    assert!(stage.has(d, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn force_keeps_the_state_of_fewer_than_half_and_says_that_data_may_be_lost() {
    let (mut stage, everyone @ [a, b, c], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.shut_down_in_place(&everyone);
    stage.start(c, Disk::Kept);
    stage.wait(SECOND);
    assert!(stage.force(0, &[a, b]));
    stage.until_view_of(&[c]);
    assert!(stage.has(c, sale) && stage.view().origin == Origin::MayHaveLost);
}

/// The two are a majority in place, and yet too few for a flush.
#[test]
fn two_stops_and_a_crash_or_a_bad_file_need_no_operator() {
    for disk in [Disk::LostSave, Disk::TornSave, Disk::Empty] {
        let (mut stage, everyone @ [a, _, c], []) = Stage::with_spares();
        let sale = sell_to_a_bare_majority(&mut stage, &everyone);
        stage.shut_down_in_place(&everyone);
        stage.start(a, disk);
        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.has(c, sale) && stage.view().origin == Origin::NothingLost);
    }
}

#[test]
fn a_majority_that_is_too_few_to_resume_does_not_stand_in_the_way_of_force() {
    let (mut stage, [a, b, c], []) = Stage::with_spares();
    stage.shut_down_in_place(&[b, c]);
    stage.start(b, Disk::Kept);
    stage.until_it(b, RESUMED);
    stage.wait(SECOND);
    assert_eq!(stage.status(a, 0).unwrap().phase, Phase::Minority);
    assert!(stage.force(0, &[c]));
    stage.until_view_of(&[a, b]);
    assert_eq!(stage.view().origin, Origin::NothingLost);
}

#[test]
fn a_stop_and_a_crash_in_a_view_of_two_need_force() {
    let (mut stage, both @ [a, b], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.shut_down(&[a]);
    stage.crash(b);
    stage.start_all(&both);
    stage.wait(10 * SECOND);
    stage.force_as_asked();
    stage.until_view_of(&both);
    assert!(stage.has(b, sale) && stage.view().origin == Origin::MayHaveLost);
}

#[test]
fn a_server_answers_for_its_file_although_its_application_has_not_joined() {
    let (mut stage, both @ [a, b], []) = Stage::with_spares();
    let sale = stage.send_until_stable(a);
    stage.leave(a, 0);
    stage.until(|stage| stage.app(a, 0).is_none());
    stage.restart(b, Disk::Kept);
    stage.wait(SECOND);
    assert!(!stage.force(0, &[]));

    stage.join(a, 0);
    stage.force_as_asked();
    stage.until_view_of(&both);
    assert!(stage.has(b, sale));
}

#[test]
fn a_server_that_cannot_spend_its_file_is_named_and_votes_once_its_disk_works() {
    for health in [Health::ReadOnly, Health::Dead] {
        let (mut stage, both @ [a, _], []) = Stage::with_spares();
        let sale = stage.send_until_stable(a);
        stage.shut_down(&[a]);
        stage.start(a, Disk::Kept);
        stage.set_health(a, health);
        stage.wait(10 * SECOND);
        assert_eq!(stage.views().len(), 1);
        let waits = stage.status(a, 0).unwrap().waiting_for;
        assert!(stage.named(&waits).contains(&(a, Why::BrokenDisk)));

        stage.set_health(a, Health::Sound);
        stage.until(|stage| stage.views().len() > 1);
        stage.until_view_of(&both);
        assert!(stage.has(a, sale) && stage.view().origin != Origin::MayHaveLost);
    }
}

#[test]
fn a_member_that_resumes_ranks_after_those_that_never_stopped() {
    let (mut stage, [a, b], []) = Stage::with_spares();
    stage.shut_down(&[a]);
    stage.start(a, Disk::Kept);
    stage.until(|stage| stage.views().len() > 1);
    assert_eq!((stage.epochs(), stage.servers_of(&stage.view())), (1, vec![b, a]));
}

#[test]
fn two_resumed_members_of_three_propose_nothing_when_the_third_falls_silent_before_it_promises() {
    let (mut stage, everyone, []) = Stage::with_spares::<3, 0>();
    stage.shut_down_in_place(&everyone[1..]);
    stage.start_all(&everyone);
    let coordinator = stage.until_anyone("began a ballot");
    stage.isolate(if coordinator == 2 { 1 } else { 2 });
    stage.wait(5 * SECOND);
    assert_eq!(stage.count("proposed"), 0);

    stage.heal();
    stage.until_view_of(&everyone);
    assert_eq!(stage.epochs(), 1);
}

#[test]
fn a_member_that_resumes_keeps_the_promise_that_it_made_before_its_stop() {
    let (mut stage, [a, b, c, _, e], []) = Stage::with_spares();
    stage.crash(e);
    stage.until_it(a, "proposed");
    stage.pause(a, true);
    stage.isolate(a);
    stage.until_it(b, "proposed");
    stage.lose_last_words(b);
    stage.crash(b);
    stage.shut_down(&[c]);
    stage.start(c, Disk::Kept);
    stage.until_it(c, RESUMED);

    // The first coordinator wakes, and repeats its proposal to that member alone.
    let accepted = stage.count("accepted a proposal");
    stage.set_paths(&[a], &[c], Path::Open);
    stage.resume(a);
    stage.wait(400 * MS);
    assert_eq!(stage.count("accepted a proposal"), accepted);
    assert_eq!(stage.count("gave way to a rival coordinator"), 1);
}

/// The known issue of this name in `fences.rs`, in a group that is not durable.
#[test]
#[should_panic(expected = "one-epoch")]
// stated limit: docs/promises.md
fn the_gone_stay_out_although_every_record_of_the_order_is_lost() {
    let (mut stage, both @ [a, b]) = Stage::of();
    stage.shut_down_in_place(&both);
    let copy = stage.copy_disk(a, 0);
    stage.start(a, Disk::Kept);
    stage.wait(2 * SECOND);
    stage.force_as_printed(&[b]);
    stage.until_view_of(&[a]);
    stage.send_until_stable(a);
    stage.forget_orders(a);
    stage.restart(a, copy);
    stage.start_all(&both);
    stage.wait(10 * SECOND);
}

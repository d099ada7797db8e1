//! A survivor keeps what it has: no recovery puts a lesser state in the place of its own.

use std::sync::atomic::Ordering;

use viewsync_proto::{
    Answers, Cause, Delivery, MAX_HELD_SNAPSHOT_BYTES, MAX_MESSAGE_BYTES, Need, Origin, Phase, Why,
};
use viewsync_sim::{Disk, Layout, MS, MessageId, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

const KEEPS_ITS_STATE: &str = "a survivor keeps its state until it has another";

/// Returns once the sale is committed, and `reader` has applied it.
fn sell(stage: &mut Stage, seller: usize, reader: usize) -> MessageId {
    let sale = stage.send(seller);
    stage.until(|stage| stage.is_committed(0, sale) && stage.has(reader, sale));
    sale
}

/// Restarts these servers, which take with them all that they had yet to say.
fn lose(stage: &mut Stage, servers: &[usize]) {
    for &server in servers {
        stage.lose_last_words(server);
        stage.restart(server, Disk::Kept);
    }
}

#[test]
fn a_founder_that_may_have_lost_data_still_fetches_what_another_survivor_has() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, _) = Stage::with::<7>(delivery);
        let (everyone, lost) = ([0, 1, 2, 3, 4, 5, 6], [3, 4, 5, 6]);
        stage.isolate(0);
        stage.isolate(1);
        let sale = sell(&mut stage, 3, 2);
        stage.until_it(2, "wedged");
        lose(&mut stage, &lost);
        everyone
            .into_iter()
            .for_each(|other| [0, 1].into_iter().for_each(|it| stage.sever(it, other)));
        stage.heal();

        stage.until_view_of(&everyone);
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
        assert!(everyone.iter().all(|&server| stage.has(server, sale)));
    }
}

#[test]
fn a_lone_survivor_is_replayed_what_its_application_had_not_taken() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, everyone @ [a, b, survivor]) = Stage::with(delivery);
        stage.set_pace(survivor, 0, NEVER);
        let sale = sell(&mut stage, a, b);
        stage.wait(20 * MS);
        lose(&mut stage, &[a, b]);
        stage.until_it(survivor, "installed a view");
        assert!(!stage.has(survivor, sale));

        stage.set_pace(survivor, 0, 0);
        stage.until_view_of(&everyone);
        assert!(stage.has(a, sale) && stage.view().origin == Origin::MayHaveLost);
    }
}

#[test]
fn a_founder_whose_application_is_views_behind_is_replayed_the_rest_of_the_view_that_it_is_in() {
    for views_behind in [1, 2] {
        let (mut stage, _) = Stage::of::<7>();
        let (founder, other, lost) = (0, 1, [2, 3, 4, 5, 6]);
        stage.set_pace(founder, 0, NEVER);
        let sale = sell(&mut stage, 2, other);
        // Neither application reaches the next view, so the first by name founds.
        stage.set_pace(other, 0, NEVER);
        sell(&mut stage, 2, 3);
        for server in &lost[..views_behind] {
            stage.crash(*server);
            stage.until_it(founder, "installed a view");
        }
        lose(&mut stage, &lost);
        stage.until_it(founder, "gave up the old chain for a new epoch");
        stage.wait(SECOND);

        [founder, other].into_iter().for_each(|server| stage.set_pace(server, 0, 0));
        stage.until_view_of(&[0, 1, 2, 3, 4, 5, 6]);
        assert!(stage.has(other, sale));
    }
}

#[test]
fn a_straggler_does_not_overwrite_an_evicted_member_that_has_begun_to_learn() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, _) = Stage::with::<5>(delivery);
        let (straggler, slow, lost) = (0, 1, [2, 3, 4]);
        stage.isolate(straggler);
        let sale = sell(&mut stage, 2, slow);
        // Its application stays in the straggler's view, whose chunks go two views later.
        stage.set_pace(slow, 0, NEVER);
        (0..2).for_each(|_| _ = sell(&mut stage, 2, 3));
        stage.until_it(slow, "was dropped from the view");
        stage.until_it(slow, "began to learn");
        // It now knows of the newest view only by hearsay.
        stage.crash(4);
        stage.until_view_of(&[2, 3]);
        stage.wait(20 * MS);
        lose(&mut stage, &lost);
        stage.until_it(slow, "a learner abandoned its attempt");

        stage.set_pace(slow, 0, 0);
        (1..5).for_each(|server| stage.sever(straggler, server));
        stage.heal();
        stage.until_view_of(&[0, 1, 2, 3, 4]);
        assert!(stage.has(straggler, sale), "{KEEPS_ITS_STATE}");
    }
}

#[test]
fn a_straggler_does_not_overwrite_a_member_that_took_its_first_reset_a_view_late() {
    let (mut stage, everyone) = (Stage::unstarted(7), [0, 1, 2, 3, 4, 5, 6]);
    let (straggler, slow) = (0, 1);
    stage.set_pace(slow, 0, NEVER);
    stage.init(0, &[]);
    stage.until(|stage| [straggler, 2, 3].iter().all(|&it| stage.number_at(it).is_some()));
    let seller =
        stage.servers_of(&stage.view()).into_iter().rfind(|it| (2..5).contains(it)).unwrap();
    stage.mute(seller, &[straggler]);
    let sale = sell(&mut stage, seller, 5);
    (0..2).for_each(|_| _ = sell(&mut stage, seller, 5));
    stage.crash(6);
    // It promises, and never hears how the view ends.
    stage.until_it(straggler, "wedged");
    everyone.into_iter().for_each(|server| stage.mute(server, &[straggler]));
    assert!(!stage.has(straggler, sale));
    stage.until_it(slow, "installed a view");
    stage.set_pace(slow, 0, 5 * MS);
    stage.until(|stage| stage.has(slow, sale));
    stage.set_pace(slow, 0, NEVER);
    let donor = stage.until_anyone("began to feed a learner");
    stage.until_it(slow, "a learner holds a whole snapshot");
    stage.crash(if donor == 2 { 3 } else { 2 });
    stage.until_it(slow, "a learner followed its donor into another view");
    lose(&mut stage, &everyone[2..]);
    stage.until_it(slow, "a learner abandoned its attempt");

    stage.set_pace(slow, 0, 0);
    everyone.into_iter().for_each(|server| stage.sever(straggler, server));
    stage.heal();
    stage.until_view_of(&everyone);
    assert!(stage.has(straggler, sale), "{KEEPS_ITS_STATE}");
}

#[test]
fn a_founder_replays_nothing_that_a_successor_may_have_left_out_of_a_safe_view() {
    let (mut stage, everyone @ [a, b, survivor]) = Stage::with(Delivery::Safe);
    stage.isolate(survivor);
    let dropped = stage.send(survivor);
    stage.until_view_of(&[a, b]);
    lose(&mut stage, &[a, b]);
    [a, b].into_iter().for_each(|server| stage.sever(survivor, server));
    stage.heal();
    stage.until_view_of(&everyone);
    assert!(!stage.has(survivor, dropped));
}

/// A group with a stable sale, whose snapshots take about a second and do not fit in memory.
fn with_a_large_state<const N: usize>() -> (Stage, MessageId) {
    with_a_large_state_in::<N>(Layout::plain(N, Delivery::OnReceipt))
}

fn with_a_large_state_in<const N: usize>(layout: Layout) -> (Stage, MessageId) {
    let layout = Layout { snapshot_ballast: 10 << 20, ..layout };
    let (mut stage, everyone) = Stage::from::<N>(layout);
    let sale = stage.send_until_stable(0);
    stage.set_paths(&everyone, &everyone, Path::Slow(20 * MS));
    (stage, sale)
}

/// Crashes the founder when it has been feeding learners for this long, and brings the group back.
fn crash_the_founder_after(stage: &mut Stage, span: Micros) {
    let founder = stage.until_anyone("began to feed a learner");
    stage.wait(span);
    lose(stage, &[founder]);
    stage.heal();
    let everyone: Vec<_> = stage.servers().collect();
    stage.wait(2 * SECOND);
    stage.until_view_of(&everyone);
}

#[test]
fn a_survivor_that_learns_beside_servers_with_no_state_outlives_a_lone_founder() {
    for span in (1..12).map(|step| step * 100 * MS) {
        let (mut stage, sale) = with_a_large_state::<5>();
        lose(&mut stage, &[2, 3, 4]);
        crash_the_founder_after(&mut stage, span);
        assert!(stage.has(1, sale), "{KEEPS_ITS_STATE}, after {span} µs");
    }
}

#[test]
fn survivors_that_all_learn_at_once_all_outlive_a_lone_founder() {
    for span in (1..12).map(|step| step * 100 * MS) {
        let (mut stage, sale) = with_a_large_state::<7>();
        let gone = [3, 4, 5, 6];
        gone.into_iter().for_each(|server| stage.crash(server));
        stage.wait(2 * SECOND);
        assert!(stage.force(0, &gone));
        stage.until_it(0, "began to feed a learner");
        stage.wait(span);
        lose(&mut stage, &[0]);
        stage.wait(SECOND);
        assert!(stage.has(1, sale) && stage.has(2, sale), "{KEEPS_ITS_STATE}, after {span} µs");
    }
}

#[test]
fn learners_that_are_stuck_or_never_finish_do_not_keep_a_survivor_out() {
    let (mut stage, _) = with_a_large_state::<5>();
    lose(&mut stage, &[2, 3, 4]);
    [2, 3].into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    // All three have begun, so that no request races with the first restart.
    (0..3).for_each(|_| stage.until_it(0, "began to feed a learner"));
    for _ in 0..10 {
        stage.restart(4, Disk::Kept);
        stage.wait(400 * MS);
    }
    assert!(stage.number_at(1).is_some());
}

#[test]
fn another_servers_first_attempt_does_not_keep_a_survivor_out_however_long_it_lasts() {
    for lasts in [0, 200 * MS, 400 * MS] {
        let (mut stage, _) = with_a_large_state::<5>();
        lose(&mut stage, &[2, 3, 4]);
        [2, 3].into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
        (0..3).for_each(|_| stage.until_it(0, "began to feed a learner"));
        stage.wait(lasts);
        for _ in 0..10 {
            stage.restart(4, Disk::Kept);
            stage.wait(400 * MS);
        }
        assert!(stage.number_at(1).is_some(), "after an attempt of {lasts} µs");
    }
}

/// Two of five survive, and nobody else can go first. Returns once the founder has begun to feed the other.
fn feed_the_only_other_survivor(layout: Layout) -> (Stage, MessageId) {
    let (mut stage, sale) = with_a_large_state_in::<5>(layout);
    let gone = [2, 3, 4];
    gone.into_iter().for_each(|server| stage.crash(server));
    stage.wait(2 * SECOND);
    assert!(stage.force(0, &gone));
    stage.until_it(0, "began to feed a learner");
    (stage, sale)
}

fn with_a_disk(servers: usize) -> Layout {
    Layout { spill_records: Some(10_000), ..Layout::plain(servers, Delivery::OnReceipt) }
}

#[test]
fn a_survivor_has_its_old_state_or_the_founders_whenever_the_founder_crashes() {
    for span in (1..30).map(|step| step * 100 * MS) {
        let (mut stage, sale) = feed_the_only_other_survivor(with_a_disk(5));
        stage.set_pace(1, 0, 2 * MS);
        stage.wait(span);
        lose(&mut stage, &[0]);
        [2, 3, 4].into_iter().for_each(|server| stage.start(server, Disk::Kept));
        stage.heal();
        stage.wait(3 * SECOND);
        stage.until_view_of(&[0, 1, 2, 3, 4]);
        assert!(stage.has(1, sale), "{KEEPS_ITS_STATE}, after {span} µs");
    }
}

#[test]
fn nothing_recovers_while_the_only_state_is_being_loaded_even_by_force() {
    let (mut stage, sale) = feed_the_only_other_survivor(with_a_disk(5));
    stage.until_it(1, "a learner holds a whole snapshot");
    stage.set_pace(1, 0, MS);
    stage.until(|stage| !stage.has(1, sale));
    stage.set_pace(1, 0, NEVER);
    lose(&mut stage, &[0]);
    [2, 3, 4].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.wait(5 * SECOND);
    assert!(stage.epochs() == 2 && !stage.force(0, &[]));

    stage.set_pace(1, 0, 0);
    stage.heal();
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    assert!(stage.has(0, sale));
}

#[test]
fn a_survivor_with_no_room_for_the_whole_snapshot_rejoins_all_the_same() {
    let (mut stage, sale) = feed_the_only_other_survivor(Layout::plain(5, Delivery::OnReceipt));
    stage.until_view_of(&[0, 1]);
    assert!(stage.has(1, sale));
}

/// The snapshot is larger than an eighth of the budget, and the disk is missing or fills up.
#[test]
fn a_survivor_with_no_room_on_disk_is_not_reset_before_it_has_the_whole_snapshot() {
    for spill_records in [None, Some(4)] {
        for span in (1..15).map(|step| step * 200 * MS) {
            let layout = Layout { spill_records, ..Layout::plain(5, Delivery::OnReceipt) };
            let (mut stage, sale) = feed_the_only_other_survivor(layout);
            stage.wait(span);
            lose(&mut stage, &[0]);
            stage.wait(SECOND);
            assert!(stage.has(1, sale), "{KEEPS_ITS_STATE}, after {span} µs");
        }
    }
}

/// It keeps its old state until it has the whole snapshot, and has no disk for that.
#[test]
#[should_panic(expected = "it is over its budget")]
// known issue: A rejoining server exceeds its budget
fn known_issue_a_rejoining_server_with_no_disk_stays_within_its_budget() {
    let mut layout = Layout { snapshot_ballast: 4 << 20, ..Layout::plain(3, Delivery::OnReceipt) };
    layout.servers.iter_mut().for_each(|it| it.group_budget_bytes = 1 << 20);
    let (mut stage, _) = Stage::from::<3>(layout);
    stage.send_until_stable(0);
    stage.pause(2, false);
    stage.until_view_of(&[0, 1]);
    stage.set_pace(2, 0, 10 * MS);
    stage.resume(2);
    for _ in 0..5_000 {
        stage.wait(MS);
        assert!(stage.status(2, 0).unwrap().memory_bytes <= 1 << 20, "it is over its budget");
    }
}

#[test]
fn a_survivor_with_no_room_in_memory_either_stays_out_and_says_why() {
    let snapshot_ballast = MAX_HELD_SNAPSHOT_BYTES + 1;
    let (mut stage, _) =
        Stage::from::<3>(Layout { snapshot_ballast, ..Layout::plain(3, Delivery::OnReceipt) });
    let sale = stage.send_until_stable(0);
    stage.pause(2, false);
    stage.until_view_of(&[0, 1]);
    stage.resume(2);
    // It tries at once, after half a minute, and a minute after that.
    stage.wait(80 * SECOND);
    assert_eq!(stage.count("began to feed a learner"), 2);
    let status = stage.status(2, 0).unwrap();
    assert_eq!((status.phase, status.needs), (Phase::Seeking, Some(Need::Room)));
    assert!(stage.has(2, sale) && status.memory_bytes < 1 << 20, "{KEEPS_ITS_STATE}");
}

/// Has these servers send for this long, as fast as the budget lets them.
fn flood(stage: &mut Stage, senders: &[usize], span: Micros) -> Vec<MessageId> {
    let mut sent = Vec::new();
    for _ in 0..span / MS {
        sent.extend(senders.iter().filter_map(|&it| stage.send_bytes(it, 60_000, false).ok()));
        stage.wait(MS);
    }
    sent
}

/// Returns once the new epoch has begun, with the sales that only the other survivor had applied.
fn lose_the_majority_a_window_ahead_of_the_founder(latency: Micros) -> (Stage, Vec<MessageId>) {
    let (mut stage, _) = Stage::of::<5>();
    let (founder, holder, slow, everyone) = (0, 1, 4, [0, 1, 2, 3, 4]);
    let sellers = &everyone[1..];
    // Busy senders are granted the whole window between them.
    flood(&mut stage, sellers, 600 * MS);
    stage.set_pace(slow, 0, NEVER);
    flood(&mut stage, sellers, 150 * MS);
    // The founder has acknowledged all of that, and never hears that it has become stable.
    stage.isolate(founder);
    stage.set_pace(slow, 0, 0);
    let mut sales = flood(&mut stage, sellers, 150 * MS);
    sales.retain(|&sale| stage.has(holder, sale));
    assert!(sales.len() > 200);
    stage.until_it(holder, "wedged");
    lose(&mut stage, &[2, 3, 4]);
    everyone.into_iter().for_each(|server| stage.sever(founder, server));
    stage.set_paths(&everyone, &everyone, Path::Slow(latency));
    stage.until(|stage| stage.epochs() == 2);
    (stage, sales)
}

#[test]
fn a_founder_that_holds_a_full_window_fetches_another() {
    let (stage, sales) = lose_the_majority_a_window_ahead_of_the_founder(MS);
    assert!(sales.iter().all(|&sale| stage.has(0, sale)));
}

#[test]
fn a_founder_fetches_a_window_over_a_long_path_within_five_seconds() {
    let (stage, sales) = lose_the_majority_a_window_ahead_of_the_founder(30 * MS);
    assert!(sales.iter().all(|&sale| stage.has(0, sale)));
}

#[test]
fn a_survivor_that_never_took_its_reset_still_fetches_what_another_has() {
    let (mut stage, _) = Stage::of::<7>();
    let (founder, slow, other, gone) = (0, 1, 2, [3, 4, 5, 6]);
    stage.set_pace(slow, 0, NEVER);
    let sale = sell(&mut stage, 3, other);
    gone.into_iter().for_each(|server| stage.crash(server));
    stage.wait(2 * SECOND);
    assert!(stage.force(0, &gone));
    stage.set_pace(other, 0, NEVER);
    stage.until(|stage| stage.count("a learner holds a whole snapshot") == 2);
    lose(&mut stage, &[founder]);
    gone.into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.wait(3 * SECOND);

    [slow, other].into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.until_view_of(&[0, 1, 2, 3, 4, 5, 6]);
    assert!(stage.has(other, sale), "{KEEPS_ITS_STATE}");
}

#[test]
fn a_founder_that_leaves_partway_through_its_replay_takes_nothing_with_it() {
    let (mut stage, _) = Stage::of::<5>();
    let (founder, other, everyone) = (0, 1, [0, 1, 2, 3, 4]);
    stage.set_pace(founder, 0, NEVER);
    let sales: Vec<_> = (0..20).map(|_| sell(&mut stage, 2, other)).collect();
    // Or it would found, since it has caught up.
    stage.set_pace(other, 0, NEVER);
    lose(&mut stage, &[2, 3, 4]);
    stage.until_it(founder, "installed a view");
    stage.set_pace(other, 0, 0);
    stage.set_pace(founder, 0, 10 * MS);
    stage.until(|stage| stage.has(founder, sales[5]));
    stage.set_pace(founder, 0, NEVER);
    stage.leave(founder, 0);
    stage.wait(SECOND);
    stage.set_pace(founder, 0, 0);
    stage.until(|stage| stage.app(founder, 0).is_none());
    stage.join(founder, 0);
    stage.until_view_of(&everyone);
    assert!(sales.iter().all(|&sale| stage.has(founder, sale)));
}

#[test]
fn a_survivor_outlasts_the_founder_and_all_who_have_learnt_from_it() {
    for span in (1..12).map(|step| step * 100 * MS) {
        let (mut stage, sale) = with_a_large_state_in::<5>(with_a_disk(5));
        lose(&mut stage, &[2, 3, 4]);
        stage.until(|stage| stage.epochs() == 2);
        stage.pause(1, false);
        stage.until_view_of(&[0, 2, 3, 4]);
        stage.resume(1);
        stage.until_anyone("began to feed a learner");
        stage.wait(span);
        lose(&mut stage, &[0, 2, 3, 4]);
        stage.heal();
        stage.wait(3 * SECOND);
        assert!(stage.has(1, sale), "{KEEPS_ITS_STATE}, after {span} µs");
    }
}

#[test]
fn an_evicted_member_is_not_reset_before_it_has_the_whole_snapshot() {
    let (mut stage, sale) = with_a_large_state_in::<3>(with_a_disk(3));
    stage.pause(2, false);
    stage.until_view_of(&[0, 1]);
    stage.resume(2);
    stage.until_anyone("began to feed a learner");
    stage.wait(300 * MS);
    lose(&mut stage, &[0, 1]);
    stage.wait(SECOND);
    assert!(stage.has(2, sale), "{KEEPS_ITS_STATE}");
}

/// Returns once the third has been reset, and its disk has stopped giving back the snapshot.
fn hang_a_disk_that_holds_a_snapshot() -> (Stage, MessageId) {
    let (mut stage, sale) = with_a_large_state_in::<3>(with_a_disk(3));
    stage.pause(2, false);
    stage.until_view_of(&[0, 1]);
    stage.resume(2);
    stage.until_it(2, "a learner holds a whole snapshot");
    stage.layout().disks_hang.store(true, Ordering::Relaxed);
    stage.until(|stage| !stage.has(2, sale));
    (stage, sale)
}

#[test]
fn an_evicted_member_returns_although_its_disk_hangs_with_the_snapshot_on_it() {
    let (mut stage, sale) = hang_a_disk_that_holds_a_snapshot();
    stage.until_view_of(&[0, 1, 2]);
    assert!(stage.has(2, sale));
}

#[test]
fn the_only_state_is_not_given_up_for_being_on_a_disk_that_hangs() {
    for span in [0, SECOND] {
        let (mut stage, sale) = hang_a_disk_that_holds_a_snapshot();
        stage.wait(span);
        lose(&mut stage, &[0, 1]);
        stage.wait(5 * SECOND);
        stage.layout().disks_hang.store(false, Ordering::Relaxed);
        stage.heal();
        stage.until_view_of(&[0, 1, 2]);
        assert!(stage.has(0, sale), "{KEEPS_ITS_STATE}");
    }
}

/// It is asked to confirm the new epoch or, if it is paused meanwhile, finds that running.
#[test]
fn a_snapshot_is_loaded_to_its_end_although_the_group_recovers_meanwhile() {
    for is_asked in [true, false] {
        let (mut stage, sale) = with_a_large_state_in::<3>(with_a_disk(3));
        stage.pause(2, false);
        stage.until_view_of(&[0, 1]);
        stage.resume(2);
        stage.until_it(2, "a learner holds a whole snapshot");
        stage.set_pace(2, 0, MS);
        stage.until(|stage| !stage.has(2, sale));
        stage.set_pace(2, 0, NEVER);
        if !is_asked {
            stage.pause(2, false);
        }
        lose(&mut stage, &[1]);
        stage.until(|stage| stage.epochs() == 2);
        if !is_asked {
            stage.resume(2);
        }
        stage.wait(SECOND);

        lose(&mut stage, &[0, 1]);
        stage.set_pace(2, 0, 0);
        stage.heal();
        stage.wait(3 * SECOND);
        assert!(stage.has(2, sale), "{KEEPS_ITS_STATE}, asked: {is_asked}");
        stage.until_view_of(&[0, 1, 2]);
        assert!(stage.has(0, sale));
    }
}

#[test]
fn a_learner_that_is_ahead_of_every_surviving_member_is_not_overwritten() {
    let (mut stage, [behind, seller, other, learner]) = Stage::of::<4>();
    stage.pause(learner, false);
    stage.until_view_of(&[behind, seller, other]);
    stage.resume(learner);
    assert_ne!(stage.until_anyone("began to feed a learner"), behind);
    stage.isolate(behind);
    let sale = sell(&mut stage, seller, learner);
    lose(&mut stage, &[seller, other]);
    stage.heal();
    stage.until_view_of(&[0, 1, 2, 3]);
    assert!(
        stage.has(learner, sale),
        "a new epoch starts from the most advanced state that survives"
    );
}

/// Returns as a learner asks for a snapshot, and the first member is cut off.
fn rejoin_beside_a_member_that_is_behind(delivery: Delivery) -> (Stage, [usize; 4]) {
    let (mut stage, all @ [behind, seller, other, learner]) = Stage::with(delivery);
    stage.pause(learner, false);
    stage.until_view_of(&[behind, seller, other]);
    stage.resume(learner);
    stage.until_it(learner, "began to learn");
    stage.isolate(behind);
    (stage, all)
}

#[test]
fn a_sale_that_a_learner_has_only_from_its_snapshot_is_not_overwritten() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, [_, seller, other, learner]) =
            rejoin_beside_a_member_that_is_behind(delivery);
        stage.mute(learner, &[seller, other]);
        let sales = [
            sell(&mut stage, seller, other),
            sell(&mut stage, other, seller),
            sell(&mut stage, seller, other),
        ];
        assert!(
            stage.status(learner, 0).unwrap().phase == Phase::Learning
                && !stage.has(learner, sales[0])
        );
        let feeds = stage.count("began to feed a learner");
        stage.unmute(learner, &[seller, other]);
        stage.until(|stage| stage.has(learner, sales[2]));
        assert_eq!(stage.count("began to feed a learner"), feeds + 1);
        lose(&mut stage, &[seller, other]);
        stage.heal();
        stage.until_view_of(&[0, 1, 2, 3]);
        assert!(sales.iter().all(|&sale| stage.has(learner, sale)), "{KEEPS_ITS_STATE}");
    }
}

/// The member that is behind is evicted, and the learner admitted, somewhere in this span.
#[test]
fn a_learner_that_is_ahead_is_not_overwritten_whenever_the_other_members_crash() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        for span in (0..30).map(|step| step * 25 * MS) {
            let (mut stage, [_, seller, other, learner]) =
                rejoin_beside_a_member_that_is_behind(delivery);
            let sale = sell(&mut stage, seller, learner);
            stage.set_pace(learner, 0, NEVER);
            stage.chatter(&[seller], span);
            lose(&mut stage, &[seller, other]);
            stage.heal();
            stage.wait(2 * SECOND);
            stage.set_pace(learner, 0, 0);
            stage.until_view_of(&[0, 1, 2, 3]);
            assert!(stage.has(learner, sale), "{KEEPS_ITS_STATE}, after {span} µs");
        }
    }
}

#[test]
fn a_learner_lets_go_of_what_has_become_stable() {
    let (mut stage, [a, b, learner]) = Stage::of();
    stage.pause(learner, false);
    stage.until_view_of(&[a, b]);
    stage.resume(learner);
    let donor = stage.until_anyone("began to feed a learner");
    // It is never ready, since one member does not answer it.
    stage.mute(a + b - donor, &[learner]);
    let sales = flood(&mut stage, &[donor], 80 * MS);
    stage.wait(10 * MS);
    let status = stage.status(learner, 0).unwrap();
    assert!(status.phase == Phase::Learning && stage.has(learner, sales[sales.len() - 1]));
    assert!(sales.len() > 60 && status.memory_bytes < 1_500_000, "{}", status.memory_bytes);
}

/// Neither state would do as it is, so an epoch that may have lost data cannot do without replays.
#[test]
fn two_survivors_that_each_have_a_sale_that_the_other_lacks_keep_both() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, _) = Stage::with::<7>(delivery);
        let (everyone, lost) = ([0, 1, 2, 3, 4, 5, 6], [2, 3, 4, 5, 6]);
        stage.isolate(1);
        let first = [(); 3].map(|()| sell(&mut stage, 2, 0));
        stage.isolate(0);
        stage.unmute(3, &[1]);
        let second = [(); 3].map(|()| sell(&mut stage, 3, 1));
        assert!(!stage.has(1, first[0]) && !stage.has(0, second[0]));
        lose(&mut stage, &lost);
        stage.sever(0, 1);
        stage.heal();

        // The oracle sees that replays come in order, and that none was refused.
        stage.until_view_of(&everyone);
        assert_eq!(stage.view().origin, Origin::MayHaveLost);
        for sale in first.into_iter().chain(second) {
            assert!(everyone.iter().all(|&server| stage.has(server, sale)));
        }
    }
}

#[test]
fn a_founder_names_the_survivor_that_it_is_fetching_from() {
    let (mut stage, _) = Stage::of::<5>();
    let (founder, holder) = (0, 1);
    stage.isolate(founder);
    sell(&mut stage, 2, holder);
    stage.until_it(holder, "wedged");
    lose(&mut stage, &[2, 3, 4]);
    stage.sever(founder, holder);
    stage.heal();
    stage.until_it(founder, "fetching chunks from a witness");
    let waits = stage.status(founder, 0).unwrap().waiting_for;
    assert_eq!(stage.named(&waits), [(holder, Why::Donating)]);
}

#[test]
fn a_server_that_is_loading_the_only_state_is_named_and_shown_as_learning() {
    let (mut stage, sale) = feed_the_only_other_survivor(with_a_disk(5));
    stage.until_it(1, "a learner holds a whole snapshot");
    stage.set_pace(1, 0, MS);
    stage.until(|stage| !stage.has(1, sale));
    stage.set_pace(1, 0, NEVER);
    lose(&mut stage, &[0]);
    [2, 3, 4].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    stage.wait(3 * SECOND);
    assert_eq!(stage.obstacle(), (Cause::Absent, vec![(1, Why::NotJoined)]));
    assert_eq!(stage.status(1, 0).unwrap().phase, Phase::Learning);
}

/// Every member crashes. The learner that is first by name has stopped hearing from its donor.
#[test]
fn of_two_learners_that_alone_survive_the_one_that_is_behind_overwrites_nothing() {
    for is_stable in [false, true] {
        let (mut stage, _) = Stage::of::<5>();
        let (behind, ahead, members) = (0, 1, [2, 3, 4]);
        [behind, ahead].into_iter().for_each(|server| stage.pause(server, false));
        stage.until_view_of(&members);
        let old = stage.send_until_stable(2);
        [behind, ahead].into_iter().for_each(|server| stage.resume(server));
        stage.until(|stage| stage.has(behind, old) && stage.has(ahead, old));
        // Neither is admitted while it is not heard.
        [behind, ahead].into_iter().for_each(|server| stage.mute(server, &members));
        stage.isolate(behind);
        let sale = sell(&mut stage, 2, ahead);
        if is_stable {
            // So much that the other learner is told to let go of the sale.
            flood(&mut stage, &[2], 25 * MS);
            stage.wait(20 * MS);
        }
        lose(&mut stage, &members);
        stage.heal();
        stage.wait(2 * SECOND);
        stage.until_view_of(&[0, 1, 2, 3, 4]);
        assert!(stage.has(ahead, sale), "{KEEPS_ITS_STATE}");
    }
}

#[test]
fn a_learner_that_founds_an_epoch_fetches_what_a_member_holds() {
    let (mut stage, _) = Stage::of::<5>();
    let (learner, slow, members) = (0, 1, [1, 2, 3, 4]);
    stage.pause(learner, false);
    stage.until_view_of(&members);
    let old = stage.send_until_stable(2);
    stage.resume(learner);
    let donor = stage.until_anyone("began to feed a learner");
    stage.until(|stage| stage.has(learner, old));
    stage.mute(learner, &members);
    // The learner's application goes on into a view that the member's never takes.
    stage.set_pace(slow, 0, NEVER);
    let (seller, reader, crashed) = if donor == 4 { (4, 2, 3) } else { (2, 3, 4) };
    stage.crash(crashed);
    stage.until_it(learner, "a learner followed its donor into another view");
    stage.wait(20 * MS);
    stage.set_pace(learner, 0, NEVER);
    let unread = sell(&mut stage, seller, reader);
    stage.wait(10 * MS);
    stage.isolate(learner);
    let unfed = sell(&mut stage, seller, reader);
    lose(&mut stage, &[2, 3, 4]);
    stage.sever(learner, slow);
    stage.heal();
    stage.until_it(learner, "installed a view");

    [learner, slow].into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    assert!(stage.has(slow, unread) && stage.has(slow, unfed));
}

#[test]
fn a_learner_that_has_no_room_for_all_that_a_member_holds_still_founds_an_epoch() {
    let mut layout = Layout::plain(5, Delivery::OnReceipt);
    let (learner, slow, members) = (0, 1, [1, 2, 3, 4]);
    layout.servers[learner].group_budget_bytes = 1 << 20;
    let (mut stage, _) = Stage::from::<5>(layout);
    stage.pause(learner, false);
    stage.until_view_of(&members);
    let old = stage.send_until_stable(2);
    stage.resume(learner);
    let donor = stage.until_anyone("began to feed a learner");
    stage.until(|stage| stage.has(learner, old));
    stage.mute(learner, &members);
    stage.set_pace(slow, 0, NEVER);
    let (seller, reader, crashed) = if donor == 4 { (4, 2, 3) } else { (2, 3, 4) };
    stage.crash(crashed);
    stage.until_it(learner, "a learner followed its donor into another view");
    stage.wait(20 * MS);
    stage.isolate(learner);
    let first = sell(&mut stage, seller, reader);
    flood(&mut stage, &[seller], 60 * MS);
    lose(&mut stage, &[2, 3, 4]);
    stage.sever(learner, slow);
    stage.heal();
    stage.until_it(learner, "installed a view");

    stage.set_pace(slow, 0, 0);
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    assert!(stage.has(slow, first));
}

/// The joiner was given the end of its view as it was admitted, and its server has since forgotten that view.
#[test]
fn a_joiner_that_founds_an_epoch_two_views_later_is_not_replayed_a_sale_twice() {
    let (mut stage, _) = Stage::of::<7>();
    let (joiner, slow, others) = (0, 1, [2, 3, 4, 5, 6]);
    stage.pause(joiner, false);
    stage.until_view_of(&[1, 2, 3, 4, 5, 6]);
    let old = stage.send_until_stable(2);
    stage.resume(joiner);
    stage.until(|stage| stage.has(joiner, old));
    // The joiner's application goes on into a view that the slow member's never takes.
    stage.set_pace(slow, 0, NEVER);
    stage.crash(6);
    stage.until_it(joiner, "a learner followed its donor into another view");
    stage.until_it(joiner, "a learner is ready to be admitted");
    let coordinator = stage.until_anyone("wedged");
    let sale = stage.send(if coordinator == 2 { 3 } else { 2 });
    stage.set_pace(joiner, 0, NEVER);
    stage.until_it(slow, "accepted a proposal");
    stage.isolate(slow);
    stage.until_it(joiner, "installed a view");
    stage.until_it(joiner, "installed a view");
    assert!(!stage.has(joiner, sale));
    lose(&mut stage, &others);
    stage.sever(joiner, slow);
    stage.heal();
    stage.until_it(joiner, "installed a view");

    // The oracle sees that each replay is its sender's next.
    [joiner, slow].into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.until_view_of(&[0, 1, 2, 3, 4, 5, 6]);
    assert!(stage.has(slow, sale));
}

/// The joiner's server has gone two views further, while its application is still being given the cut.
#[test]
fn a_sale_that_a_joiner_was_given_as_it_was_admitted_is_not_overwritten() {
    let (mut stage, _) = Stage::of::<7>();
    let (behind, joiner, everyone) = (0, 1, [0, 1, 2, 3, 4, 5, 6]);
    stage.crash(joiner);
    stage.until_view_of(&[0, 2, 3, 4, 5, 6]);
    stage.start(joiner, Disk::Kept);
    stage.until_it(joiner, "began to learn");
    while donor_of(&mut stage, joiner) == behind {
        stage.restart(joiner, Disk::Kept);
        stage.until_it(joiner, "began to learn");
    }
    stage.until_it(joiner, "a learner is ready to be admitted");
    let coordinator = stage.until_anyone("wedged");
    stage.isolate(behind);
    let sales: Vec<_> = (2..7).filter(|&it| it != coordinator).map(|it| stage.send(it)).collect();
    stage.set_pace(joiner, 0, NEVER);
    stage.until_it(joiner, "installed a view");
    stage.crash(6);
    stage.until_it(joiner, "installed a view");
    stage.set_pace(joiner, 0, MS);
    stage.until(|stage| sales.iter().all(|&sale| stage.has(joiner, sale)));
    stage.set_pace(joiner, 0, NEVER);
    lose(&mut stage, &[2, 3, 4, 5, 6]);
    everyone.into_iter().for_each(|server| stage.sever(behind, server));
    stage.heal();
    stage.until_anyone("installed a view");

    stage.set_pace(joiner, 0, 0);
    stage.until_view_of(&everyone);
    assert!(sales.iter().all(|&sale| stage.has(behind, sale)), "{KEEPS_ITS_STATE}");
}

/// The holder has let go of that view's chunks, so only it can found the epoch without a loss.
#[test]
fn a_survivor_that_was_queued_a_whole_view_founds_although_it_has_begun_to_learn() {
    let (mut stage, _) = Stage::of::<5>();
    let (behind, holder, everyone) = (0, 1, [0, 1, 2, 3, 4]);
    stage.isolate(behind);
    let sale = sell(&mut stage, 2, holder);
    stage.set_pace(holder, 0, NEVER);
    stage.until_it(holder, "installed a view");
    stage.chatter(&[2], 100 * MS);
    stage.until_it(holder, "a learner holds a whole snapshot");
    stage.crash(4);
    stage.until_it(holder, "a learner followed its donor into another view");
    lose(&mut stage, &[2, 3, 4]);
    everyone.into_iter().for_each(|server| stage.sever(behind, server));
    stage.heal();
    stage.until_anyone("installed a view");

    stage.set_pace(holder, 0, 0);
    stage.until_view_of(&everyone);
    assert!(stage.has(behind, sale), "{KEEPS_ITS_STATE}");
}

/// In the members' window it would be further ahead than its own budget lets it keep.
#[test]
fn a_learner_with_a_small_budget_keeps_all_that_it_is_ahead_by() {
    let (members, learner) = ([0, 1, 2], 3);
    let mut layout = Layout::plain(4, Delivery::OnReceipt);
    layout.servers[learner].group_budget_bytes = 2 << 20;
    let (mut stage, _) = Stage::from::<4>(layout);
    stage.pause(learner, false);
    stage.until_view_of(&members);
    stage.resume(learner);
    let seller = stage.until_anyone("began to feed a learner");
    let (behind, other) = ((seller + 1) % 3, (seller + 2) % 3);
    stage.isolate(behind);
    let sale = sell(&mut stage, seller, learner);
    flood(&mut stage, &[seller], 30 * MS);
    stage.wait(10 * MS);
    lose(&mut stage, &[seller, other]);
    stage.heal();
    let broken = stage.wait_despite_the_operator(3 * SECOND);
    assert!(stage.has(learner, sale) && broken.is_empty(), "{KEEPS_ITS_STATE}");
}

/// It still holds one of the largest messages from each member of its old view.
#[test]
fn a_learner_with_a_tiny_budget_keeps_two_views_of_the_largest_messages() {
    let (mut stage, [behind, a, b, c, learner]) = Stage::with_budget(1 << 20);
    let sell_large = |stage: &mut Stage, seller| stage.send_bytes(seller, 250_000, false).unwrap();
    stage.set_pace(learner, 0, NEVER);
    [behind, a, b, c].into_iter().for_each(|seller| _ = sell_large(&mut stage, seller));
    stage.until_it(learner, "began to learn");
    stage.mute(learner, &[a, b, c]);
    stage.until_view_of(&[behind, a, b, c]);
    stage.wait(15 * MS);
    stage.isolate(behind);
    let sales = [a, b, c].map(|seller| sell_large(&mut stage, seller));
    stage.until(|stage| sales.iter().all(|&sale| [a, b, c].iter().all(|&it| stage.has(it, sale))));
    stage.unmute(learner, &[a, b, c]);
    stage.until_it(learner, "a learner holds a whole snapshot");
    stage.set_pace(learner, 0, 0);
    stage.until(|stage| sales.iter().all(|&sale| stage.has(learner, sale)));
    lose(&mut stage, &[a, b, c]);
    stage.sever(behind, learner);
    stage.heal();
    stage.wait_despite_the_operator(3 * SECOND);
    assert_eq!(stage.epochs(), 2);
    assert!(sales.iter().all(|&sale| stage.has(learner, sale)), "{KEEPS_ITS_STATE}");
}

/// The newcomer's state is from a view that the survivor's application never takes, so it founds the
/// epoch. The other files have been changed back by then.
#[test]
fn a_founder_fetches_from_a_survivor_whose_rosters_do_not_name_it() {
    let (mut stage, old @ [slow, seller, crashed], [newcomer]) = Stage::with_spares();
    stage.set_pace(slow, 0, NEVER);
    stage.crash(crashed);
    stage.until_it(slow, "installed a view");
    stage.edit(&[slow, seller, crashed, newcomer]);
    stage.until_it(newcomer, "a learner is ready to be admitted");
    stage.isolate(newcomer);
    let sale = sell(&mut stage, seller, seller);
    old.into_iter().for_each(|server| stage.set_roster(server, 0, &old));
    lose(&mut stage, &[seller]);
    stage.start(crashed, Disk::Kept);
    stage.sever(newcomer, slow);
    stage.heal();
    stage.wait(SECOND);
    // It cannot tell the newcomer from an outsider until some file on its roster vouches for that.
    let survey = stage.survey(0);
    let strangers = Answers::gather(&survey).strangers_to(&stage.names(&[newcomer])[0]);
    assert_eq!(strangers, [&stage.names(&[slow])[0]]);
    stage.set_roster(crashed, 0, &[slow, seller, crashed, newcomer]);
    stage.wait(SECOND);
    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.has(newcomer, sale));
}

/// The survivor's application has never taken a view, so it votes for a founder that it does not name.
#[test]
fn a_founder_fetches_from_a_survivor_with_no_state_whose_rosters_do_not_name_it() {
    let (old @ [seller, slow, crashed], newcomer) = ([0, 1, 2], 3);
    let mut layout = Layout::plain(4, Delivery::OnReceipt);
    (layout.groups[0].0, layout.starts_by_itself) = (old.into(), false);
    let mut stage = Stage::boot(layout);
    stage.set_pace(slow, 0, NEVER);
    assert!(stage.init(0, &[]));
    stage.until(|stage| stage.number_at(seller).is_some());
    stage.crash(crashed);
    stage.until_it(slow, "installed a view");
    stage.edit(&[slow, seller, crashed, newcomer]);
    stage.until_it(newcomer, "a learner is ready to be admitted");
    stage.isolate(newcomer);
    let sale = sell(&mut stage, seller, seller);
    old.into_iter().for_each(|server| stage.set_roster(server, 0, &old));
    lose(&mut stage, &[seller]);
    stage.start(crashed, Disk::Kept);
    stage.sever(newcomer, slow);
    stage.heal();
    stage.wait(SECOND);
    assert_eq!(stage.status(slow, 0).unwrap().state_as_of, None);
    assert!(stage.force(0, &[]));
    stage.until(|stage| stage.has(newcomer, sale));
}

/// Here it is the founder that must take chunks from the newcomer.
#[test]
fn a_founder_fetches_from_a_learner_that_its_rosters_do_not_name() {
    let (mut stage, old, [newcomer]) = Stage::with_spares::<3, 1>();
    stage.edit(&[0, 1, 2, newcomer]);
    let seller = stage.until_anyone("began to feed a learner");
    let (behind, other) = ((seller + 1) % 3, (seller + 2) % 3);
    stage.isolate(behind);
    let sale = sell(&mut stage, seller, newcomer);
    old.into_iter().for_each(|server| stage.set_roster(server, 0, &old));
    lose(&mut stage, &[seller, other]);
    stage.heal();
    stage.until(|stage| stage.epochs() == 2 && stage.has(behind, sale));
}

fn donor_of(stage: &mut Stage, learner: usize) -> usize {
    let waits = stage.status(learner, 0).unwrap().waiting_for;
    stage.named(&waits)[0].0
}

/// Every member crashes. The learner that was fed the most chunks lacks some that the other has let go of.
#[test]
fn the_learner_that_was_fed_the_most_may_lack_a_sale_that_another_has() {
    let (mut stage, _) = Stage::with_budget::<5>(4 << 20);
    let (holder, other, members) = (0, 1, [2, 3, 4]);
    [holder, other].into_iter().for_each(|server| stage.crash(server));
    stage.until_view_of(&members);
    let old = stage.send_until_stable(2);
    stage.start(holder, Disk::Kept);
    stage.until_it(holder, "began to learn");
    stage.start(other, Disk::Kept);
    stage.until_it(other, "began to learn");
    while donor_of(&mut stage, other) == donor_of(&mut stage, holder) {
        stage.restart(other, Disk::Kept);
        stage.until_it(other, "began to learn");
    }
    let (seller, donor) = (donor_of(&mut stage, holder), donor_of(&mut stage, other));
    let third = members.into_iter().find(|it| ![seller, donor].contains(it)).unwrap();
    stage.until(|stage| stage.has(holder, old) && stage.has(other, old));

    // The two donors deliver two senders' messages in opposite orders.
    stage.mute(seller, &[donor]);
    let sale = stage.send_bytes(seller, 100_000, false).unwrap();
    stage.wait(3 * MS);
    [third, donor].into_iter().for_each(|server| stage.mute(server, &[seller]));
    stage.chatter(&[third], 9 * MS);
    // This is a chunk of its own, so the other learner has been fed more.
    let last = stage.send_bytes(third, 70_000, false).unwrap();
    stage.until(|stage| stage.has(other, last));
    stage.isolate(other);
    stage.set_paths(&[seller], &[donor], Path::Open);
    stage.until(|stage| stage.is_stable(sale));
    // With this, the holder is told to let go of the sale.
    sell(&mut stage, seller, holder);
    assert!(stage.has(holder, sale) && !stage.has(other, sale));
    lose(&mut stage, &members);
    stage.heal();
    stage.wait(2 * SECOND);
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    assert!(stage.has(holder, sale), "{KEEPS_ITS_STATE}");
}

/// Half of the last view survives, but its application is still in the view before.
#[test]
fn a_founder_that_is_a_view_behind_has_what_a_learner_out_of_reach_has_applied() {
    let (mut stage, everyone @ [slow, seller, learner]) = Stage::of();
    stage.set_pace(slow, 0, NEVER);
    sell(&mut stage, seller, seller);
    stage.restart(learner, Disk::Kept);
    stage.until(|stage| stage.number_at(seller) == Some(2));
    stage.until_it(learner, "a learner is ready to be admitted");
    let sale = sell(&mut stage, seller, learner);
    stage.isolate(learner);
    lose(&mut stage, &[seller]);
    stage.wait(2 * SECOND);

    stage.set_pace(slow, 0, 0);
    stage.wait(SECOND);
    stage.heal();
    stage.until_view_of(&everyone);
    assert!(stage.has(learner, sale), "{KEEPS_ITS_STATE}");
}

/// The old view's members could overshoot the budget by more than a view of one may.
#[test]
fn a_founder_is_replayed_one_of_the_largest_messages_from_each_member() {
    for budget in [1 << 20, 4 << 20] {
        let (mut stage, everyone @ [slow, others @ ..]) = Stage::with_budget::<20>(budget);
        stage.set_pace(slow, 0, NEVER);
        let sales = others.map(|it| stage.send_bytes(it, MAX_MESSAGE_BYTES, false).unwrap());
        stage.until(|stage| sales.iter().all(|&sale| stage.is_committed(0, sale)));
        stage.wait(50 * MS);
        lose(&mut stage, &others);
        stage.until_it(slow, "installed a view");

        stage.set_pace(slow, 0, 0);
        stage.until_view_of(&everyone);
        assert!(sales.iter().all(|&sale| stage.has(slow, sale)), "{KEEPS_ITS_STATE}");
    }
}

/// Restarts the first two of five servers, and returns their donors, which are different.
fn start_two_learners(stage: &mut Stage) -> [usize; 2] {
    [0, 1].into_iter().for_each(|server| stage.crash(server));
    stage.until_view_of(&[2, 3, 4]);
    stage.start(0, Disk::Kept);
    stage.until_it(0, "began to learn");
    loop {
        stage.restart(1, Disk::Kept);
        stage.until_it(1, "began to learn");
        let donors = [0, 1].map(|learner| donor_of(stage, learner));
        if donors[0] != donors[1] {
            return donors;
        }
    }
}

/// Each has been fed the last sale of its own donor, and every member crashes as they are admitted.
#[test]
fn a_joiner_that_founds_an_epoch_before_it_has_its_cut_fetches_what_another_holds() {
    let (mut stage, _) = Stage::of::<5>();
    let donors = start_two_learners(&mut stage);
    // So that each has wedged before the other's sale arrives.
    stage.set_paths(&donors[..1], &donors[1..], Path::Slow(MS / 2));
    stage.until_anyone("wedged");
    let sales = donors.map(|donor| stage.send(donor));
    let joiner = stage.until_anyone("a learner was admitted");
    lose(&mut stage, &[2, 3, 4]);
    assert!(stage.has(0, sales[0]) && stage.has(1, sales[1]));
    assert!(!stage.has(joiner, sales[1 - joiner]));
    stage.wait(2 * SECOND);
    stage.until_view_of(&[0, 1, 2, 3, 4]);
    assert!(sales.iter().all(|&sale| stage.has(joiner, sale)), "{KEEPS_ITS_STATE}");
}

/// Returns the donor, which has yet to hear the request.
fn hold_up_a_request_to_learn(stage: &mut Stage, learner: usize, members: &[usize]) -> usize {
    stage.crash(learner);
    stage.unmute(learner, members);
    stage.start(learner, Disk::Kept);
    stage.until_it(learner, "began to learn");
    stage.mute(learner, members);
    donor_of(stage, learner)
}

/// Each snapshot has sales that the other lacks. They become stable before they can be fed as chunks, and
/// every member crashes while each learner still has the other's in its backlog.
#[test]
fn two_learners_that_have_only_their_snapshots_keep_each_others_sales() {
    let (mut stage, _) = Stage::with_budget::<5>(4 << 20);
    let (learners, members) = ([0, 1], [2, 3, 4]);
    learners.into_iter().for_each(|server| stage.crash(server));
    stage.until_view_of(&members);
    let one = hold_up_a_request_to_learn(&mut stage, 0, &members);
    let mut other = one;
    while other == one {
        other = hold_up_a_request_to_learn(&mut stage, 1, &members);
    }
    [one, other].into_iter().for_each(|donor| stage.mute(donor, &members));
    let third = members.into_iter().find(|it| ![one, other].contains(it)).unwrap();
    // Each feed begins with this, and then waits for its learner.
    stage.send_bytes(third, 140_000, false).unwrap();
    let sales = [one, other].map(|seller| stage.send_bytes(seller, 100_000, false).unwrap());
    stage.wait(15 * MS);
    learners.into_iter().for_each(|learner| stage.set_pace(learner, 0, 10 * MS));
    learners.into_iter().for_each(|learner| stage.unmute(learner, &members));
    (0..2).for_each(|_| _ = stage.until_anyone("began to feed a learner"));
    stage.set_paths(&learners, &members, Path::Cut);
    // This is all that a learner will queue for its application, beyond the snapshot.
    stage.send_bytes(third, 100_000, false).unwrap();
    stage.wait(15 * MS);
    stage.set_paths(&members, &members, Path::Open);
    stage.until(|stage| sales.iter().all(|&sale| stage.is_stable(sale)));
    // Long enough for each donor to look at what it keeps.
    stage.wait(110 * MS);
    stage.heal();
    stage.until(|stage| stage.has(0, sales[0]) && stage.has(1, sales[1]));
    learners.into_iter().for_each(|learner| stage.set_pace(learner, 0, NEVER));
    lose(&mut stage, &members);
    stage.wait(SECOND);
    learners.into_iter().for_each(|learner| stage.set_pace(learner, 0, 0));
    stage.wait_despite_the_operator(3 * SECOND);
    assert_eq!(stage.epochs(), 2);
    assert!(sales.iter().all(|&sale| stage.has(0, sale)), "{KEEPS_ITS_STATE}");
}

/// The learner asks in one epoch and is fed in the next, of which it has seen no primary.
#[test]
fn a_request_to_learn_that_outlasts_its_epoch_does_not_make_two_histories() {
    let (mut stage, _) = Stage::of::<5>();
    let (learner, everyone) = (0, [0, 1, 2, 3, 4]);
    stage.crash(learner);
    stage.until_view_of(&everyone[1..]);
    let sale = stage.send_until_stable(1);
    stage.start(learner, Disk::Kept);
    stage.until_it(learner, "began to learn");
    // The donor is drawn at random, and of two equal survivors the founder is the first by name.
    while donor_of(&mut stage, learner) == 4 {
        stage.restart(learner, Disk::Kept);
        stage.until_it(learner, "began to learn");
    }
    let donor = donor_of(&mut stage, learner);
    let others: Vec<_> = (1..5).rev().filter(|&it| it != donor).collect();
    let (survivor, lost) = (others[0], &others[1..]);
    stage.isolate(learner);
    lose(&mut stage, lost);
    assert_eq!(stage.until_anyone("installed a view"), donor);
    // The survivor keeps its state of the first epoch, and only the learner is fed from the second.
    others.iter().for_each(|&server| stage.isolate(server));
    stage.set_paths(&[learner], &[donor], Path::Open);
    stage.until_it(donor, "began to feed a learner");
    stage.wait(20 * MS);
    assert!(stage.has(survivor, sale));
    lose(&mut stage, &[donor]);
    stage.heal();
    stage.until_view_of(&everyone);
    assert!(stage.has(learner, sale));
}

/// Its state is still marked as of the first view, and the learner's as of the second.
#[test]
fn a_founder_that_hangs_in_the_replay_of_a_second_view_keeps_what_it_has_applied() {
    for hangs_after in 0..4 {
        let (mut stage, everyone @ [slow, seller, learner]) = Stage::of();
        stage.set_pace(slow, 0, NEVER);
        let first = sell(&mut stage, seller, seller);
        stage.restart(learner, Disk::Kept);
        stage.until(|stage| stage.number_at(seller) == Some(2));
        stage.until_it(learner, "a learner is ready to be admitted");
        let learnt = sell(&mut stage, seller, learner);
        stage.isolate(learner);
        let sales = [first, learnt, sell(&mut stage, seller, seller)];
        lose(&mut stage, &[seller]);
        stage.until_it(slow, "installed a view");

        stage.set_pace(slow, 0, 10 * MS);
        stage.until(|stage| sales[..hangs_after].iter().all(|&sale| stage.has(slow, sale)));
        stage.set_pace(slow, 0, NEVER);
        stage.heal();
        stage.wait(20 * SECOND);
        stage.set_pace(slow, 0, 0);
        stage.until_view_of(&everyone);
        assert!(sales.iter().all(|&sale| stage.has(slow, sale)), "{KEEPS_ITS_STATE}");
    }
}

#[test]
fn a_survivor_whose_application_is_views_behind_either_keeps_their_sales_or_admits_a_loss() {
    let (mut stage, everyone @ [a, b, c, survivor]) = Stage::of::<4>();
    stage.set_pace(survivor, 0, NEVER);
    let mut sales = vec![sell(&mut stage, a, a)];
    for server in [b, c] {
        stage.crash(server);
        stage.until_it(survivor, "installed a view");
        stage.wait(10 * MS);
        sales.push(sell(&mut stage, a, a));
    }
    lose(&mut stage, &[a]);
    stage.start_all(&[b, c]);
    stage.until_it(survivor, "installed a view");

    stage.set_pace(survivor, 0, 0);
    stage.until_view_of(&everyone);
    let has_all = sales.iter().all(|&sale| stage.has(a, sale));
    assert!(has_all || stage.view().origin == Origin::MayHaveLost);
}

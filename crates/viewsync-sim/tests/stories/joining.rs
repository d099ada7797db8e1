//! Coming into a group, or back into it.

use viewsync_proto::{Configuration, Delivery, MAX_MESSAGE_BYTES};
use viewsync_sim::{Disk, Layout, MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

#[test]
fn a_restarted_server_comes_back_as_a_new_member_with_all_that_it_missed() {
    let (mut stage, [a, b, c]) = Stage::of();
    let old_self = stage.view().members[2].clone();
    stage.crash(c);
    let missed = stage.send_until_stable(a);

    stage.start(c, Disk::Kept);
    stage.until_view_of(&[a, b, c]);
    assert!(stage.has(c, missed));
    assert_eq!(stage.view().rank_of(&old_self), None);
}

#[test]
fn a_learner_gives_up_a_message_that_died_with_its_donor() {
    let (mut stage, [a, b, c, d, joiner]) = Stage::of();
    stage.restart(joiner, Disk::Empty);
    let donor = stage.until_anyone("began to feed a learner");
    let mut survivors: Vec<_> =
        [a, b, c, d].into_iter().filter(|server| *server != donor).collect();
    stage.until_it(joiner, "a learner is ready to be admitted");

    stage.mute(donor, &survivors);
    let message = stage.send(donor);
    stage.until(|stage| stage.has(joiner, message));
    stage.vanish(donor);

    survivors.push(joiner);
    stage.until_view_of(&survivors);
    assert!(!stage.has(joiner, message));
}

#[test]
fn a_learner_admitted_as_its_donor_leaves_has_nothing_outside_the_cut() {
    let (mut stage, [a, b, c, d, e, joiner]) = Stage::of();
    stage.restart(joiner, Disk::Empty);
    let donor = stage.until_anyone("began to feed a learner");
    let mut survivors: Vec<_> = [a, b, c, d, e].into_iter().filter(|s| *s != donor).collect();
    let sender = survivors.pop().unwrap();
    stage.until_it(joiner, "a learner is ready to be admitted");
    stage.wait(150 * MS);

    // Only the donor gets the message, and so the joiner. Neither the donor nor the sender is kept.
    stage.mute(sender, &survivors);
    let message = stage.send(sender);
    stage.until(|stage| stage.has(joiner, message));
    stage.isolate(sender);
    stage.leave(donor, 0);

    let before = stage.view().id.number;
    survivors.push(joiner);
    stage.until_view_of(&survivors);
    assert_eq!(stage.view().id.number, before + 1);
    assert!(survivors.iter().all(|server| stage.has(*server, message)));
}

#[test]
fn a_joiner_on_a_long_path_fetches_a_large_cut_before_it_is_taken_for_silent() {
    let (mut stage, ranks) = Stage::of::<20>();
    let (joiner, rest) = ranks.split_last().unwrap();
    stage.set_paths(&ranks, &ranks, Path::Slow(20 * MS));
    stage.restart(*joiner, Disk::Empty);
    for _ in 0..400 {
        for &sender in rest {
            let _ = stage.send_bytes(sender, 12_000, false);
        }
        stage.wait(10 * MS);
    }
    let sizes: Vec<_> = stage.views().iter().map(Vec::len).collect();
    assert_eq!(sizes, [20, 19, 20]);
}

const SLOWED_DOWN: &str = "slowed down for a learner";

/// Twenty members send 23 MB a second, where a connection carries 256 KiB in the time of its path.
fn outrun_a_learner(joiners_path: Micros, steps: usize) -> (Stage, [usize; 20]) {
    let (mut stage, ranks) = Stage::of::<20>();
    let (joiner, rest) = ranks.split_last().unwrap();
    stage.set_paths(rest, &[*joiner], Path::Slow(joiners_path));
    stage.restart(*joiner, Disk::Empty);
    for _ in 0..steps {
        rest.iter().for_each(|&sender| _ = stage.send_bytes(sender, 12_000, false));
        stage.wait(10 * MS);
        if stage.count(SLOWED_DOWN) > 0 {
            break;
        }
    }
    (stage, ranks)
}

#[test]
#[should_panic(expected = "the learner's path sets the pace")]
// known issue: A joiner on a thin link slows the group
fn known_issue_a_donor_does_not_slow_down_for_a_learner_that_carries_little_of_the_traffic() {
    let (stage, _) = outrun_a_learner(60 * MS, 300);
    assert_eq!(stage.count(SLOWED_DOWN), 0, "the learner's path sets the pace");
    assert!(stage.count("gave up on a learner") > 0);
}

#[test]
fn a_learner_that_sets_the_pace_and_then_pauses_holds_up_stability_no_longer_than_a_member() {
    let (mut stage, [senders @ .., joiner]) = outrun_a_learner(20 * MS, 300);
    assert_eq!(stage.count(SLOWED_DOWN), 1);
    stage.pause(joiner, false);
    senders.iter().for_each(|&sender| _ = stage.send_bytes(sender, 100_000, false));
    stage.wait(50 * MS);
    let took = stage.time_to_stable(senders[0]);
    assert!((100 * MS..300 * MS).contains(&took), "{took} µs");
}

#[test]
fn a_ready_learner_whose_view_has_no_member_left_hears_of_its_end_from_their_successors() {
    let (mut stage, [a, b, c, d, e]) = Stage::of();
    for (leaver, rest) in [(e, &[a, b, c, d][..]), (d, &[a, b, c]), (c, &[a, b])] {
        stage.leave(leaver, 0);
        stage.until_view_of(rest);
    }
    stage.wait(1000 * MS);
    stage.join(c, 0);
    stage.until_it(c, "a learner is ready to be admitted");
    stage.isolate(c);
    stage.reset(c, a);
    stage.reset(c, b);

    stage.join(d, 0);
    stage.join(e, 0);
    stage.until_view_of(&[a, b, d, e]);
    for (leaver, rest) in [(a, &[b, d, e][..]), (b, &[d, e])] {
        stage.leave(leaver, 0);
        stage.until_view_of(rest);
        stage.crash(leaver);
    }
    stage.heal();
    stage.until_view_of(&[c, d, e]);
}

#[test]
fn a_joiner_whose_donor_fails_it_tries_another() {
    // It prefers the younger member, which gives up every snapshot that it is asked for.
    let (mut stage, everyone @ [_, b, c]) = Stage::of();
    stage.crash(c);
    stage.until(|stage| stage.view().members.len() == 2);
    stage.start(c, Disk::Kept);
    let deadline = stage.now() + 2 * SECOND;
    while stage.view().members.len() < everyone.len() {
        assert!(stage.now() < deadline, "it never got a snapshot");
        stage.abort_snapshots(b, 0);
        stage.set_pace(b, 0, MS);
        stage.wait(MS / 2);
    }
}

#[test]
fn the_cut_covers_what_a_leaving_donor_has_fed_to_a_learner_that_it_had_already_sponsored() {
    let (mut stage, [a, b, c, d, e, joiner]) = Stage::of();
    stage.leave(joiner, 0);
    stage.until_view_of(&[a, b, c, d, e]);
    stage.wait(SECOND);
    stage.join(joiner, 0);
    let donor = stage.until_anyone("began to feed a learner");
    let mut survivors: Vec<_> = [a, b, c, d, e].into_iter().filter(|s| *s != donor).collect();
    let sender = survivors.pop().unwrap();

    // The join is held up, since the coordinator cannot hear the sender. Then only the donor can.
    stage.until_it(joiner, "a learner is ready to be admitted");
    stage.wait(70 * MS);
    stage.mute(sender, &[a, b, c, d, e, joiner]);
    stage.wait(160 * MS);
    stage.unmute(sender, &[donor]);
    let message = stage.send(sender);
    stage.until(|stage| stage.has(joiner, message));

    // The donor never hears that the joiner has the message, and neither it nor the sender is kept.
    stage.mute(joiner, &[donor]);
    stage.leave(donor, 0);
    stage.lose_last_words(sender);
    stage.crash(sender);
    stage.unmute(sender, &survivors);

    let before = stage.view().id.number;
    survivors.push(joiner);
    stage.until_view_of(&survivors);
    assert_eq!(stage.view().id.number, before + 1);
    assert!(survivors.iter().all(|server| stage.has(*server, message)));
}

#[test]
fn a_joiner_with_a_far_smaller_budget_is_never_given_a_cut_that_it_cannot_hold() {
    let mut layout = Layout::plain(2, Delivery::OnReceipt);
    let (large, small) = (0, 1);
    layout.servers[large].group_budget_bytes = 256 << 20;
    layout.servers[small].group_budget_bytes = 4 << 20;
    let (mut stage, _) = Stage::from::<2>(layout);
    stage.leave(small, 0);
    stage.wait(SECOND);
    stage.restart(small, Disk::LostSave);
    stage.until_it(small, "a learner is ready to be admitted");

    // The donor hears that the learner is ready, while a burst is on its way.
    stage.set_path(large, small, Path::Slow(80 * MS));
    for _ in 0..14 {
        stage.send_bytes(large, MAX_MESSAGE_BYTES, false).unwrap();
        stage.wait(MS / 10);
    }
    stage.wait(SECOND);
    stage.heal();
    stage.until_view_of(&[large, small]);
    stage.send_until_stable(small);
}

#[test]
fn failures_under_a_long_timeout_keep_a_server_out_no_longer_once_it_is_lowered() {
    let layout = Layout { timeouts: vec![5 * SECOND], ..Layout::plain(4, Delivery::OnReceipt) };
    let (mut stage, everyone @ [.., last]) = Stage::from::<4>(layout);
    let rejoins_within = |stage: &mut Stage, seconds| {
        stage.restart(last, Disk::Kept);
        (0..seconds).any(|_| {
            stage.wait(SECOND);
            stage.number_at(last).is_some()
        })
    };
    (0..4).for_each(|_| assert!(rejoins_within(&mut stage, 30)));

    let evict_after = Configuration::EVICT_AFTER;
    let file = Configuration { evict_after, ..Configuration::clone(&stage.view().configuration) };
    everyone.into_iter().for_each(|server| stage.set_file(server, 0, Some(file.clone())));
    stage.until(|stage| stage.view().configuration.evict_after == evict_after);
    stage.leave(last, 0);
    stage.wait(SECOND);
    assert!(rejoins_within(&mut stage, 14), "the longest probation is 12.8 s");
}

/// Restarts a server under a load that lasts until it is back.
fn rejoins_under(stage: &mut Stage, server: usize, mut load: impl FnMut(&mut Stage)) {
    stage.restart(server, Disk::Kept);
    let (deadline, views) = (stage.now() + 5 * SECOND, stage.views().len());
    while stage.number_at(server).is_none() {
        assert!(stage.now() < deadline, "it is kept out for as long as the load lasts");
        load(stage);
    }
    assert!(stage.views().len() <= views + 4, "a storm of views: {:?}", stage.views());
}

#[test]
fn bursts_that_a_learner_soon_works_off_do_not_keep_it_out() {
    let (mut stage, [a, _, c]) = Stage::with_budget(1 << 20);
    rejoins_under(&mut stage, c, |stage| {
        stage.servers().for_each(|server| stage.set_pace(server, 0, MS / 10));
        (0..40).for_each(|_| {
            while stage.send_bytes(a, 1_000, false).is_err() {
                stage.wait(MS / 10);
            }
        });
        stage.wait(30 * MS);
    });
}

#[test]
fn a_learner_is_admitted_although_more_is_always_on_its_way_than_the_members_keep() {
    let (mut stage, everyone @ [a, b, c]) = Stage::with_budget(8 << 20);
    stage.set_paths(&everyone, &[c], Path::Slow(10 * MS));
    rejoins_under(&mut stage, c, |stage| {
        [a, b].into_iter().for_each(|sender| _ = stage.send_bytes(sender, 5_000, false));
        stage.wait(MS);
    });
}

/// Each message is larger than a sixteenth of the window, so the feed says what is stable after every one.
#[test]
fn a_member_with_a_small_budget_returns_through_its_disk_under_a_flood() {
    for (snapshot_ballast, pace) in [(0, 0), (1 << 20, 0), (0, 10 * MS), (1 << 20, 10 * MS)] {
        let mut layout = Layout::plain(7, Delivery::OnReceipt);
        layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 1 << 20);
        // As much as a real server reads ahead.
        (layout.spill_records, layout.read_ahead_bytes) = (Some(10_000), (1 << 20) / 16);
        let (mut stage, _) = Stage::from::<7>(Layout { snapshot_ballast, ..layout });
        stage.pause(0, false);
        stage.until_view_of(&[1, 2, 3, 4, 5, 6]);
        stage.resume(0);
        stage.set_pace(0, 0, pace);
        let (deadline, mut sellers) = (stage.now() + 5 * SECOND, (1..5).cycle());
        while stage.view().members.len() < 7 {
            if stage.count("a learner's backlog spilled out of memory") > 0 {
                stage.set_pace(0, 0, 0);
            }
            assert!(stage.now() < deadline, "a server rejoins");
            _ = stage.send_bytes(sellers.next().unwrap(), 40_000, false);
            stage.wait(MS);
        }
        // A learner that keeps up from the start, with no snapshot to wait for, has no backlog to spill.
        let may_keep_up = (snapshot_ballast, pace) == (0, 0);
        assert!(may_keep_up || stage.count("a learner's backlog spilled out of memory") > 0);
    }
}

/// The last server is restarted behind a path of this delay, while two others each send so much so often.
fn rejoins_from_afar(budgets_mib: [usize; 3], delay: Micros, bytes: usize, every: Micros) {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    for (server, mib) in layout.servers.iter_mut().zip(budgets_mib) {
        server.group_budget_bytes = mib << 20;
    }
    let (mut stage, everyone) = Stage::from::<3>(layout);
    stage.set_paths(&everyone, &[2], Path::Slow(delay));
    rejoins_under(&mut stage, 2, |stage| {
        [0, 1].into_iter().for_each(|sender| _ = stage.send_bytes(sender, bytes, false));
        stage.wait(every);
    });
}

#[test]
fn a_donor_slows_down_far_enough_for_a_learner_with_a_smaller_budget() {
    rejoins_from_afar([64, 64, 4], 5 * MS, 5_000, MS);
}

/// Two members each send so much every millisecond, beside a distant learner whose application has this pace.
fn senders_keep_their_rate_beside_a_learner(bytes: usize, pace: Micros) {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 4 << 20);
    let (mut stage, everyone) = Stage::from::<3>(Layout { spill_records: Some(100_000), ..layout });
    stage.set_paths(&everyone, &[2], Path::Slow(40 * MS));
    stage.restart(2, Disk::Kept);
    stage.set_pace(2, 0, pace);
    let mut accepted = [0; 8];
    for millisecond in 0..8_000 {
        let sends = [0, 1].map(|sender| stage.send_bytes(sender, bytes, false));
        accepted[millisecond / 1_000] += sends.iter().flatten().count();
        stage.wait(MS);
    }
    assert!(accepted[7] >= 1_900, "the senders are slowed to {accepted:?} at {pace} µs");
}

#[test]
fn a_learner_whose_application_is_stuck_does_not_slow_the_senders() {
    senders_keep_their_rate_beside_a_learner(2_000, NEVER);
}

#[test]
fn a_stuck_learner_does_not_slow_the_senders_to_what_its_path_carries() {
    senders_keep_their_rate_beside_a_learner(4_000, NEVER);
}

#[test]
fn a_slow_learner_does_not_slow_the_senders_to_what_its_path_carries() {
    for pace in [MS, 5 * MS, 10 * MS, 20 * MS, 40 * MS] {
        senders_keep_their_rate_beside_a_learner(4_000, pace);
    }
}

#[test]
fn messages_that_are_larger_than_the_history_cause_no_storm_of_views() {
    rejoins_from_afar([4, 4, 4], 5 * MS, 200_000, 10 * MS);
}

#[test]
fn a_server_rejoins_under_the_largest_messages_with_the_smallest_budget() {
    rejoins_from_afar([1, 1, 1], 0, MAX_MESSAGE_BYTES, 50 * MS);
}

#[test]
fn a_donor_waits_only_briefly_for_a_learner_to_take_a_largest_message() {
    let (mut stage, [a, b, c]) = Stage::with_budget(1 << 20);
    stage.restart(c, Disk::Kept);
    stage.until_anyone("began to feed a learner");
    stage.pause(c, false);
    let since = stage.now();
    for sender in [a, b].repeat(3) {
        let message = stage.send_bytes(sender, MAX_MESSAGE_BYTES, false).unwrap();
        stage.until(|stage| stage.is_stable(message));
    }
    assert!(stage.now() - since < 250 * MS, "it took {} µs", stage.now() - since);
}

/// Two messages arrive together, and the second waits in the backlog until the first has been applied.
#[test]
fn a_learner_is_not_passed_over_for_ever_for_a_message_that_it_has_received() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 1 << 20);
    let (mut stage, everyone) = Stage::from::<3>(Layout { spill_records: Some(10_000), ..layout });
    stage.set_paths(&everyone, &[2], Path::Slow(20 * MS));
    rejoins_under(&mut stage, 2, |stage| {
        [0, 1].into_iter().for_each(|sender| _ = stage.send_bytes(sender, 200_000, false));
        stage.wait(50 * MS);
    });
}

/// The members are far apart, so a whole window is not stable whenever a snapshot begins.
#[test]
fn what_a_donor_keeps_of_a_snapshots_unstable_chunks_does_not_keep_the_learner_out() {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = 1 << 20);
    let (mut stage, everyone) = Stage::from::<3>(Layout { spill_records: Some(10_000), ..layout });
    stage.set_paths(&everyone, &[2], Path::Slow(5 * MS));
    stage.set_paths(&[0], &[1], Path::Slow(20 * MS));
    let load = |stage: &mut Stage| {
        [0, 1].into_iter().for_each(|sender| _ = stage.send_bytes(sender, 100_000, false));
        stage.wait(10 * MS);
    };
    (0..10).for_each(|_| load(&mut stage));
    rejoins_under(&mut stage, 2, load);
}

/// More is on its way to the learner in one round trip than the donor may keep for it.
#[test]
fn a_distant_server_rejoins_under_a_heavy_load_with_the_smallest_budget() {
    rejoins_from_afar([1, 1, 1], 20 * MS, 5_000, MS);
}

/// One connection carries far less than 40 MB a second at this distance.
#[test]
fn a_server_rejoins_over_a_path_that_carries_little_of_the_traffic() {
    rejoins_from_afar([64, 64, 64], 20 * MS, 20_000, MS);
}

#[test]
fn an_application_that_keeps_crashing_is_readmitted_ever_later() {
    let (mut stage, [.., e]) = Stage::of::<5>();
    for _ in 0..1_000 {
        match stage.app(e, 0) {
            Some(app) if app.view().is_some() => stage.lose_application(e, 0),
            Some(_) => {}
            None => stage.join(e, 0),
        }
        stage.wait(20 * MS);
    }
    assert!((10..20).contains(&stage.views().len()), "{} views", stage.views().len());
}

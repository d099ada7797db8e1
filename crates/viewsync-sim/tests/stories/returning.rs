//! Coming back after a brief eviction, from the messages that the others have retained.

use viewsync_proto::{Delivery, Outcome};
use viewsync_sim::{Disk, Layout, MS, Micros, NEVER, Path, SECOND};

use crate::stage::Stage;

const RETURNS: &str = "returns without a snapshot";

fn group<const N: usize>(budget_mib: usize) -> (Stage, [usize; N]) {
    let mut layout = Layout::plain(N, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = budget_mib << 20);
    Stage::from(Layout { quick_return: true, ..layout })
}

fn time_to_return(stage: &mut Stage, server: usize) -> Micros {
    let (since, everyone) = (stage.now(), Vec::from_iter(stage.servers()));
    stage.resume(server);
    stage.heal();
    stage.until_view_of(&everyone);
    stage.now() - since
}

fn memory_at(stage: &mut Stage, server: usize) -> u64 {
    stage.status(server, 0).unwrap().memory_bytes
}

fn send_kib(stage: &mut Stage, sender: usize, kib: usize) {
    for _ in 0..kib / 16 {
        stage.send_bytes(sender, 16 << 10, false).unwrap();
        stage.wait(MS);
    }
}

#[test]
fn a_busy_sender_that_is_paused_returns_without_a_snapshot() {
    let (mut stage, everyone) = group::<3>(64);
    for (returns, paused) in (1..).zip(everyone) {
        let others: Vec<_> = everyone.into_iter().filter(|&it| it != paused).collect();
        stage.chatter(&everyone, 20 * MS);
        stage.pause(paused, false);
        stage.chatter(&others, 600 * MS);
        assert_eq!(stage.view().members.len(), 2);
        assert!(time_to_return(&mut stage, paused) < 300 * MS);
        assert_eq!(stage.count(RETURNS), returns);
    }
}

#[test]
fn an_application_that_stalls_through_another_view_change_returns_without_a_snapshot() {
    let (mut stage, [a, b, c, d, e]) = group(64);
    stage.set_pace(e, 0, NEVER);
    stage.chatter(&[a], 200 * MS);
    stage.leave(d, 0);
    stage.chatter(&[a], SECOND);
    assert_eq!(stage.views()[1..], [vec![a, b, c, e], vec![a, b, c]]);
    stage.set_pace(e, 0, 0);
    stage.until_view_of(&[a, b, c, e]);
    assert_eq!(stage.count(RETURNS), 1);
}

/// The budget has room for the messages of two views.
#[test]
#[should_panic(expected = "it needs a snapshot")]
// known issue: A quick return needs a snapshot
fn known_issue_an_application_that_stalls_through_two_view_changes_returns_without_a_snapshot() {
    let (mut stage, [a, b, c, d, e, f]) = group(64);
    stage.set_pace(f, 0, NEVER);
    for leaver in [d, e] {
        stage.chatter(&[a], 100 * MS);
        stage.leave(leaver, 0);
    }
    stage.chatter(&[a], SECOND);
    assert_eq!(stage.views()[2..], [vec![a, b, c, f], vec![a, b, c]]);
    stage.set_pace(f, 0, 0);
    stage.until_view_of(&[a, b, c, f]);
    assert_eq!(stage.count(RETURNS), 1, "it needs a snapshot");
}

#[test]
fn of_its_sends_in_doubt_it_applies_just_those_that_the_others_did() {
    let (mut stage, [a, b, c]) = group(64);
    stage.mute(a, &[c]);
    stage.mute(b, &[c]);
    let kept = stage.send(c);
    stage.until(|stage| stage.has(a, kept));
    stage.isolate(c);
    let lost = stage.send(c);
    stage.until_view_of(&[a, b]);

    time_to_return(&mut stage, c);
    assert_eq!(stage.count(RETURNS), 1);
    assert!(stage.has(c, kept) && !stage.has(c, lost));
    assert_eq!([kept, lost].map(|it| stage.outcome(it)), [Some(Outcome::InDoubt); 2]);
}

#[test]
fn a_member_that_applied_a_message_outside_the_cut_gets_a_snapshot() {
    let (mut stage, [a, b, c, sender, hearer]) = group(64);
    stage.set_paths(&[a, b, c], &[sender, hearer], Path::Cut);
    let lost = stage.send(sender);
    stage.until_view_of(&[a, b, c]);
    assert!(stage.has(hearer, lost));

    time_to_return(&mut stage, hearer);
    assert!(!stage.has(hearer, lost));
    assert_eq!(stage.count(RETURNS), 1, "the sender never applied it");
}

#[test]
fn a_member_returns_through_the_views_that_it_missed() {
    let (mut stage, [a, b, c, d, e]) = group(64);
    stage.pause(e, false);
    for restarted in [d, c] {
        stage.send_until_stable(a);
        stage.crash(restarted);
        stage.send_until_stable(b);
        stage.start(restarted, Disk::Kept);
        stage.until_view_of(&[a, b, c, d]);
    }
    time_to_return(&mut stage, e);
    assert_eq!(stage.count(RETURNS), 1);
}

#[test]
fn a_member_that_was_paused_inside_a_flush_returns_from_the_view_before() {
    let (mut stage, [a, b, c, d, e]) = group(64);
    stage.chatter(&[a, b, c, d, e], 10 * MS);
    stage.crash(d);
    stage.until_it(e, "wedged");
    stage.isolate(e);
    stage.until_view_of(&[a, b, c]);
    stage.send_until_stable(a);
    stage.wait(SECOND);
    [a, b, c].into_iter().for_each(|other| stage.sever(e, other));
    stage.heal();
    stage.until_view_of(&[a, b, c, e]);
    assert_eq!(stage.count(RETURNS), 1);
}

#[test]
fn an_application_that_was_stuck_returns_from_what_it_had_taken() {
    let (mut stage, [a, b, c]) = group(64);
    stage.set_pace(c, 0, NEVER);
    stage.chatter(&[a, b], 100 * MS);
    stage.until_view_of(&[a, b]);
    stage.set_pace(c, 0, 0);
    time_to_return(&mut stage, c);
    assert_eq!(stage.count(RETURNS), 1);
}

#[test]
fn an_application_that_was_a_view_behind_returns_with_every_message() {
    let (mut stage, [a, b, c, d, e]) = group(64);
    stage.set_pace(e, 0, NEVER);
    let sale = stage.send(a);
    stage.wait(10 * MS);
    stage.crash(d);
    stage.until_it(e, "installed a view");
    stage.until_view_of(&[a, b, c]);
    stage.set_pace(e, 0, 0);
    stage.until_view_of(&[a, b, c, e]);
    assert!(stage.has(e, sale));
}

/// Busy members excuse a learner that lags, and there is no snapshot to show that its application works.
#[test]
fn an_application_that_is_still_stuck_stays_out_of_a_busy_group() {
    let (mut stage, [a, b, c]) = group(64);
    [a, b].into_iter().for_each(|server| stage.set_pace(server, 0, 70 * MS));
    stage.set_pace(c, 0, NEVER);
    for _ in 0..120 {
        stage.send(a);
        stage.wait(50 * MS);
    }
    assert_eq!(stage.views(), [vec![a, b, c], vec![a, b]]);
}

#[test]
fn a_member_that_has_missed_more_than_the_others_have_room_for_gets_a_snapshot() {
    for (missed_kib, returns) in [(1_400, 1), (1_600, 0)] {
        let (mut stage, [a, b, c]) = group(4);
        stage.pause(c, false);
        stage.until_view_of(&[a, b]);
        send_kib(&mut stage, a, missed_kib);
        time_to_return(&mut stage, c);
        assert_eq!(stage.count(RETURNS), returns);
    }
}

#[test]
fn messages_are_retained_only_while_a_dropped_member_may_return() {
    let endings: [fn(&mut Stage, usize); 3] = [
        |stage, dropped| _ = time_to_return(stage, dropped),
        |stage, dropped| stage.crash(dropped),
        |stage, _| stage.wait(60 * SECOND),
    ];
    for end in endings {
        let (mut stage, [a, b, c]) = group(64);
        stage.pause(c, false);
        stage.until_view_of(&[a, b]);
        send_kib(&mut stage, a, 4_000);
        assert!(memory_at(&mut stage, b) > 4_000_000);
        end(&mut stage, c);
        stage.wait(3 * SECOND);
        send_kib(&mut stage, a, 1_000);
        assert!(memory_at(&mut stage, b) < 200_000);
    }
}

#[test]
fn a_member_whose_donor_is_lost_during_its_return_applies_nothing_twice() {
    for step in 0..7 {
        let (mut stage, everyone @ [a, b, .., e]) = group::<5>(64);
        stage.pause(e, false);
        stage.chatter(&[a, b], 400 * MS);
        stage.set_pace(e, 0, MS / 10);
        stage.resume(e);
        let donor = stage.until_anyone("began to feed a learner");
        stage.until_it(e, RETURNS);
        stage.wait(step * step * MS);
        stage.crash(donor);
        stage.until_view_of(&Vec::from_iter(everyone.into_iter().filter(|&it| it != donor)));
    }
}

#[test]
fn a_member_keeps_its_state_whenever_the_others_crash_during_its_return() {
    for step in 0..12 {
        let (mut stage, everyone @ [a, b, c]) = group(64);
        let sale = stage.send_until_stable(a);
        stage.pause(c, false);
        stage.chatter(&[a, b], 400 * MS);
        stage.set_pace(c, 0, MS / 2);
        stage.resume(c);
        stage.until_it(c, RETURNS);
        stage.wait(step * step * MS);
        [a, b].into_iter().for_each(|server| stage.restart(server, Disk::Kept));
        stage.until(|stage| stage.epochs() == 2);
        stage.until_view_of(&everyone);
        assert!(stage.has(a, sale));
    }
}

#[test]
fn a_durable_member_returns_with_no_checkpoint_and_its_log_outlasts_a_power_cut_at_any_step() {
    for step in 0..14 {
        let plain = Layout::plain(3, Delivery::OnReceipt);
        let layout = Layout { quick_return: true, durable: true, starts_by_itself: false, ..plain };
        let (mut stage, everyone @ [a, b, c]) = Stage::from(layout);
        stage.isolate(c);
        let lost = stage.send(c);
        stage.until_view_of(&[a, b]);
        let sale = stage.send_until_stable(a);
        let checkpoints = stage.count("began a checkpoint");
        stage.heal();
        stage.until_it(c, RETURNS);
        stage.wait(step * step * MS);
        assert_eq!(stage.count("began a checkpoint"), checkpoints);
        assert!(step < 13 || stage.view().members.len() == 3, "the last step finds it back");

        everyone.into_iter().for_each(|server| stage.vanish(server));
        stage.start_all(&everyone);
        stage.until_view_of(&everyone);
        assert!(stage.has(c, sale) && !stage.has(c, lost));
        assert_eq!(stage.count("cannot load its saved state, and sets the file aside"), 0);
    }
}

//! Calls for the rows and alarms: who hears of them, and what happens while members disagree on the route.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Mark, Micros, SECOND};

use crate::grid::on_the_rows;
use crate::sources::{ALARM, TURNED};
use crate::stage::Stage;

pub const STALLED: Mark = "turned to the rows, since none of its chunks had become stable";
const FOLLOWED: Mark = "turned to the rows, at another's call";
const WENT_BACK: Mark = "went back to the hubs";
const TOOK_THE_HUBS: Mark = "took the hubs";

/// A group that evicts nobody within a story, so that no new view can come to the rescue.
pub fn patient<const N: usize>(delivery: Delivery) -> (Stage, [usize; N]) {
    Stage::from(Layout { timeouts: vec![10 * SECOND], ..Layout::plain(N, delivery) })
}

fn repairs(stage: &Stage) -> [u64; 3] {
    [STALLED, ALARM, TURNED].map(|mark| stage.count(mark))
}

/// How long a send takes to be committed and to reach these servers.
fn time_to_reach(stage: &mut Stage, sender: usize, servers: &[usize]) -> Micros {
    let (sent_at, message) = (stage.now(), stage.send(sender));
    stage.until(|it| it.is_committed(0, message) && servers.iter().all(|&to| it.has(to, message)));
    stage.now() - sent_at
}

fn without(servers: &[usize], absent: &[usize]) -> Vec<usize> {
    servers.iter().copied().filter(|it| !absent.contains(it)).collect()
}

#[test]
fn the_first_send_of_a_large_view_takes_the_rows_and_later_ones_the_hubs() {
    let (mut stage, ranks) = Stage::of::<15>();
    let before = stage.count(TOOK_THE_HUBS);
    stage.crash(ranks[14]);
    stage.until_it(ranks[13], "installed a view");
    let first = stage.time_to_stable(ranks[13]);
    stage.wait(100 * MS);
    let later = stage.time_to_stable(ranks[13]);
    // The first also waits for the view to be handed out. By the hubs, that would come to four hops more.
    assert!(first < later + 3 * MS + MS / 2, "{first} and {later} µs");
    assert_eq!(stage.count(TOOK_THE_HUBS), before + 14);
}

#[test]
fn a_root_that_is_paused_as_its_view_begins_holds_up_no_commit() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, ranks @ [root, .., last]) = patient::<14>(delivery);
        stage.crash(last);
        stage.until_it(root, "installed a view");
        stage.wait(MS / 2);
        stage.pause(root, false);
        let others = without(&ranks, &[root, last]);
        for &sender in &others {
            let took = time_to_reach(&mut stage, sender, &others);
            assert!(took < 100 * MS, "{took} µs");
        }
        stage.resume(root);
        assert!(stage.time_to_stable(others[0]) < 50 * MS);
    }
}

#[test]
fn a_withdrawn_call_reaches_everyone_although_nobody_sends() {
    let (mut stage, ranks @ [_, hub, .., sender]) = patient::<14>(Delivery::OnReceipt);
    let before = [FOLLOWED, WENT_BACK].map(|mark| stage.count(mark));
    stage.pause(hub, false);
    let message = stage.send(sender);
    stage.until_it(sender, STALLED);
    stage.resume(hub);
    // Everyone hears that it is stable, or the withdrawal would travel with that news.
    stage.until(|stage| stage.is_stable(message));
    stage.chatter(&ranks[..13], 5 * MS);
    stage.wait(SECOND);
    assert_eq!(
        [FOLLOWED, WENT_BACK].map(|mark| stage.count(mark)),
        [before[0] + 13, before[1] + 14]
    );

    let before = repairs(&stage);
    ranks.into_iter().for_each(|it| _ = stage.send_until_stable(it));
    assert_eq!(repairs(&stage), before);
}

/// A call causes frames only where it changes the route, so each of two may reach only part of a view.
fn calls_at_once<const N: usize>(step: usize) {
    let (mut stage, ranks) = patient::<N>(Delivery::OnReceipt);
    for one in (1..N).step_by(step) {
        for other in (one + 1..N).step_by(step) {
            stage.pause(ranks[0], false);
            let messages = [one, other].map(|it| stage.send(ranks[it]));
            stage.until_anyone(STALLED);
            stage.wait(2 * MS);
            stage.resume(ranks[0]);
            stage.until(|stage| messages.iter().all(|&it| stage.is_stable(it)));
            stage.wait(SECOND);
            let before = repairs(&stage);
            let took = stage.time_to_stable(ranks[(one + other) % N]);
            assert_eq!(
                repairs(&stage),
                before,
                "{took} µs after calls by {one} and {other} of {N}"
            );
            stage.wait(SECOND);
        }
    }
}

#[test]
fn calls_that_were_made_at_once_leave_no_disagreement_that_holds_up_a_send() {
    calls_at_once::<10>(1);
    calls_at_once::<13>(1);
    calls_at_once::<17>(2);
    calls_at_once::<40>(7);
}

/// The caller is stopped when only some have heard its call, or its withdrawal, and everyone else goes on.
fn caller_is_stopped<const N: usize>(delivery: Delivery, caller: usize) {
    let (mut stage, ranks) = patient::<N>(delivery);
    let (root, caller) = (ranks[0], ranks[caller]);
    let others = without(&ranks, &[caller]);
    for (mark, hearers) in
        [STALLED, WENT_BACK].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
    {
        stage.pause(root, false);
        stage.send(caller);
        stage.until_it(caller, STALLED);
        stage.resume(root);
        if mark == WENT_BACK {
            stage.until_it(caller, WENT_BACK);
        }
        let hears = |rank: usize| hearers > 0 && rank % 2 == hearers % 2;
        let deaf: Vec<_> = (0..N).filter(|&it| !hears(it)).map(|it| ranks[it]).collect();
        stage.mute(caller, &deaf);
        stage.wait(MS + MS / 2);
        stage.pause(caller, false);
        for &sender in others.iter().step_by(N / 5) {
            let took = time_to_reach(&mut stage, sender, &others);
            assert!(took < 100 * MS, "{took} µs in a view of {N}");
            stage.begin_barrier(sender, 0).unwrap();
            let began = stage.now();
            stage.until(|stage| stage.app(sender, 0).unwrap().open_barriers() == 0);
            assert!(stage.now() - began < 100 * MS, "a barrier in a view of {N}");
        }
        stage.resume(caller);
        stage.heal();
        stage.wait(SECOND);
        let took = stage.time_to_stable(caller);
        assert!(took < 20 * MS, "{took} µs");
    }
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_caller_that_stops_when_only_some_have_heard_it_holds_up_no_commit_or_barrier() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        caller_is_stopped::<10>(delivery, 9);
        caller_is_stopped::<11>(delivery, 3);
        caller_is_stopped::<13>(delivery, 12);
        caller_is_stopped::<17>(delivery, 1);
    }
}

#[test]
fn a_caller_that_stops_holds_up_no_commit_in_the_largest_views() {
    caller_is_stopped::<40>(Delivery::Safe, 39);
    caller_is_stopped::<64>(Delivery::OnReceipt, 7);
}

#[test]
fn a_call_ends_with_the_view_of_a_caller_that_dies_and_joins_again() {
    let (mut stage, ranks @ [root, .., caller]) = Stage::with::<11>(Delivery::Safe);
    stage.pause(root, false);
    stage.send(caller);
    stage.until_it(caller, STALLED);
    stage.wait(2 * MS);
    stage.resume(root);
    stage.restart(caller, Disk::Kept);
    let before = stage.count(TOOK_THE_HUBS);
    stage.chatter(&ranks[..10], 300 * MS);
    stage.until_view_of(&ranks);
    stage.wait(100 * MS);
    assert!(stage.count(TOOK_THE_HUBS) >= before + 11);
    let before = repairs(&stage);
    ranks.into_iter().for_each(|it| _ = stage.send_until_stable(it));
    assert_eq!(repairs(&stage), before);
}

/// On the rows, rank 5 takes the streams of ranks 0 and 2 from rank 1.
#[test]
fn one_alarm_repeats_the_lost_acknowledgements_of_every_stream() {
    let (mut stage, [one, relay, other, _, _, member, ..]) = on_the_rows::<16>(Delivery::OnReceipt);
    let alarms = stage.count(ALARM);
    stage.mute(member, &[relay]);
    let first = stage.send(one);
    stage.wait(8 * MS);
    let second = stage.send(other);
    stage.until(|stage| stage.is_stable(first) && stage.is_stable(second));
    assert_eq!(stage.count(ALARM), alarms + 1);
}

/// Its own alarm is not wanted just after another's, but that one was too early to be of use.
#[test]
fn a_sender_whose_acknowledgement_is_lost_just_after_anothers_alarm_still_gets_it() {
    let (mut stage, [one, relay, other, _, _, member, ..]) = on_the_rows::<16>(Delivery::OnReceipt);
    for gap in (0..40).step_by(4) {
        stage.mute(member, &[relay]);
        stage.send(one);
        stage.wait(gap * MS);
        let took = stage.time_to_stable(other);
        assert!(took < 100 * MS, "{took} µs, {gap} ms after the first");
        stage.heal();
        stage.wait(20 * MS);
    }
}

#[test]
fn senders_that_wait_for_the_same_member_share_their_alarms() {
    let (mut stage, ranks @ [.., paused]) = patient::<14>(Delivery::OnReceipt);
    let before = stage.count(ALARM);
    stage.pause(paused, false);
    for &sender in &ranks[..13] {
        stage.send(sender);
        stage.wait(7 * MS);
    }
    stage.wait(2 * SECOND);
    let alarms = stage.count(ALARM) - before;
    assert!((5..20).contains(&alarms), "{alarms}");
}

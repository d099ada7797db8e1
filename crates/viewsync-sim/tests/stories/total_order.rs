//! Total order. The oracle compares every delivery and replay, so these stories only lead it to the corners.

use viewsync_proto::{Delivery, Origin};
use viewsync_sim::{Disk, Layout, MS, SECOND};

use crate::stage::Stage;

fn ordered(servers: usize) -> Layout {
    Layout { total_order: true, ..Layout::plain(servers, Delivery::Safe) }
}

/// Later ranks send first, so that no order by rank is the true one.
fn race(stage: &mut Stage, ranks: &[usize]) {
    for &sender in ranks.iter().rev().cycle().take(4 * ranks.len()) {
        stage.send(sender);
        stage.wait(5 * MS);
    }
}

fn lone_send_takes<const N: usize>(hops: u64) {
    let (mut stage, ranks) = Stage::from::<N>(ordered(N));
    let took = stage.time_to_stable(ranks[N - 1]);
    assert!(took < (hops + 1) * MS, "{took} µs in a view of {N}");
}

#[test]
fn a_lone_send_takes_a_post_two_waves_and_an_answer() {
    lone_send_takes::<1>(0);
    lone_send_takes::<2>(6);
    lone_send_takes::<3>(6);
    lone_send_takes::<14>(10);
}

#[test]
fn a_sender_commits_512_kib_while_the_sequencer_is_stalled() {
    let (mut stage, [a, b, _]) = Stage::from(Layout { timeouts: vec![60 * SECOND], ..ordered(3) });
    stage.pause(a, false);
    for _ in 0..512 {
        let message = stage.send_bytes(b, 1024, false).unwrap();
        stage.until(|stage| stage.is_committed(0, message));
    }
}

#[test]
fn nobody_follows_an_ordering_that_may_be_lost_with_the_sequencer() {
    let (mut stage, [a, b, c, d, e]) = Stage::from(ordered(5));
    stage.mute(a, &[b, c, d, e]);
    let first = stage.send(e);
    stage.wait(10 * MS);
    let second = stage.send(c);
    stage.wait(35 * MS);
    assert!(stage.is_committed(0, first) && stage.is_committed(0, second));
    assert!(!stage.has(a, first) && !stage.has(b, first));
    stage.lose_last_words(a);
    stage.crash(a);
    stage.until(|stage| stage.is_stable(first) && stage.is_stable(second));
}

#[test]
fn no_stalled_member_but_the_sequencer_holds_up_a_delivery() {
    let (mut stage, [a, b, c]) = Stage::from(Layout { timeouts: vec![SECOND], ..ordered(3) });
    stage.pause(b, false);
    let message = stage.send(c);
    stage.wait(30 * MS);
    assert!(stage.has(a, message) && stage.has(c, message));
}

#[test]
fn a_member_that_returns_without_a_snapshot_is_replayed_the_same_order() {
    let (mut stage, everyone @ [a, b, c, d]) =
        Stage::from(Layout { quick_return: true, ..ordered(4) });
    stage.pause(d, false);
    race(&mut stage, &[a, b, c]);
    stage.until_view_of(&[a, b, c]);
    [a, b, c].into_iter().for_each(|it| stage.sever(it, d));
    stage.resume(d);
    stage.until_view_of(&everyone);
    assert_eq!(stage.count("returns without a snapshot"), 1);
}

#[test]
fn a_log_is_replayed_in_the_order_that_was_delivered() {
    let (mut stage, everyone) =
        Stage::from::<3>(Layout { durable: true, starts_by_itself: false, ..ordered(3) });
    race(&mut stage, &everyone);
    everyone.into_iter().for_each(|it| stage.crash(it));
    stage.start_all(&everyone);
    stage.until_view_of(&everyone);
    assert_ne!(stage.view().origin, Origin::MayHaveLost);
}

/// The survivors hold a message that is outside the cut, and that would come first by rank.
#[test]
fn a_founder_replays_a_cut_that_may_have_been_delivered_before_anything_beyond_it() {
    let (mut stage, everyone @ [a, b, c, d, e, f]) = Stage::from(ordered(6));
    [a, f].into_iter().for_each(|it| stage.isolate(it));
    let [outside, inside] = [a, e].map(|it| stage.send(it));
    stage.until_it(b, "decided");
    stage.isolate(b);
    stage.until(|stage| stage.has(b, inside));
    assert!(!stage.has(d, inside) && !stage.has(e, inside));
    for server in [b, c, f] {
        stage.lose_last_words(server);
        stage.restart(server, Disk::Kept);
    }
    stage.heal();
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&everyone);
    assert!(stage.view().origin == Origin::NothingLost && stage.has(b, outside));
}

#[test]
fn a_sequencer_that_fills_its_share_starves_neither_itself_nor_the_others() {
    let mut layout = ordered(3);
    layout.servers.iter_mut().for_each(|it| it.group_budget_bytes = 8 << 10);
    let (mut stage, [a, b, _]) = Stage::from(layout);
    let mut sent = [Vec::new(), Vec::new()];
    for _ in 0..500 {
        sent[0].extend(stage.send_bytes(a, 4000, false));
        sent[1].extend(stage.send_bytes(b, 4000, false));
        stage.wait(MS);
    }
    let stable = sent.map(|it| it.into_iter().filter(|&it| stage.is_stable(it)).count());
    assert!(stable.iter().all(|&count| count > 20), "{stable:?}");
}

#[test]
fn a_sequencer_leaves_at_once_although_others_keep_sending() {
    let (mut stage, [a, b, c]) = Stage::from(ordered(3));
    stage.chatter(&[b, c], 20 * MS);
    stage.leave(a, 0);
    stage.chatter(&[b, c], 50 * MS);
    assert_eq!(stage.view().members.len(), 2);
}

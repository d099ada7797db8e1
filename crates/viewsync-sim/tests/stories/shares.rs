//! How far a sender may run ahead. The oracle checks the budget at every step.

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Micros, NEVER, SECOND};

use crate::stage::Stage;

const MESSAGE_BYTES: usize = 8 << 10;
const BUDGET_BYTES: usize = 4 << 20;
const WINDOW_BYTES: usize = BUDGET_BYTES / 4;

fn patient<const N: usize>(budget_bytes: usize) -> (Stage, [usize; N]) {
    let mut layout =
        Layout { timeouts: vec![10 * SECOND], ..Layout::plain(N, Delivery::OnReceipt) };
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = budget_bytes);
    Stage::from(layout)
}

/// Has each of these offer a message every 2 ms. Returns how many bytes of those were committed.
fn offer(stage: &mut Stage, senders: &[usize], span: Micros) -> usize {
    let mut sent = Vec::new();
    for _ in 0..span / (2 * MS) {
        sent.extend(senders.iter().flat_map(|&it| stage.send_bytes(it, MESSAGE_BYTES, false)));
        stage.wait(2 * MS);
    }
    stage.wait(20 * MS);
    sent.into_iter().filter(|&it| stage.is_committed(0, it)).count() * MESSAGE_BYTES
}

/// The part of the window that these senders fill while a member is paused.
fn run_past(stage: &mut Stage, paused: usize, senders: &[usize]) -> f64 {
    stage.pause(paused, false);
    let committed = offer(stage, senders, SECOND);
    stage.resume(paused);
    stage.wait(100 * MS);
    senders.iter().for_each(|&sender| _ = stage.send_until_stable(sender));
    committed as f64 / WINDOW_BYTES as f64
}

#[test]
fn busy_senders_run_on_past_a_paused_member_until_the_window_is_full_and_then_wait() {
    let (mut stage, ranks @ [.., paused]) = patient::<10>(BUDGET_BYTES);
    offer(&mut stage, &ranks[..2], SECOND);
    // The two have half of the window between them, and each of the nine has a twentieth.
    let filled = run_past(&mut stage, paused, &ranks[..9]);
    assert!((0.85..1.05).contains(&filled), "{filled}");
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_share_passes_from_a_sender_that_has_fallen_quiet_to_one_that_is_busy() {
    let (mut stage, [a, b, _, _, paused]) = patient(BUDGET_BYTES);
    offer(&mut stage, &[a], SECOND);
    offer(&mut stage, &[b], 5 * SECOND);
    let [busy, quiet] = [b, a].map(|sender| run_past(&mut stage, paused, &[sender]));
    assert!((0.45..0.65).contains(&busy) && quiet < 0.15, "{busy} and {quiet}");
}

/// Requests go straight to each member, so a smaller one could overtake the chunks that fill the share.
#[test]
fn a_sender_that_falls_quiet_keeps_the_share_that_its_unstable_chunks_fill() {
    let (mut stage, ranks) = patient::<14>(BUDGET_BYTES);
    let (sender, paused) = (ranks[13], ranks[6]);
    offer(&mut stage, &[sender], SECOND);
    stage.pause(paused, false);
    offer(&mut stage, &[sender], SECOND / 2);
    // This is long enough for the sender to stop counting as busy, and too short for an eviction.
    let requests = stage.count("asked for another share of the window");
    stage.wait(8 * SECOND);
    assert_eq!(stage.count("asked for another share of the window"), requests);
    stage.resume(paused);
    stage.wait(SECOND);
    stage.send_until_stable(sender);
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_stuck_application_holds_one_window_however_many_views_have_busy_senders() {
    let (mut stage, ranks) = patient::<9>(BUDGET_BYTES);
    offer(&mut stage, &ranks[8..], SECOND);
    stage.set_pace(ranks[0], 0, NEVER);
    for last in (4..9).rev() {
        offer(&mut stage, &ranks[last..=last], SECOND);
        stage.crash(ranks[last]);
        stage.until(|stage| stage.view().members.len() == last);
    }
    let held = stage.status(ranks[0], 0).unwrap().memory_bytes as usize;
    assert!((WINDOW_BYTES / 2..WINDOW_BYTES).contains(&held), "{held} bytes");
}

/// More would only lie in queues, and make every send in the group wait behind it.
#[test]
fn a_sender_stays_close_to_a_slow_majority_although_its_share_is_larger() {
    let (mut stage, [a, b, c]) = patient(64 << 20);
    [b, c].into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    let ahead = offer(&mut stage, &[a], SECOND);
    assert!((256 << 10..1 << 20).contains(&ahead), "{ahead} bytes");

    stage.set_pace(b, 0, 0);
    assert!(offer(&mut stage, &[a], SECOND) > 1 << 20, "one slow member does not hold it back");
}

#[test]
fn a_barrier_does_not_wait_for_a_chunk_that_a_full_share_keeps_from_being_sent() {
    let (mut stage, [sender, .., paused]) = patient::<10>(BUDGET_BYTES);
    stage.pause(paused, false);
    offer(&mut stage, &[sender], 100 * MS);
    stage.begin_barrier(sender, 0).unwrap();
    stage.wait(5 * MS);
    assert_eq!(stage.app(sender, 0).unwrap().open_barriers(), 0);
}

#[test]
fn a_joiner_commits_at_once_although_a_member_pauses_before_it_takes_the_view() {
    let (mut stage, [.., paused, joiner]) = Stage::with_budget::<5>(BUDGET_BYTES);
    stage.restart(joiner, Disk::Kept);
    stage.until_it(joiner, "a learner was admitted");
    stage.pause(paused, false);
    stage.wait(10 * MS);
    let filled = offer(&mut stage, &[joiner], 50 * MS) as f64 / WINDOW_BYTES as f64;
    assert!((0.09..0.11).contains(&filled), "{filled}");
    assert_eq!(stage.view().members.len(), 5);
}

/// Each joiner fills its share and crashes, and the stuck applications keep all that was sent. They are too many to evict.
#[test]
fn joiners_have_a_share_for_just_as_long_as_stuck_applications_have_room() {
    let (mut stage, [stuck @ .., _, joiner]) = patient::<4>(BUDGET_BYTES);
    stuck.into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    let committed = [(); 6].map(|()| {
        stage.crash(joiner);
        stage.until(|stage| stage.view().members.len() == 3);
        stage.wait(100 * SECOND);
        stage.start(joiner, Disk::Kept);
        stage.until(|stage| stage.number_at(joiner).is_some());
        offer(&mut stage, &[joiner], 200 * MS)
    });
    let share = WINDOW_BYTES / 8;
    assert_eq!(committed, [share, share, share, share, 0, 0]);

    stuck.into_iter().for_each(|server| stage.set_pace(server, 0, 0));
    stage.wait(100 * MS);
    stage.send_until_stable(joiner);
}

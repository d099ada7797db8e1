//! What becomes of a send.

use viewsync_proto::{Delivery, MAX_MESSAGE_BYTES, Outcome, Refusal, SendError};
use viewsync_sim::{Disk, MS, MessageId, NEVER, SECOND};

use crate::stage::Stage;

#[test]
fn a_crash_halfway_through_a_broadcast_is_repaired_by_whoever_got_it() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.mute(a, &[c]);
    let message = stage.send(a);
    stage.wait(20 * MS);
    assert!(stage.has(b, message) && !stage.has(c, message));

    stage.crash(a);
    stage.until_view_of(&[b, c]);
    assert!(stage.has(c, message));
}

#[test]
fn a_sender_that_is_cut_off_is_in_doubt_and_comes_back_without_its_message() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.isolate(a);
    let message = stage.send(a);
    stage.until_view_of(&[b, c]);
    stage.until(|stage| stage.app(a, 0).unwrap().in_minority());
    assert!(stage.has(a, message));
    assert_eq!(stage.outcome(message), Some(Outcome::InDoubt));
    assert_eq!(stage.try_send(a, false), Err(SendError::Refused(Refusal::Minority)));

    stage.heal();
    stage.until_view_of(&[a, b, c]);
    assert!(!stage.has(a, message));
}

#[test]
fn with_safe_delivery_it_never_sees_that_message_at_all() {
    let (mut stage, [a, b, c]) = Stage::with(Delivery::Safe);
    stage.isolate(a);
    let message = stage.send(a);
    stage.until_view_of(&[b, c]);
    assert!(!stage.has(a, message));
}

#[test]
fn doubt_turns_to_stable_when_the_same_view_goes_on() {
    let (mut stage, [a, b]) = Stage::of();
    stage.isolate(a);
    let message = stage.send(a);
    stage.until(|stage| stage.outcome(message) == Some(Outcome::InDoubt));

    stage.heal();
    stage.until(|stage| stage.outcome(message) == Some(Outcome::Stable));
    assert_eq!(stage.views(), [[a, b]]);
}

#[test]
fn a_message_that_is_held_but_not_delivered_is_not_stable() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.set_pace(c, 0, NEVER);
    let message = stage.send(a);
    stage.wait(200 * MS);
    assert_eq!(stage.outcome(message), None);

    // It becomes so when the laggard is evicted.
    stage.until(|stage| stage.outcome(message) == Some(Outcome::Stable));
    assert_eq!(stage.views(), [vec![a, b, c], vec![a, b]]);
}

#[test]
fn a_send_during_a_flush_waits_unless_it_is_tied_to_the_view() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.crash(c);
    stage.until_it(b, "wedged");
    let (tied, free) = (stage.try_send(b, true).unwrap(), stage.send(b));

    stage.until(|stage| stage.outcome(free) == Some(Outcome::Stable));
    assert_eq!(stage.outcome(tied), Some(Outcome::Refused(Refusal::ViewEnded)));
    assert!(stage.has(a, free) && !stage.has(a, tied));
}

#[test]
fn the_largest_message_gets_through_a_reset_and_a_larger_one_is_refused() {
    let (mut stage, [a, b, _]) = Stage::of();
    let mut send = |bytes| stage.send_bytes(a, bytes, false);
    assert!(matches!(send(MAX_MESSAGE_BYTES + 1), Err(SendError::TooLarge { .. })));
    let message = send(MAX_MESSAGE_BYTES).unwrap();
    stage.wait(MS + MS / 2);
    stage.reset(a, b);

    stage.wait(SECOND);
    assert_eq!(stage.outcome(message), Some(Outcome::Stable));
    assert_eq!(stage.views().len(), 1);
}

#[test]
fn a_leaver_stays_for_as_long_as_the_sends_that_it_has_taken_are_getting_through() {
    let (mut stage, everyone @ [a, b, c]) = Stage::with_budget(1 << 20);
    everyone.into_iter().for_each(|server| stage.set_pace(server, 0, 50 * MS));
    let mut sent = Vec::new();
    for _ in 0..10 {
        sent.extend(std::iter::from_fn(|| stage.send_bytes(a, 400, false).ok()));
        stage.wait(MS);
    }
    stage.leave(a, 0);
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&[b, c]);
    assert!(sent.len() > 80, "they take longer than a leave that is stuck may");
    assert!(sent.iter().all(|&message| stage.is_stable(message)));
}

/// Every application is slow, and has seconds of this server's sends to work through.
fn send_a_backlog(stage: &mut Stage, server: usize) -> Vec<MessageId> {
    stage.servers().for_each(|server| stage.set_pace(server, 0, 50 * MS));
    let mut sent = Vec::new();
    for _ in 0..10 {
        sent.extend(std::iter::from_fn(|| stage.send_bytes(server, 400, false).ok()));
        stage.wait(MS);
    }
    sent
}

#[test]
fn a_server_that_is_taken_off_the_roster_stays_while_its_sends_are_getting_through() {
    let (mut stage, [a, b, c, d]) = Stage::with_budget(1 << 20);
    let sent = send_a_backlog(&mut stage, a);
    stage.edit(&[b, c, d]);
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&[b, c, d]);
    let others = sent.iter().filter(|&&message| !stage.is_stable(message)).count();
    assert_eq!(others, 0, "so many of {} sends did not become stable", sent.len());
}

/// The idle one goes first. The other's sends are then stable only once every application has reached that view.
#[test]
fn a_retiring_server_finishes_its_sends_although_another_goes_first() {
    let (mut stage, [a, _, c, d, e]) = Stage::with_budget(1 << 20);
    let sent = send_a_backlog(&mut stage, a);
    stage.edit(&[c, d, e]);
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&[c, d, e]);
    let others = sent.iter().filter(|&&message| !stage.is_stable(message)).count();
    assert_eq!(others, 0, "so many of {} sends did not become stable", sent.len());
}

#[test]
fn a_leaver_finishes_its_sends_although_another_leaves_first() {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(1 << 20);
    let sent = send_a_backlog(&mut stage, a);
    [a, b].into_iter().for_each(|server| stage.leave(server, 0));
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&[c, d, e]);
    let others = sent.iter().filter(|&&message| !stage.is_stable(message)).count();
    assert_eq!(others, 0, "so many of {} sends did not become stable", sent.len());
}

#[test]
fn a_retiring_server_finishes_its_sends_although_another_leaves() {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(1 << 20);
    let sent = send_a_backlog(&mut stage, a);
    stage.edit(&[b, c, d, e]);
    stage.wait(SECOND / 2);
    stage.leave(c, 0);
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&[b, d, e]);
    assert!(sent.iter().all(|&message| stage.is_stable(message)));
}

/// The leaver's own application is quick, and one of the others leaves before it.
fn leave_beside_slower_applications() -> (Stage, [usize; 3], Vec<MessageId>) {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(1 << 20);
    let sent = send_a_backlog(&mut stage, a);
    stage.set_pace(a, 0, 0);
    [a, b].into_iter().for_each(|server| stage.leave(server, 0));
    (stage, [c, d, e], sent)
}

#[test]
fn a_leaver_waits_for_slower_applications_to_reach_a_new_view() {
    let (mut stage, rest, sent) = leave_beside_slower_applications();
    stage.wait(sent.len() as u64 * 50 * MS);
    stage.until_view_of(&rest);
    assert!(sent.iter().all(|&message| stage.is_stable(message)));
}

#[test]
fn a_leaver_goes_soon_once_those_applications_stop() {
    let (mut stage, rest, _) = leave_beside_slower_applications();
    stage.wait(SECOND / 2);
    rest.into_iter().for_each(|server| stage.set_pace(server, 0, NEVER));
    stage.wait(2 * SECOND);
    assert_eq!(stage.status(rest[0], 0).unwrap().view.unwrap().members.len(), 3);
}

/// They say that they lag, and never that they have stopped. A member that lies could do so for ever.
#[test]
fn a_leaver_goes_although_those_applications_only_crawl() {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(64 << 20);
    [b, c, d, e].into_iter().for_each(|server| stage.set_pace(server, 0, 300 * MS));
    for _ in 0..1000 {
        stage.send_bytes(a, 400, false).unwrap();
        stage.wait(MS / 4);
    }
    [a, b].into_iter().for_each(|server| stage.leave(server, 0));
    stage.wait(25 * SECOND);
    let view = stage.status(c, 0).unwrap().view.unwrap();
    assert_eq!(stage.servers_of(&view), [c, d, e], "the leave is held up");
}

/// Each new view lets more of the others' sends in, and keeps every application behind.
#[test]
fn a_leaver_goes_although_another_keeps_coming_and_going() {
    let (mut stage, [a, b, _, _, e]) = Stage::with_budget(1 << 20);
    send_a_backlog(&mut stage, a);
    stage.leave(a, 0);
    let deadline = stage.now() + 10 * SECOND;
    while stage.status(b, 0).unwrap().view.is_none_or(|it| stage.servers_of(&it).contains(&a)) {
        assert!(stage.now() < deadline, "the leave is held up");
        while stage.send_bytes(b, 400, false).is_ok() {}
        stage.wait(MS);
        if stage.number_at(e).is_some() {
            stage.leave(e, 0);
            stage.wait(50 * MS);
            stage.restart(e, Disk::Kept);
            stage.set_pace(e, 0, 0);
        }
    }
}

/// Each new view lets more of its sends in, so it cannot wait for its application to reach every one.
#[test]
fn a_retiring_server_that_keeps_sending_goes_although_another_keeps_coming_and_going() {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(1 << 20);
    send_a_backlog(&mut stage, a);
    stage.edit(&[b, c, d, e]);
    let deadline = stage.now() + 10 * SECOND;
    let send_for = |stage: &mut Stage, span| {
        for _ in 0..2 * span / MS {
            while stage.send_bytes(a, 400, false).is_ok() {}
            stage.wait(MS / 2);
        }
    };
    while stage.status(b, 0).unwrap().view.is_none_or(|it| stage.servers_of(&it).contains(&a)) {
        assert!(stage.now() < deadline, "the move is held up");
        send_for(&mut stage, MS);
        if stage.number_at(e).is_some() {
            stage.leave(e, 0);
            send_for(&mut stage, 50 * MS);
            stage.restart(e, Disk::Kept);
            stage.set_pace(e, 0, 0);
        }
    }
}

#[test]
fn a_server_that_is_taken_off_the_roster_goes_soon_once_its_sends_are_stuck() {
    let (mut stage, [a, b, c, d]) = Stage::with_budget(1 << 20);
    send_a_backlog(&mut stage, a);
    stage.edit(&[b, c, d]);
    stage.wait(SECOND / 2);
    stage.servers().for_each(|server| stage.set_pace(server, 0, NEVER));
    stage.wait(3 * SECOND / 2);
    assert_eq!(stage.status(b, 0).unwrap().view.unwrap().members.len(), 3);
}

/// Three of five that went as if they had crashed would leave the others in a minority.
#[test]
fn leavers_that_stop_waiting_for_their_sends_after_seconds_still_go_by_a_view_change() {
    let (mut stage, [a, b, c, d, e]) = Stage::with_budget(1 << 20);
    let leavers = [a, b, c];
    stage.servers().for_each(|server| stage.set_pace(server, 0, 50 * MS));
    let sent = [(); 50].map(|()| {
        stage.wait(5 * MS);
        leavers.map(|server| stage.send(server))
    });
    leavers.into_iter().for_each(|server| stage.leave(server, 0));
    stage.wait(4 * SECOND);
    assert!(sent[49].iter().all(|&last| stage.outcome(last).is_none()), "they are still waiting");
    leavers.into_iter().for_each(|server| stage.leave_without_waiting(server, 0));
    stage.servers().for_each(|server| stage.set_pace(server, 0, 0));
    stage.until_view_of(&[d, e]);
    assert_eq!(stage.epochs(), 1);
}

//! A send is committed once a majority holds it, and then outlives its sender and its epoch.

use viewsync_proto::{Delivery, Origin, Outcome};
use viewsync_sim::{Disk, MS, MessageId, SECOND};

use crate::stage::Stage;

fn send_until_committed(stage: &mut Stage, sender: usize, bytes: usize) -> MessageId {
    let message = stage.send_bytes(sender, bytes, false).unwrap();
    stage.until(|stage| stage.is_committed(0, message));
    message
}

#[test]
fn half_of_a_view_commits_nothing() {
    let (mut stage, [a, _, c, d]) = Stage::of();
    stage.pause(c, false);
    stage.pause(d, false);
    let message = stage.send(a);
    stage.wait(100 * MS);
    assert!(!stage.is_committed(0, message));
    stage.resume(c);
    stage.wait(50 * MS);
    assert!(stage.is_committed(0, message) && stage.outcome(message).is_none());
    let counters = stage.status(a, 0).unwrap().counters;
    assert_eq!((counters.committed, counters.stable), (1, 0));
}

#[test]
fn a_committed_send_is_delivered_though_its_sender_is_left_in_doubt() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, [a, b, c]) = Stage::with(delivery);
        stage.mute(a, &[c]);
        let message = send_until_committed(&mut stage, a, 16);
        stage.isolate(a);
        stage.until_view_of(&[b, c]);
        stage.until(|stage| stage.outcome(message) == Some(Outcome::InDoubt));
        assert!(stage.has(b, message) && stage.has(c, message));

        // Its next stay knows nothing of that send.
        stage.heal();
        stage.until_view_of(&[a, b, c]);
        stage.send_until_stable(a);
        assert_eq!(stage.outcome(message), Some(Outcome::InDoubt));
    }
}

#[test]
fn a_send_that_was_in_a_cut_is_committed_in_the_next_view_while_an_application_is_still_behind() {
    let (mut stage, [a, b, c]) = Stage::of();
    stage.crash(c);
    stage.set_pace(a, 0, SECOND);
    // A wedged member acknowledges nothing, so only the flush can commit this.
    stage.until_it(a, "wedged");
    let message = stage.send(b);
    stage.until(|stage| stage.is_committed(0, message));
    assert_eq!(stage.outcome(message), None);
}

#[test]
fn the_survivor_of_two_is_replayed_the_committed_sends_that_its_application_had_not_taken() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        let (mut stage, [a, b]) = Stage::with(delivery);
        stage.set_pace(b, 0, 100 * MS);
        let sales: Vec<_> = (0..20).map(|_| send_until_committed(&mut stage, a, 16)).collect();
        stage.restart(a, Disk::Empty);
        stage.until_it(b, "installed a view");
        assert!(!stage.has(b, sales[19]));

        stage.set_pace(b, 0, 0);
        stage.until_view_of(&[a, b]);
        assert_eq!(stage.view().origin, Origin::NothingLost);
        assert!(sales.iter().all(|&sale| stage.has(a, sale) && stage.has(b, sale)));
    }
}

/// Of four members, the one that is about to found has missed sends that the others committed.
/// Returns it, the other survivor, and those sends.
fn leave_a_founder_behind(stage: &mut Stage) -> (usize, usize, Vec<MessageId>) {
    // Among equals, the first by name founds.
    let (founder, witness, lost) = (0, 1, [2, 3]);
    stage.isolate(founder);
    let sales = [2, 3, 2, 3].map(|sender| send_until_committed(stage, sender, 200_000));
    // Once wedged, the witness passes nothing on.
    stage.until_it(witness, "wedged");
    lost.into_iter().for_each(|server| stage.lose_last_words(server));
    lost.into_iter().for_each(|server| stage.restart(server, Disk::Kept));
    (0..4).for_each(|other| stage.sever(founder, other));
    stage.heal();
    (founder, witness, sales.into())
}

#[test]
fn a_founder_fetches_the_committed_sends_that_it_never_held() {
    let (mut stage, [_, _, _, _]) = Stage::of();
    let (founder, witness, sales) = leave_a_founder_behind(&mut stage);
    stage.until_it(founder, "fetching chunks from a witness");
    assert!(!stage.has(founder, sales[0]));
    assert!(stage.status(witness, 0).unwrap().memory_bytes > 800_000);
    // It takes several frames, and each is asked for as soon as the last has come.
    let old = stage.view().id.epoch;
    stage.wait(50 * MS);
    assert_ne!(stage.view().id.epoch, old);

    stage.until_view_of(&[0, 1, 2, 3]);
    assert_eq!(stage.view().origin, Origin::NothingLost);
    assert!(stage.servers().all(|server| sales.iter().all(|&sale| stage.has(server, sale))));
}

#[test]
fn a_founder_whose_witness_dies_before_the_fetch_admits_the_loss() {
    let (mut stage, [_, _, _, _]) = Stage::of();
    let (founder, witness, sales) = leave_a_founder_behind(&mut stage);
    stage.until_it(founder, "fetching chunks from a witness");
    stage.restart(witness, Disk::Kept);
    stage.until_view_of(&[0, 1, 2, 3]);
    assert!(!stage.has(founder, sales[0]));
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

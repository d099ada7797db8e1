//! A successor that was accepted, and never ran, is no reason to say that data may have been lost.

use viewsync_proto::{Delivery, Origin};
use viewsync_sim::{Disk, MS, SECOND};

use crate::stage::Stage;

#[test]
fn one_crash_while_an_evicted_member_rejoins_loses_nothing() {
    let (mut stage, everyone @ [a, b, c]) = Stage::of();
    stage.pause(c, false);
    stage.until_view_of(&[a, b]);
    stage.resume(c);
    stage.until_it(b, "accepted a proposal");
    stage.restart(a, Disk::Kept);
    stage.wait(SECOND);
    stage.until_view_of(&everyone);
    assert_ne!(stage.view().origin, Origin::MayHaveLost, "one crash of three halts the group");
}

/// Returns as the view change begins that admits the third again.
fn readmit(delivery: Delivery) -> (Stage, [usize; 3]) {
    let (mut stage, everyone @ [a, b, c]) = Stage::with(delivery);
    stage.pause(c, false);
    stage.until_view_of(&[a, b]);
    stage.resume(c);
    stage.until_anyone("a learner is ready to be admitted");
    let wedged = stage.count("wedged");
    while stage.count("wedged") == wedged {
        stage.chatter(&[a, b], MS);
    }
    (stage, everyone)
}

#[test]
fn no_one_crash_at_any_moment_of_an_admission_is_said_to_lose_data() {
    for delivery in [Delivery::OnReceipt, Delivery::Safe] {
        for (victim, step, is_heard) in (0..3 * 20 * 2).map(|it| (it % 3, it / 3 % 20, it < 60)) {
            let (mut stage, everyone) = readmit(delivery);
            stage.wait(step as u64 * MS / 2);
            if !is_heard {
                stage.lose_last_words(everyone[victim]);
            }
            stage.restart(everyone[victim], Disk::Kept);
            stage.wait(SECOND);
            stage.until_view_of(&everyone);
            assert_ne!(stage.view().origin, Origin::MayHaveLost, "{victim} after {step} steps");
        }
    }
}

/// The joiner and the coordinator are a majority of the successor, and both crash.
#[test]
fn a_successor_whose_joiner_has_restarted_may_have_run() {
    let (mut stage, everyone @ [a, b, c]) = readmit(Delivery::OnReceipt);
    stage.until_it(b, "accepted a proposal");
    [a, c].into_iter().for_each(|other| stage.mute(other, &[b]));
    stage.until(|stage| stage.view().members.len() == 3);
    let sale = stage.send(a);
    stage.until(|stage| stage.is_committed(0, sale));
    for server in [a, c] {
        stage.lose_last_words(server);
        stage.restart(server, Disk::Kept);
    }
    stage.heal();
    stage.until(|stage| stage.epochs() == 2);
    stage.until_view_of(&everyone);
    assert_eq!(stage.view().origin, Origin::MayHaveLost);
}

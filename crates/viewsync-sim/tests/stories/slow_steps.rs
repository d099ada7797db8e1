//! Steps that each take much of promise 5's five seconds, played together.

use std::time::Duration;

use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS, Micros, Path, SECOND};

use crate::stage::Stage;

/// All but one member restart as a learner is being admitted, and that leaves and asks to join again.
/// Returns how long the group takes to recover, if `meanwhile` happens to one of the others.
fn time_to_recover_beside_a_leaver(meanwhile: impl Fn(&mut Stage, usize)) -> Micros {
    let (mut stage, everyone @ [_, b, c, d, leaver]) = Stage::of();
    stage.restart(leaver, Disk::Kept);
    stage.until_it(leaver, "a learner is ready to be admitted");
    stage.until_anyone("proposed");
    let began = stage.now();
    for server in [b, c, d] {
        stage.lose_last_words(server);
        stage.restart(server, Disk::Kept);
    }
    stage.leave(leaver, 0);
    stage.join(leaver, 0);
    meanwhile(&mut stage, c);
    stage.until(|stage| stage.epochs() > 1);
    let took = stage.now() - began;
    stage.until_view_of(&everyone);
    took
}

/// The second step is a fault of its own, and yet the time is counted from the first.
#[test]
fn a_learners_slow_leave_and_a_founders_lost_round_fit_in_five_seconds_together() {
    let alone = time_to_recover_beside_a_leaver(|_, _| {});
    let together = time_to_recover_beside_a_leaver(|stage, other| {
        stage.until_anyone("began the second round of forming anew");
        stage.leave(other, 0);
        stage.join(other, 0);
    });
    assert!(
        alone > 2 * SECOND && together > alone + SECOND / 2,
        "both steps are slow: {alone} {together}"
    );
    assert!(together < 5 * SECOND, "{together} µs");
}

/// To join the two sides would take 380 splices, and a server carries 256.
#[test]
fn a_view_of_forty_that_is_split_but_for_one_member_goes_on() {
    let (mut stage, ranks) = Stage::of::<40>();
    let (few, rest) = ranks.split_at(19);
    stage.set_paths(few, &rest[1..], Path::Cut);
    stage.send_until_stable(rest[1]);
    for _ in 0..5 {
        stage.wait(SECOND);
        stage.send_until_stable(rest[1]);
    }
    assert!(stage.views().iter().all(|view| rest.iter().all(|it| view.contains(it))));
    stage.heal();
    stage.wait(10 * SECOND);
    stage.until_view_of(&ranks);
}

/// The least patient group says how late a server must be to count as stalled, for all of its groups.
#[test]
fn a_very_impatient_group_keeps_no_other_from_dropping_a_silent_member() {
    for stall in [3, 10, 40].map(|it| it * MS) {
        let mut layout = Layout::plain(3, Delivery::OnReceipt);
        layout.groups.push((vec![0], Delivery::OnReceipt));
        let mut stage = Stage::from::<3>(layout).0;
        let mut file = stage.first_file(1);
        file.evict_after = Duration::from_millis(4);
        stage.set_file(0, 1, Some(file.clone()));
        stage.until(|stage| stage.latest_view(1).is_some_and(|it| *it.configuration == file));
        stage.vanish(2);
        let began = stage.now();
        while stage.views().len() == 1 {
            assert!(stage.now() - began < 5 * SECOND, "with stalls of {stall} µs");
            stage.pause(0, false);
            stage.wait(stall);
            stage.resume(0);
            stage.wait(10 * MS);
        }
    }
}

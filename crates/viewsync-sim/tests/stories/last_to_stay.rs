//! Two members of three leave while the third, which stays, is about to be dropped for lagging.

use viewsync_sim::{MS, Micros, NEVER, SECOND};

use crate::stage::Stage;

fn with_a_laggard() -> (Stage, [usize; 3]) {
    let (mut stage, ranks @ [_, _, c]) = Stage::of();
    stage.set_pace(c, 0, NEVER);
    stage.send(c);
    (stage, ranks)
}

/// A story always runs the same way, so a first run tells when the ballot to drop the laggard begins.
fn time_of_the_ballot() -> Micros {
    let (mut stage, _) = with_a_laggard();
    stage.until_anyone("began a ballot");
    stage.now()
}

fn assert_nothing_is_lost_if_two_leave_at(leave_at: Micros) {
    let (mut stage, [a, b, c]) = with_a_laggard();
    stage.wait(leave_at - stage.now());
    [a, b].into_iter().for_each(|server| stage.leave(server, 0));
    stage.wait(5 * SECOND);
    stage.set_pace(c, 0, 0);
    stage.wait(25 * SECOND);
    [a, b].into_iter().for_each(|server| stage.join(server, 0));
    stage.until_view_of(&[a, b, c]);
    assert_eq!(stage.epochs(), 1, "the halt is needless");
}

#[test]
fn a_laggard_is_kept_if_all_the_others_are_leaving() {
    let ballot_at = time_of_the_ballot();
    (1..=20).for_each(|step| assert_nothing_is_lost_if_two_leave_at(ballot_at - step * MS / 2));
}

/// They have promised as members that stay, so they alone make up the next view.
#[test]
fn two_leaves_lose_nothing_while_the_third_is_being_dropped() {
    assert_nothing_is_lost_if_two_leave_at(time_of_the_ballot() + 5 * MS);
}

//! A view that loses half of its members during a view change has all of its data at the rest.

use viewsync_proto::Origin;
use viewsync_sim::{Disk, MS, SECOND};

use crate::stage::Stage;

fn assert_recovers_whole(mut stage: Stage) {
    stage.wait(10 * SECOND);
    assert_eq!(stage.epochs(), 2, "it waits for an operator: {:?}", stage.obstacle().0);
    assert_eq!(stage.view().origin, Origin::NothingLost);
}

/// A member's application waits for a majority before it takes a view, and a learner's does not.
#[test]
fn a_view_of_two_recovers_beside_a_learner_that_seems_to_be_ahead() {
    let (mut stage, mut members, [x]) = Stage::with_spares::<3, 1>();
    stage.edit(&[0, 1, 2, x]);
    stage.until_it(x, "began to learn");
    let waits = stage.status(x, 0).unwrap().waiting_for;
    let donor = stage.named(&waits)[0].0;
    members.sort_by_key(|it| *it != donor);
    let [_, b, c] = members;
    // So it follows its donor into the view of two, and is not ready to be admitted to that.
    stage.set_pace(x, 0, 20 * MS);
    stage.crash(c);
    stage.until_it(donor, "installed a view");
    stage.lose_last_words(b);
    stage.crash(b);
    stage.wait(SECOND);
    [b, c].into_iter().for_each(|server| stage.start(server, Disk::Kept));
    assert_recovers_whole(stage);
}

/// The survivor has accepted a view that admits a joiner, and the other member comes back with no note.
#[test]
fn a_view_of_two_recovers_although_it_was_admitting_a_joiner() {
    let (mut stage, [a, b], [x]) = Stage::with_spares::<2, 1>();
    stage.edit(&[a, b, x]);
    stage.until_it(a, "accepted a proposal");
    stage.lose_last_words(b);
    stage.restart(b, Disk::Empty);
    assert_recovers_whole(stage);
}

/// The second to die lives just long enough for a survivor to accept a view without the first.
#[test]
fn half_of_a_view_recovers_although_the_other_half_died_one_by_one() {
    let (mut stage, [a, _, c, d]) = Stage::of();
    stage.send_until_stable(a);
    stage.crash(d);
    stage.until_it(a, "accepted a proposal");
    stage.lose_last_words(c);
    stage.restart(c, Disk::Empty);
    stage.start(d, Disk::Empty);
    assert_recovers_whole(stage);
}

//! A cache server with more requests than it can read. The simulator judges every reply, as in any run of the cache.

use viewsync_owners::Stage as AnswerAt;
use viewsync_proto::Delivery;
use viewsync_sim::{Disk, Layout, MS};

use crate::stage::Stage;

fn flood(answer_at: AnswerAt, server: usize, meanwhile: impl Fn(&mut Stage, [usize; 3])) {
    let layout = Layout { cache: Some(answer_at), ..Layout::plain(3, Delivery::OnReceipt) };
    let (mut stage, ranked) = Stage::from(layout);
    stage.flood(ranked[server]);
    stage.wait(600 * MS);
    meanwhile(&mut stage, ranked);
    stage.until(|stage| stage.flooders(ranked[server]).0 == 0);
    assert!(stage.flooders(ranked[server]).1 > 0, "nobody was closed");
    stage.await_buyers().unwrap();
    assert_eq!(stage.orders_of_nobody(), 0, "some ran, although their buyers were told otherwise");
}

#[test]
fn a_connection_that_is_closed_for_overload_is_told_of_exactly_what_ran() {
    for server in 0..2 {
        flood(AnswerAt::Stable, server, |_, _| {});
    }
}

#[test]
fn a_connection_that_is_closed_while_the_owner_changes_is_told_of_exactly_what_ran() {
    for answer_at in [AnswerAt::Stable, AnswerAt::Committed] {
        flood(answer_at, 2, |stage, [first, ..]| stage.restart(first, Disk::Empty));
        flood(answer_at, 2, |stage, [_, second, _]| stage.restart(second, Disk::Empty));
    }
}

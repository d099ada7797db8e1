//! View changes while a distant member is far behind a busy sender.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, MessageId, Path, SECOND};

use crate::stage::Stage;

/// The third member is 40 ms away, and the first has sent more than that path carries, until its
/// share is full. Returns those sends too.
fn with_a_far_member_behind(budget_bytes: usize) -> (Stage, [usize; 3], Vec<MessageId>) {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = budget_bytes);
    layout.wiring.buffer_bytes = 512 << 10;
    let (mut stage, ranks @ [a, _, far]) = Stage::from(layout);
    stage.set_paths(&ranks, &[far], Path::Slow(40 * MS));
    let mut sent = Vec::new();
    for _ in 0..4 * SECOND / (2 * MS) {
        sent.extend(stage.send_bytes(a, 60 << 10, false));
        stage.wait(2 * MS);
    }
    assert_eq!(stage.views().len(), 1);
    (stage, ranks, sent)
}

#[test]
fn a_member_that_is_still_fetching_the_cut_keeps_its_place() {
    let (mut stage, [a, b, far], sent) = with_a_far_member_behind(64 << 20);
    stage.leave(b, 0);
    let last = *sent.last().unwrap();
    stage.until(|stage| stage.outcome(last).is_some());
    assert!(sent.iter().all(|&message| stage.is_stable(message)), "{:?}", stage.outcome(last));
    assert_eq!(stage.views().last().unwrap(), &[a, far]);
}

/// A holder gives one frame for each round trip.
#[test]
#[should_panic(expected = "no view within five seconds")]
fn known_issue_a_long_cut_is_fetched_as_fast_as_the_path_carries_it() {
    let (mut stage, [a, b, far], _) = with_a_far_member_behind(1024 << 20);
    stage.crash(b);
    stage.wait(5 * SECOND);
    assert_eq!(stage.views().last().unwrap(), &[a, far], "no view within five seconds");
}

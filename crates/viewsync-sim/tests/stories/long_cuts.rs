//! View changes while a distant member is far behind a busy sender.

use viewsync_proto::Delivery;
use viewsync_sim::{Layout, MS, MessageId, Path, SECOND};

use crate::stage::Stage;

/// What a path holds at once. Over 40 ms these carry 12 and 1.6 MB a second.
const WIDE: usize = 512 << 10;
const THIN: usize = 64 << 10;

/// The third member is 40 ms away, and the first has sent more than that path carries, until its
/// share is full. Returns those sends too.
fn with_a_far_member_behind(
    budget_bytes: usize,
    path_bytes: usize,
) -> (Stage, [usize; 3], Vec<MessageId>) {
    let mut layout = Layout::plain(3, Delivery::OnReceipt);
    layout.servers.iter_mut().for_each(|server| server.group_budget_bytes = budget_bytes);
    layout.wiring.buffer_bytes = path_bytes;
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
    let (mut stage, [a, b, far], sent) = with_a_far_member_behind(256 << 20, WIDE / 2);
    stage.leave(b, 0);
    let last = *sent.last().unwrap();
    stage.until(|stage| stage.outcome(last).is_some());
    assert!(sent.iter().all(|&message| stage.is_stable(message)), "{:?}", stage.outcome(last));
    assert_eq!(stage.views().last().unwrap(), &[a, far]);
}

#[test]
fn a_long_cut_is_fetched_as_fast_as_the_path_carries_it() {
    let (mut stage, [a, b, far], _) = with_a_far_member_behind(1024 << 20, WIDE);
    stage.crash(b);
    stage.wait(5 * SECOND);
    assert_eq!(stage.views().last().unwrap(), &[a, far], "no view within five seconds");
}

/// A sender's share is not limited by what the slowest member can take in a few seconds.
#[test]
#[should_panic(expected = "no view within five seconds")]
// known issue: A thin link delays a view
fn known_issue_a_view_comes_in_time_however_thin_the_path_to_a_survivor() {
    let (mut stage, [a, b, far], _) = with_a_far_member_behind(256 << 20, THIN);
    stage.crash(b);
    stage.wait(5 * SECOND);
    assert_eq!(stage.views().last().unwrap(), &[a, far], "no view within five seconds");
}

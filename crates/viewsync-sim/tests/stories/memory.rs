//! Promise 6, across view changes, and when too many applications are stuck for any to be evicted.
//!
//! The oracle checks the budget at every step.

use viewsync_proto::MAX_MESSAGE_BYTES;
use viewsync_sim::{Disk, MS, SECOND};

use crate::stage::Stage;

const BUDGET_BYTES: usize = 1 << 20;
const STUCK: u64 = 1_000_000 * SECOND;

/// Sends all that this member is allowed to.
fn flood(stage: &mut Stage, server: usize) {
    for _ in 0..50 {
        while stage.send_bytes(server, 1_000, false).is_ok() {}
        stage.wait(5 * MS);
    }
}

/// Restarts a server, and waits out its probation and any stuck donors. False if it is not taken back.
fn comes_back(stage: &mut Stage, server: usize) -> bool {
    stage.restart(server, Disk::Kept);
    (0..1_000).any(|_| {
        stage.wait(SECOND);
        stage.number_at(server).is_some()
    })
}

fn recovers(stage: &mut Stage, everyone: &[usize]) {
    everyone.iter().for_each(|&server| stage.set_pace(server, 0, 0));
    stage.wait(30 * SECOND);
    stage.until_view_of(everyone);
    everyone.iter().for_each(|&server| _ = stage.send_until_stable(server));
}

#[test]
fn a_server_in_a_crash_loop_gets_no_new_share_of_the_window() {
    let (mut stage, everyone @ [a, b, _, d]) = Stage::with_budget(BUDGET_BYTES);
    [a, b].into_iter().for_each(|server| stage.set_pace(server, 0, STUCK));
    for _ in 0..30 {
        flood(&mut stage, d);
        assert!(comes_back(&mut stage, d));
    }
    recovers(&mut stage, &everyone);
}

#[test]
fn shares_do_not_grow_as_the_view_shrinks_around_a_stuck_application() {
    let (mut stage, ranks) = Stage::with_budget::<9>(BUDGET_BYTES);
    ranks.into_iter().for_each(|server| stage.set_pace(server, 0, STUCK));
    for &server in ranks[2..].iter().rev() {
        flood(&mut stage, server);
        stage.crash(server);
        stage.wait(SECOND);
    }
    ranks[..2].iter().for_each(|&server| flood(&mut stage, server));
    // One view's window is a quarter of the budget, and its share of it is all that anyone has had.
    let held = stage.status(ranks[0], 0).unwrap().memory_bytes as usize;
    assert!(held < BUDGET_BYTES / 3, "{held} bytes");
}

#[test]
fn a_stuck_member_gives_up_its_place_before_views_fill_its_budget() {
    let (mut stage, everyone @ [a, b, _, d]) = Stage::with_budget(BUDGET_BYTES);
    [a, b].into_iter().for_each(|server| stage.set_pace(server, 0, STUCK));
    // Two views for each restart, of at least 300 bytes each.
    let stuck = stage.status(a, 0).unwrap().me;
    let is_kept = |_: &usize| comes_back(&mut stage, d) && stage.status(a, 0).unwrap().me == stuck;
    let restarts = (0..BUDGET_BYTES / 600).take_while(is_kept).count();
    assert!((100..BUDGET_BYTES / 600).contains(&restarts), "{restarts} restarts");
    assert_eq!(stage.status(a, 0).unwrap().me, None);
    (restarts..BUDGET_BYTES / 600).for_each(|_| assert!(comes_back(&mut stage, d)));
    recovers(&mut stage, &everyone);
}

fn changes_view_under_the_largest_messages<const N: usize>(budget_bytes: usize) {
    let (mut stage, ranks) = Stage::with_budget::<N>(budget_bytes);
    for millisecond in 0..130 {
        if millisecond == 30 {
            stage.crash(ranks[N - 1]);
        }
        for server in ranks {
            while stage.is_running(server)
                && stage.send_bytes(server, MAX_MESSAGE_BYTES, false).is_ok()
            {}
        }
        stage.wait(MS);
    }
    assert_eq!(stage.view().members.len(), N - 1);
}

#[test]
fn a_closed_view_that_overshoots_is_freed_as_soon_as_the_next_is_stable() {
    changes_view_under_the_largest_messages::<9>(BUDGET_BYTES);
}

#[test]
fn forty_members_keep_a_budget_of_8_mib_across_a_view_change() {
    changes_view_under_the_largest_messages::<40>(8 * BUDGET_BYTES);
}

/// A sender whose last chunk is stable sends in the next view at once, before the others have heard so.
#[test]
fn a_sender_overshoots_its_share_by_only_one_message() {
    changes_view_under_the_largest_messages::<40>(8 * BUDGET_BYTES);
    changes_view_under_the_largest_messages::<40>(BUDGET_BYTES);
}

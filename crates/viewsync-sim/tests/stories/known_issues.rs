//! Promises that are still broken. Each story asserts the promise and is expected to fail, so it fails
//! the suite once its bug is fixed. The README lists them under "Known issues".

use viewsync_sim::{MS, Micros, Path};

use crate::stage::Stage;

/// How long a healthy sender's last send takes to be committed, after some seconds of sending.
fn time_to_commit_beside_a_slow_member(slow_rank: usize, delay: Micros) -> Micros {
    let (mut stage, ranks) = Stage::of::<12>();
    stage.set_paths(&[ranks[slow_rank]], &ranks, Path::Slow(delay));
    for _ in 0..2_000 {
        stage.send(ranks[1]);
        stage.wait(5 * MS);
    }
    let (sent_at, message) = (stage.now(), stage.send(ranks[1]));
    while !stage.is_committed(0, message) {
        stage.send(ranks[1]);
        stage.wait(5 * MS);
    }
    stage.now() - sent_at
}

/// A sender's patience with the hubs grows to fit the round trip to its own.
#[test]
#[should_panic(expected = "a slow hub delays commits")]
fn known_issue_a_slow_hub_delays_no_commit() {
    const DELAY: Micros = 40 * MS;
    assert!(time_to_commit_beside_a_slow_member(11, DELAY) < DELAY, "the control");
    assert!(time_to_commit_beside_a_slow_member(0, DELAY) < 2 * DELAY, "a slow hub delays commits");
}

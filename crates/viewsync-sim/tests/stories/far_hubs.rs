//! Large views with a member that is slow to reach, but not so slow that it is evicted.

use viewsync_sim::{MS, Micros, Path, SECOND};

use crate::stage::Stage;

const CALLED: &str = "called for the rows, since its hub is far away";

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

/// Nothing stalls, since a sender's patience with the hubs grows to fit the round trip to its own.
#[test]
fn a_slow_hub_delays_no_commit() {
    const DELAY: Micros = 40 * MS;
    assert!(time_to_commit_beside_a_slow_member(11, DELAY) < DELAY, "the control");
    assert!(time_to_commit_beside_a_slow_member(0, DELAY) < 2 * DELAY, "a slow hub delays commits");
}

#[test]
fn no_slow_member_delays_the_commits_of_any_other_however_seldom_it_sends() {
    for (slow, delay) in [(0, 10 * MS), (0, 80 * MS), (1, 10 * MS), (1, 40 * MS)] {
        let (mut stage, ranks) = Stage::of::<12>();
        stage.set_paths(&[ranks[slow]], &ranks, Path::Slow(delay));
        for sender in [2, 4, 5, 11].map(|it| ranks[it]) {
            for _ in 0..3 {
                stage.send(sender);
                stage.wait(SECOND);
            }
            let (sent_at, message) = (stage.now(), stage.send(sender));
            stage.until(|stage| stage.is_committed(0, message));
            assert!(stage.now() - sent_at < 10 * MS, "rank {slow} is {delay} µs away");
        }
        assert_eq!(stage.views().len(), 1);
    }
}

#[test]
fn a_view_goes_back_to_the_hubs_once_its_root_is_near_again() {
    let (mut stage, ranks @ [root, sender, ..]) = Stage::of::<12>();
    stage.set_paths(&[root], &ranks, Path::Slow(40 * MS));
    stage.chatter(&[sender], 3 * SECOND);
    let before = stage.count("went back to the hubs");
    stage.chatter(&[sender], 3 * SECOND);
    assert_eq!(stage.count("went back to the hubs"), before);
    stage.heal();
    // A call, and its end, travel only with the traffic.
    stage.chatter(&[sender], 3 * SECOND);
    assert_eq!(stage.count("went back to the hubs"), before + 12);
}

#[test]
fn no_hub_is_far_in_a_view_that_is_slow_all_over_nor_for_having_paused() {
    let (mut stage, ranks @ [root, sender, ..]) = Stage::of::<12>();
    for _ in 0..5 {
        stage.pause(root, false);
        stage.chatter(&[sender], 150 * MS);
        stage.resume(root);
        stage.chatter(&[sender], SECOND);
    }
    stage.set_paths(&ranks, &ranks, Path::Slow(40 * MS));
    stage.chatter(&[sender], 5 * SECOND);
    assert_eq!(stage.count(CALLED), 0);
}

//! Paths that lose a few of their packets.

use viewsync_proto::Transport;
use viewsync_sim::{MS, Path, SECOND};

use crate::stage::Stage;

/// Parity begins after the first loss. If that hits a ping or an answer, as it does in about one play of four, no send
/// waits for TCP.
#[test]
fn light_loss_delays_sends_and_shows_only_in_the_retransmissions_of_its_path() {
    let is_delayed = |&play: &u64| {
        let (mut stage, [a, b, c]) = Stage::of();
        stage.wait(play * 370 * MS);
        stage.set_paths(&[a], &[b], Path::Lossy(30));
        let views = stage.views().len();
        let slowest = (0..300).map(|_| stage.time_to_stable(a)).max().unwrap();
        assert!(slowest < SECOND, "{slowest} µs");
        assert_eq!(stage.views().len(), views);
        let lossy = stage.tcp_counts(a, b);
        assert!(lossy.retransmissions < lossy.segments / 10, "{lossy:?}");
        assert_eq!(stage.tcp_counts(a, c).retransmissions, 0);
        slowest >= 20 * MS && lossy.retransmissions > 0
    };
    let delayed = (0..40).filter(is_delayed).count();
    assert!(delayed > 20, "{delayed} of 40");
}

#[test]
fn once_a_path_has_lost_packets_parity_spares_sends_the_wait_for_tcp() {
    let (mut stage, all @ [a, _, _]) = Stage::of();
    stage.set_paths(&all, &all, Path::Lossy(20));
    (0..500).for_each(|_| _ = stage.time_to_stable(a));
    assert!(stage.peers(a).iter().all(|it| it.transport == Transport::Datagrams));
    let late = (0..500).filter(|_| stage.time_to_stable(a) >= 20 * MS).count();
    assert!(late <= 2, "{late} of 500");
}

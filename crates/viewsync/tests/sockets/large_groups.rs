//! A busy group of ten or more, whose waves go through relays.

use std::time::Duration;

use tokio::task::JoinSet;
use viewsync::{MAX_MESSAGE_BYTES, Outcome};

use crate::harness::*;

const NAMES: [&str; 10] = ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];

/// Has every replica send these messages one after another, so that waves follow each other closely.
async fn chatter(replicas: &[Replica], numbers: std::ops::Range<u64>) {
    let mut senders = JoinSet::new();
    for replica in replicas {
        let (group, numbers) = (replica.group.clone(), numbers.clone());
        senders.spawn(async move {
            for number in numbers {
                let receipt = group.send(&numbered(number, 100)).await.unwrap();
                assert_eq!(receipt.await, Outcome::Stable);
            }
        });
    }
    soon(senders.join_all()).await;
}

#[tokio::test]
async fn no_socket_is_left_unread_or_unwritten_as_traffic_comes_and_goes() {
    for cluster in [Cluster::of(&NAMES), Cluster::of(&NAMES).with_tls()] {
        let mut cluster = cluster.with_settings(30_000, 64);
        let replicas: [Replica; 10] = cluster.form().await;
        let (bulk, view) = (&replicas[9], replicas[9].story().view);
        for round in 0..6 {
            // The large messages take many reads each, and fill the sockets that they go through.
            tokio::join!(
                chatter(&replicas[..9], 20 * round..20 * (round + 1)),
                bulk.send_stable(8 * round..8 * (round + 1), MAX_MESSAGE_BYTES),
            );
            tokio::time::sleep(Duration::from_millis(10 * round)).await;
        }
        for story in replicas.iter().map(Replica::story) {
            NAMES[..9].iter().for_each(|sender| story.assert_has(sender, 120));
            story.assert_has("j", 48);
            assert_eq!(story.view, view);
        }
    }
}

#[tokio::test]
async fn a_socket_that_is_closed_under_load_is_noticed() {
    for cluster in [Cluster::of(&NAMES), Cluster::of(&NAMES).with_tls()] {
        // Silence alone would take longer than the test may.
        let mut cluster = cluster.with_settings(600_000, 64);
        let replicas: [Replica; 10] = cluster.form().await;
        let crash = async {
            replicas[9].until(|story| story.numbers_from("a").len() >= 20).await;
            cluster.crash("j");
        };
        tokio::join!(chatter(&replicas[..9], 0..60), crash);
        for replica in &replicas[..9] {
            replica.view_of(&NAMES[..9]).await;
            NAMES[..9].iter().for_each(|sender| replica.story().assert_has(sender, 60));
        }
    }
}

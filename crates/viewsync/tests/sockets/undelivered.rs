//! An asker sends a request again if it is called not delivered, so that must never be said wrongly.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::task::JoinSet;
use viewsync::{AskError, Channel, Inbox, MAX_MESSAGE_BYTES};

use crate::harness::*;

const ROUNDS: usize = 2;

/// What became of the requests, by number.
#[derive(Default)]
struct Tally {
    last: AtomicU64,
    answered: AtomicU64,
    seen: Mutex<Vec<u64>>,
    undelivered: Mutex<HashSet<u64>>,
}

impl Tally {
    async fn more_are_answered(&self) {
        let enough = self.answered.load(Relaxed) + 50;
        eventually(|| self.answered.load(Relaxed) >= enough).await;
    }
}

/// Some requests are large, so that writes end inside them and others wait behind.
async fn keep_asking(channel: Channel, tally: Arc<Tally>) {
    let to = "b".parse().unwrap();
    loop {
        let number = tally.last.fetch_add(1, Relaxed);
        let mut payload = number.to_le_bytes().to_vec();
        payload.resize(if number.is_multiple_of(2) { MAX_MESSAGE_BYTES } else { 8 }, 0);
        match channel.ask(&to, payload).await {
            Ok(_) => _ = tally.answered.fetch_add(1, Relaxed),
            Err(AskError::NotDelivered) => _ = tally.undelivered.lock().unwrap().insert(number),
            Err(_) => {}
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// Replies come late, so that each reset finds requests that have been seen and not answered.
async fn keep_answering(mut inbox: Inbox, tally: Arc<Tally>) {
    while let Some(request) = inbox.next().await {
        let number = u64::from_le_bytes(request.payload[..8].try_into().unwrap());
        tally.seen.lock().unwrap().push(number);
        tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(10)).await;
            request.reply("");
        });
    }
}

#[tokio::test]
async fn no_request_is_both_seen_and_called_not_delivered_through_resets_cuts_and_relays() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_tls().with_proxies();
    let _replicas = cluster.form::<3>().await;
    let (tally, mut tasks) = (Arc::new(Tally::default()), JoinSet::new());
    tasks.spawn(keep_answering(cluster.server("b").channel("x").1, tally.clone()));
    let (channel, _) = cluster.server("a").channel("x");
    for _ in 0..40 {
        tasks.spawn(keep_asking(channel.clone(), tally.clone()));
    }
    let reset_often = async || {
        for _ in 0..3 {
            tally.more_are_answered().await;
            cluster.reset_connections();
        }
        tally.more_are_answered().await;
    };
    for _ in 0..ROUNDS {
        reset_often().await;
        cluster.cut_path("a", "b");
        eventually(|| cluster.relay_between("a", "b").is_some()).await;
        // What the cut holds back arrives after its connection has been replaced.
        tally.more_are_answered().await;
        cluster.heal();
        eventually(|| cluster.relay_between("a", "b").is_none()).await;
    }
    reset_often().await;

    let (seen, undelivered) = (tally.seen.lock().unwrap(), tally.undelivered.lock().unwrap());
    assert_eq!(seen.iter().find(|it| undelivered.contains(it)), None);
    assert_eq!(HashSet::<&u64>::from_iter(seen.iter()).len(), seen.len(), "one arrived twice");
}

//! Crashing, joining, leaving, and being cut off.

use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use viewsync::{Change, Event, Events, Group, Origin, Outcome, Refusal, SendError, Server};

use crate::harness::*;

const ALL: [&str; 3] = ["a", "b", "c"];

fn last_change(cluster: &Cluster, name: &str) -> Vec<(String, Change)> {
    let changes = cluster.status(name).recent_views.pop().unwrap().changes;
    changes.into_iter().map(|(server, change)| (server.to_string(), change)).collect()
}

/// A member in its first view, whose events nobody reads from then on.
async fn join_bare(cluster: &Cluster, name: &'static str) -> (Server, Group, Events) {
    let server = Server::start(cluster.fleet_of(name), name).await.unwrap();
    let (group, mut events) = server.join(GROUP).unwrap();
    while !matches!(soon(events.next()).await.unwrap(), Event::View { .. }) {}
    (server, group, events)
}

#[tokio::test]
async fn a_first_start_needs_the_whole_roster_and_refuses_sends_until_then() {
    let mut cluster = Cluster::of(&ALL);
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    assert!(still_pending(a.until(|story| story.view.is_some())).await);
    assert_eq!(a.group.send(b"early").await.unwrap_err(), SendError::Refused(Refusal::NotMember));
    let _c = cluster.start("c").await;
    assert_eq!(a.view_of(&ALL).await.origin, Origin::FirstStart);
    assert_eq!(a.story().events, ["reset", "view"]);
}

#[tokio::test]
async fn a_crash_is_recognised_as_one_also_by_dns_name_and_over_tls() {
    let by_name = Cluster::of(&ALL);
    let ports = ALL.map(|name| (name, by_name.address(name).port()));
    let by_name = by_name.with(move |fleet| {
        ports.iter().fold(fleet, |fleet, (name, port)| {
            fleet
                .server(name, format!("localhost:{port}"))
                .listen(name, format!("127.0.0.1:{port}"))
        })
    });
    for mut cluster in [Cluster::of(&ALL), by_name, Cluster::of(&ALL).with_tls()] {
        let [a, b, c] = cluster.form().await;
        cluster.crash("a");
        b.send_stable(0..100, 100).await;
        c.view_of(&["b", "c"]).await;
        c.story().assert_has("b", 100);
        assert_eq!(last_change(&cluster, "c"), [("a".to_owned(), Change::Crashed)]);

        // The handles of a server whose runtime has gone say so, and do not hang.
        assert!(a.until(|story| story.saw("ended")).await.saw("excluded"));
        assert_eq!(a.group.send(b"").await.unwrap_err(), SendError::Refused(Refusal::NotMember));
    }
}

#[tokio::test]
async fn a_restarted_server_gets_the_snapshot_and_then_what_was_sent_meanwhile() {
    let mut cluster = Cluster::of(&ALL);
    let [a, b, _] = cluster.form().await;
    cluster.crash("c");
    a.send_stable(0..3000, 1000).await;

    for donor in [&a, &b] {
        donor.withhold_snapshots(true);
    }
    let c = cluster.start("c").await;
    eventually(|| [&a, &b].iter().any(|donor| donor.story().saw("snapshot wanted"))).await;
    a.send_stable(3000..4000, 1000).await;
    for donor in [&a, &b] {
        donor.withhold_snapshots(false);
    }
    c.view_of(&ALL).await;
    a.send_stable(4000..4010, 1000).await;

    c.story().assert_has("a", 4010);
    assert_eq!(c.story().events, ["reset", "part", "end", "replay", "view", "message"]);
}

#[tokio::test]
async fn a_leaver_loses_no_send_and_can_join_again() {
    let mut cluster = Cluster::of(&ALL);
    let [a, b, _c] = cluster.form().await;
    let receipts: Vec<_> = (0..500).map(|n| a.group.try_send(&numbered(n, 100)).unwrap()).collect();
    soon(a.group.leave()).await;
    assert!(receipts.iter().all(|receipt| receipt.peek().is_some()));
    let events = a.until(|story| story.saw("ended")).await.events;
    assert!(events.ends_with(&["excluded", "snapshot wanted", "ended"]));
    b.view_of(&["b", "c"]).await;
    b.story().assert_has("a", 500);
    assert_eq!(last_change(&cluster, "b"), [("a".to_owned(), Change::Left)]);

    let again = Replica::join(cluster.server("a"), GROUP);
    again.view_of(&ALL).await;
    again.story().assert_has("a", 500);
}

#[tokio::test]
async fn dropping_every_handle_leaves_and_frees_the_port() {
    let mut cluster = Cluster::of(&ALL);
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    let (server, group, events) = join_bare(&cluster, "c").await;
    a.view_of(&ALL).await;

    let unread = a.group.try_send(b"never read by c").unwrap();
    drop((server, group, events));
    a.view_of(&["a", "b"]).await;
    assert_eq!(soon(unread).await, Outcome::Stable);
    assert_eq!(last_change(&cluster, "a"), [("c".to_owned(), Change::Left)]);
    eventually(|| std::net::TcpStream::connect(cluster.address("c")).is_err()).await;
}

#[tokio::test]
async fn a_minority_refuses_sends_and_rejoins_once_the_cut_heals() {
    let mut cluster = Cluster::of(&ALL).with_proxies();
    let [a, b, _c] = cluster.form().await;
    let view = a.story().view.unwrap().id;
    cluster.cut_off("a");
    let (mut doubtful, barrier) = (a.group.try_send(b"lost").unwrap(), a.group.barrier(view));
    assert_eq!(soon(&mut doubtful).await, Outcome::InDoubt);
    assert_eq!(soon(barrier).await, Err(Refusal::Minority));
    a.until(|story| story.saw("minority")).await;
    assert_eq!(a.group.send(b"no").await.unwrap_err(), SendError::Refused(Refusal::Minority));

    b.view_of(&["b", "c"]).await;
    b.send_stable(0..100, 100).await;
    cluster.heal();
    assert_eq!(soon(doubtful.resolved()).await, Outcome::InDoubt);
    let story = a.until(|story| story.saw("excluded") && story.servers() == ALL).await;
    assert_eq!(story.messages, b.story().messages);
    assert!(!story.messages.contains_key("a"));
}

#[tokio::test]
async fn doubt_is_resolved_when_the_majority_comes_back() {
    let mut cluster = Cluster::of(&["a", "b"]).with_proxies();
    let [a, b] = cluster.form().await;
    cluster.cut_off("a");
    let mut receipt = a.group.try_send(&numbered(0, 8)).unwrap();
    assert_eq!(soon(&mut receipt).await, Outcome::InDoubt);
    assert!(still_pending(receipt.resolved()).await);
    assert_eq!(soon(receipt.committed()).await, Err(viewsync::Uncommitted::InDoubt));
    assert!(still_pending(receipt.commit_resolved()).await);
    cluster.heal();
    assert_eq!(soon(receipt.commit_resolved()).await, Ok(()));
    assert_eq!(soon(receipt.resolved()).await, Outcome::Stable);
    assert_eq!(receipt.peek(), Some(Outcome::Stable));
    b.story().assert_has("a", 1);
}

#[tokio::test]
async fn a_committed_send_stays_so_in_a_minority_and_reaches_the_founder_of_the_next_epoch() {
    let mut cluster = Cluster::of(&["a", "b"]).with_proxies();
    let [a, b] = cluster.form().await;
    let old = a.story().view.unwrap().id;
    a.send_stable(0..1, 8).await;
    b.set_paused(true);
    let receipts: Vec<_> =
        (1..=3).map(|n| a.group.try_send(&numbered(n, 100_000)).unwrap()).collect();
    let mut receipt = receipts[2].clone();
    assert_eq!(soon(receipt.committed()).await, Ok(()));
    assert_eq!(receipt.peek(), None);
    cluster.cut_off("a");
    assert_eq!(soon(&mut receipt).await, Outcome::InDoubt);
    assert_eq!(soon(receipt.committed()).await, Ok(()));

    cluster.crash("a");
    cluster.heal();
    let a = cluster.start("a").await;
    eventually(|| cluster.status("b").view.is_some_and(|view| view.id.epoch > old.epoch)).await;
    b.set_paused(false);
    for replica in [a, b] {
        let in_new_epoch = |story: &Story| story.view.iter().any(|view| view.id.epoch > old.epoch);
        let story = replica.until(in_new_epoch).await;
        assert_eq!(story.view.as_ref().unwrap().origin, viewsync::Origin::NothingLost);
        story.assert_has("a", 4);
    }
}

#[tokio::test]
async fn an_application_that_stops_reading_is_evicted_and_comes_back_whole() {
    let mut cluster = Cluster::of(&ALL);
    let [a, _b, c] = cluster.form().await;
    c.set_paused(true);
    a.send_stable(0..100, 100).await;
    assert_eq!(last_change(&cluster, "a"), [("c".to_owned(), Change::Lagging)]);
    c.set_paused(false);
    c.until(|story| story.saw("excluded") && story.servers() == ALL).await.assert_has("a", 100);
}

#[tokio::test]
async fn after_a_majority_restarts_the_survivor_founds_a_new_epoch_with_its_state() {
    let mut cluster = Cluster::of(&ALL);
    let [a, _b, _c] = cluster.form().await;
    let old = a.story().view.unwrap().id;
    a.send_stable(0..100, 100).await;
    for name in ["b", "c"] {
        cluster.crash(name);
    }
    let (b, c) = (cluster.start("b").await, cluster.start("c").await);
    for replica in [b, c, a].iter() {
        let in_new_epoch = |story: &Story| story.view.iter().any(|view| view.id.epoch > old.epoch);
        let story = replica.until(|story| in_new_epoch(story) && story.servers() == ALL).await;
        story.assert_has("a", 100);
    }
}

#[tokio::test]
async fn dropping_the_events_with_an_own_send_unread_leaves_without_an_eviction() {
    let mut cluster = Cluster::of(&ALL);
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    let (_server, group, events) = join_bare(&cluster, "c").await;
    a.view_of(&ALL).await;

    group.try_send(b"never read by its sender").unwrap();
    drop(events);
    a.view_of(&["a", "b"]).await;
    assert_eq!(last_change(&cluster, "a"), [("c".to_owned(), Change::Left)]);
}

#[tokio::test]
async fn an_application_that_blocks_its_servers_thread_is_evicted() {
    let mut cluster = Cluster::of(&ALL);
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    let fleet = cluster.fleet_of("c");
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    let blocking = async move {
        let server = Server::start(fleet, "c").await.unwrap();
        let (_group, mut events) = server.join(GROUP).unwrap();
        while let Some(event) = events.next().await {
            // The server gets the thread too seldom to keep time, but too often to be silent.
            if matches!(event, Event::Message { .. })
                && ended.recv_timeout(Duration::from_millis(20)) != Err(RecvTimeoutError::Timeout)
            {
                break;
            }
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    std::thread::spawn(move || runtime.block_on(blocking));

    a.view_of(&ALL).await;
    a.send_stable(0..5000, 16).await;
    assert_eq!(a.story().view.as_ref().unwrap().members.len(), 2);
}

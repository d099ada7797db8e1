//! Sending, stability and the order of messages.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::Duration;

use viewsync::{Delivery, Event, MAX_MESSAGE_BYTES, Outcome, Refusal, SendError, Server};

use crate::harness::*;

/// For tests in which a member is stuck on purpose, and must not be evicted for it.
const NO_EVICTION_MS: u64 = 30_000;

#[tokio::test]
async fn stable_messages_are_everywhere_in_each_senders_order() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let [a, b, c] = cluster.form().await;
    tokio::join!(
        a.send_stable(0..20_000, 8),
        b.send_stable(0..2000, 5000),
        c.send_stable(0..40, MAX_MESSAGE_BYTES),
    );
    assert_eq!(soon(a.group.try_send(b"").unwrap()).await, Outcome::Stable);
    for replica in [a, b, c] {
        let mut story = replica.story();
        assert_eq!(story.messages.get_mut("a").unwrap().pop().unwrap(), "");
        for (from, count) in [("a", 20_000), ("b", 2000), ("c", 40)] {
            story.assert_has(from, count);
        }
    }
}

#[tokio::test]
async fn resets_lose_and_repeat_nothing() {
    for cluster in [Cluster::of(&["a", "b", "c"]), Cluster::of(&["a", "b", "c"]).with_tls()] {
        let mut cluster = cluster.with_proxies().with_settings(10_000, 64);
        let [a, b, c] = cluster.form().await;
        let view = a.story().view;
        let (mut sent, mut resets) = (0, 0);
        while resets < 30 {
            let numbers = sent..sent + 300;
            sent = numbers.end;
            let reset = async {
                tokio::time::sleep(Duration::from_millis(sent / 300 % 4)).await;
                cluster.reset_connections()
            };
            let senders = (a.send_stable(numbers.clone(), 3000), b.send_stable(numbers, 20));
            resets += tokio::join!(senders.0, senders.1, reset).2;
        }
        for replica in [a, b, c] {
            let story = replica.story();
            story.assert_has("a", sent);
            story.assert_has("b", sent);
            assert_eq!(story.view, view);
        }
    }
}

#[tokio::test]
async fn a_message_is_stable_only_once_every_application_has_acknowledged_it() {
    let mut cluster = Cluster::of(&["a", "b"]).with_settings(NO_EVICTION_MS, 64);
    let a = cluster.start("a").await;
    let server = cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
    let (group, mut events) = server.join(GROUP).unwrap();
    while !matches!(soon(events.next()).await.unwrap(), Event::View { .. }) {}
    assert!(events.try_next().is_none());
    a.view_of(&["a", "b"]).await;

    let mut first = a.group.try_send(b"first").unwrap();
    assert!(matches!(soon(events.next()).await, Some(Event::Message { payload: b"first", .. })));
    assert!(still_pending(&mut first).await);
    assert!(events.try_next().is_none());
    assert_eq!(soon(first).await, Outcome::Stable);

    a.group.try_send(b"second").unwrap();
    let mut third = a.group.try_send(b"third").unwrap();
    let (second_mark, _) = soon(events.read_ahead()).await.unwrap();
    let (third_mark, _) = soon(events.read_ahead()).await.unwrap();
    assert!(events.try_read_ahead().is_none());
    group.acknowledge(second_mark);
    assert!(still_pending(&mut third).await);
    group.acknowledge(third_mark);
    assert_eq!(soon(&mut third).await, Outcome::Stable);
    assert_eq!(third.peek(), Some(Outcome::Stable));
}

#[tokio::test]
async fn a_mark_from_another_server_in_the_same_process_acknowledges_nothing() {
    let mut cluster = Cluster::of(&["a", "b"]).with_settings(NO_EVICTION_MS, 64);
    let a = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let b = cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
    let [(at_a, mut from_a), (at_b, mut from_b)] = [&a, &b].map(|it| it.join(GROUP).unwrap());
    let take_a_view = async |events: &mut viewsync::Events| {
        while !matches!(soon(events.next()).await.unwrap(), Event::View { .. }) {}
        assert!(events.try_next().is_none());
    };
    tokio::join!(take_a_view(&mut from_a), take_a_view(&mut from_b));

    let mut sent = at_a.try_send(b"sold").unwrap();
    let (mark_of_a, _) = soon(from_a.read_ahead()).await.unwrap();
    let (mark_of_b, _) = soon(from_b.read_ahead()).await.unwrap();
    [&at_a, &at_b].into_iter().for_each(|group| group.acknowledge(mark_of_a));
    assert!(still_pending(&mut sent).await);
    at_b.acknowledge(mark_of_b);
    assert_eq!(soon(sent).await, Outcome::Stable);
}

#[tokio::test]
async fn a_full_queue_keeps_the_order_of_calls_and_a_cancelled_send_sends_nothing() {
    let mut cluster = Cluster::of(&["a", "b"]).with_settings(NO_EVICTION_MS, 1);
    let [a, b] = cluster.form().await;
    b.set_paused(true);
    let mut sent = 0;
    let mut fill = async || {
        while !still_pending(a.group.send(&numbered(sent, 10_000))).await {
            sent += 1;
        }
    };
    fill().await;
    // A busy sender is soon granted the shared half of the window, and then there is no more.
    tokio::time::sleep(Duration::from_secs(1)).await;
    fill().await;
    assert_eq!(a.group.try_send(b"no room").unwrap_err(), SendError::Full);
    assert!(still_pending(a.group.room()).await);
    assert!(cluster.status("a").memory_bytes <= 1 << 20);

    let messages = [numbered(sent, 8), numbered(u64::MAX, 8), numbered(sent + 1, 8)];
    let [mut first, mut cancelled, mut second] =
        messages.each_ref().map(|m| Box::pin(a.group.send(m)));
    for send in [&mut first, &mut cancelled, &mut second] {
        assert!(send.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    }
    drop(cancelled);
    b.set_paused(false);
    soon(a.group.room()).await;
    let (second, first) = soon(async { tokio::join!(biased; second, first) }).await;
    assert_eq!(soon(first.unwrap()).await, Outcome::Stable);
    assert_eq!(soon(second.unwrap()).await, Outcome::Stable);
    b.story().assert_has("a", sent + 2);
}

#[tokio::test]
async fn cancelling_next_loses_no_event() {
    let cluster = Cluster::of(&["a"]);
    let (group, mut events) =
        Server::start(cluster.fleet_of("a"), "a").await.unwrap().join(GROUP).unwrap();
    while !matches!(soon(events.next()).await.unwrap(), Event::View { .. }) {}
    let (mut sent, mut received, mut cancelled) = (0, 0, 0);
    while received < 5000 {
        if let std::task::Poll::Ready(event) =
            pin!(events.next()).poll(&mut Context::from_waker(Waker::noop()))
        {
            let Some(Event::Message { payload, .. }) = event else { panic!("{event:?}") };
            assert_eq!(payload, numbered(received, 8));
            received += 1;
            continue;
        }
        cancelled += 1;
        for _ in 0..cancelled % 7 {
            sent += u64::from(group.try_send(&numbered(sent, 8)).is_ok());
        }
        tokio::task::yield_now().await;
    }
    assert!(cancelled > 0);
}

#[tokio::test]
async fn a_task_that_sends_without_pause_does_not_starve_its_server() {
    let cluster = Cluster::of(&["a"]);
    let server = Server::start(cluster.fleet_of("a"), "a").await.unwrap();
    let a = Replica::join(&server, GROUP);
    // One thread: the group can form only if these refusals let other tasks run.
    let started = std::time::Instant::now();
    while a.group.send(b"me?").await.is_err() {
        assert!(started.elapsed() < Duration::from_secs(60));
    }
}

#[tokio::test]
async fn tied_sends_and_barriers_hold_only_in_their_view() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let [a, b, _c] = cluster.form().await;
    let old = a.story().view.unwrap().id;
    assert_eq!(soon(a.group.barrier(old)).await, Ok(()));
    assert_eq!(soon(a.group.send_in(old, &numbered(0, 8)).await.unwrap()).await, Outcome::Stable);

    cluster.crash("c");
    let new = a.view_of(&["a", "b"]).await.id;
    let late = a.group.send_in(old, &numbered(99, 8)).await;
    assert_eq!(late.unwrap_err(), SendError::Refused(Refusal::ViewEnded));
    assert_eq!(soon(a.group.barrier(old)).await, Err(Refusal::ViewEnded));
    assert_eq!(soon(a.group.barrier(new)).await, Ok(()));
    assert_eq!(soon(a.group.try_send_in(new, &numbered(1, 8)).unwrap()).await, Outcome::Stable);
    b.story().assert_has("a", 2);
}

#[tokio::test]
async fn with_safe_delivery_a_member_that_is_cut_off_never_sees_what_the_survivors_will_not() {
    for (delivery, sees_its_own) in [(Delivery::OnReceipt, true), (Delivery::Safe, false)] {
        let mut cluster =
            Cluster::of(&["a", "b", "c"]).with_proxies().with(move |f| f.delivery(GROUP, delivery));
        let [a, b, _c] = cluster.form().await;
        a.send_stable(0..10, 8).await;

        cluster.cut_off("a");
        assert_eq!(soon(a.group.try_send(&numbered(10, 8)).unwrap()).await, Outcome::InDoubt);
        a.story().assert_has("a", 10 + u64::from(sees_its_own));
        b.view_of(&["b", "c"]).await;
        b.story().assert_has("a", 10);
    }
}

#[tokio::test]
async fn a_stuck_group_does_not_hold_up_another_on_the_same_connection() {
    let mut cluster = Cluster::of(&["a", "b"])
        .with_settings(NO_EVICTION_MS, 4)
        .with(|fleet| fleet.group("other", ["a", "b"]));
    let [stuck_a, stuck_b] = cluster.form().await;
    let [a, b] = ["a", "b"].map(|name| Replica::join(cluster.server(name), "other"));
    a.view_of(&["a", "b"]).await;

    stuck_b.set_paused(true);
    let mut held = stuck_a.group.try_send(b"held").unwrap();
    while !still_pending(stuck_a.group.send(&[0; 100_000])).await {}
    a.send_stable(0..1000, 10_000).await;
    b.story().assert_has("a", 1000);
    assert_eq!(held.peek(), None);

    stuck_b.set_paused(false);
    assert_eq!(soon(&mut held).await, Outcome::Stable);
}

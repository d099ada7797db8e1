//! Messages to one server.

use viewsync::{AskError, Bytes, Fleet, Inbox, MAX_MESSAGE_BYTES, Name, Server};

use crate::harness::*;

/// Servers that have joined no group, and so have no connection to begin with.
async fn strangers(cluster: &mut Cluster) -> [Server; 2] {
    let a = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    [a, cluster.boot("b", cluster.fleet_of("b")).await.unwrap()]
}

fn name(server: &str) -> Name {
    server.parse().unwrap()
}

/// Replies with who asked, and what.
fn echo(mut inbox: Inbox) {
    tokio::spawn(async move {
        while let Some(request) = inbox.next().await {
            let reply = [request.from.as_bytes(), &request.payload[..request.payload.len().min(9)]];
            let reply = reply.concat();
            request.reply(reply);
        }
    });
}

#[tokio::test]
async fn a_request_reaches_the_channel_of_its_name_at_any_server_and_is_answered() {
    let mut cluster = Cluster::of(&["a", "b"]).with_tls();
    let [a, b] = strangers(&mut cluster).await;
    let (channel, own) = a.channel("x");
    echo(own);
    echo(b.channel("x").1);
    for to in ["b", "a"].map(name) {
        assert_eq!(soon(channel.ask(&to, "?")).await, Ok(Bytes::from("a?")));
        assert!(soon(channel.ask(&to, vec![0; MAX_MESSAGE_BYTES])).await.is_ok());
        let too_large = channel.ask(&to, vec![0; MAX_MESSAGE_BYTES + 1]).await;
        assert_eq!(too_large, Err(AskError::TooLarge));
    }
    let elsewhere = soon(a.channel("y").0.ask(&name("b"), "?")).await;
    assert_eq!(elsewhere, Err(AskError::NotDelivered));
}

#[tokio::test]
async fn only_a_request_that_cannot_have_been_seen_is_called_not_delivered() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let [a, b] = strangers(&mut cluster).await;
    let ((channel, _), (_, mut inbox), to) = (a.channel("x"), b.channel("x"), name("b"));
    let dropped = async { drop(inbox.next().await) };
    assert_eq!(
        soon(async { tokio::join!(channel.ask(&to, ""), dropped).0 }).await,
        Err(AskError::NoReply)
    );

    let crashed = async {
        let request = inbox.next().await;
        cluster.crash("b");
        request
    };
    assert_eq!(
        soon(async { tokio::join!(channel.ask(&to, ""), crashed).0 }).await,
        Err(AskError::NoReply)
    );
    assert_eq!(soon(channel.ask(&to, "")).await, Err(AskError::NotDelivered));
}

#[tokio::test]
async fn an_inbox_that_is_not_read_holds_only_so_much() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let [_a, b] = strangers(&mut cluster).await;
    let (channel, _unread) = b.channel("x");
    (0..200).for_each(|_| channel.send(b.name(), vec![0; MAX_MESSAGE_BYTES]));
    let declined = soon(channel.ask(b.name(), vec![0; MAX_MESSAGE_BYTES])).await;
    assert_eq!(declined, Err(AskError::NotDelivered));
}

#[tokio::test]
async fn a_dead_path_ends_a_request_shows_in_the_status_and_is_used_again_once_mended() {
    let mut cluster = Cluster::of(&["a", "b"]).with_proxies();
    let [a, b] = strangers(&mut cluster).await;
    let ((channel, _), to) = (a.channel("x"), name("b"));
    echo(b.channel("x").1);
    soon(channel.ask(&to, "")).await.unwrap();
    assert_eq!(a.status().peers, []);

    cluster.cut_path("a", "b");
    let pause = || tokio::time::sleep(std::time::Duration::from_millis(20));
    soon(async {
        while !a.status().peers.iter().any(|peer| peer.server == to && peer.undeliverable) {
            assert!(channel.ask(&to, "").await.is_err());
            pause().await;
        }
    })
    .await;
    cluster.heal();
    soon(async {
        while channel.ask(&to, "").await.is_err() {
            pause().await;
        }
    })
    .await;
    assert_eq!(a.status().peers, []);
}

#[tokio::test]
async fn a_reload_that_lacks_a_server_ends_all_messages_to_it_and_hides_its_address() {
    for was_in_the_file in [true, false] {
        let mut cluster = Cluster::of(&["a", "b"]);
        let alone = Fleet::builder("test").server("a", cluster.address("a")).group(GROUP, ["a"]);
        let alone = alone.build().unwrap();
        let first = if was_in_the_file { cluster.fleet_of("a") } else { alone.clone() };
        let (a, to) = (cluster.boot("a", first).await.unwrap(), name("b"));
        echo(cluster.boot("b", cluster.fleet_of("b")).await.unwrap().channel("x").1);
        a.introduce(to.clone(), cluster.address("b").to_string());
        let (channel, _) = a.channel("x");
        soon(channel.ask(&to, "")).await.unwrap();

        a.reload(alone).unwrap();
        assert_eq!(soon(channel.ask(&to, "")).await, Err(AskError::NotDelivered));
        assert_eq!(a.address_of(&to), None);
    }
}

#[tokio::test]
async fn made_up_addresses_take_bounded_memory_and_displace_no_earlier_one() {
    let mut cluster = Cluster::of(&["a"]);
    let a = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    a.introduce(name("long"), "x".repeat(100_000));
    assert_eq!(a.address_of(&name("long")), None);
    let names = Vec::from_iter((0..10_000).map(|it| name(&format!("s{it}"))));
    names.iter().for_each(|it| a.introduce(it.clone(), "127.0.0.1:1".into()));
    assert_eq!(names.iter().filter_map(|it| a.address_of(it)).count(), 4096);
    a.introduce(names[0].clone(), "127.0.0.1:2".into());
    assert_eq!(a.address_of(&names[0]).unwrap(), "127.0.0.1:2");
}

#[tokio::test]
async fn a_burst_of_large_requests_or_of_large_replies_is_answered_once_each() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let [a, b] = strangers(&mut cluster).await;
    let ((channel, _), (_, mut inbox)) = (a.channel("x"), b.channel("x"));
    tokio::spawn(async move {
        for seen in 0u16.. {
            let Some(request) = inbox.next().await else { return };
            let mut reply = seen.to_le_bytes().to_vec();
            reply.resize(if request.payload.is_empty() { MAX_MESSAGE_BYTES } else { 2 }, 0);
            request.reply(reply);
        }
    });
    for (first, request_bytes) in [(0, 0), (100, MAX_MESSAGE_BYTES)] {
        let (mut asks, request) =
            (tokio::task::JoinSet::new(), Bytes::from(vec![0; request_bytes]));
        for (channel, request) in std::iter::repeat_n((channel.clone(), request), 100) {
            asks.spawn(async move {
                let reply = channel.ask(&name("b"), request).await.expect("each is answered");
                u16::from_le_bytes([reply[0], reply[1]])
            });
        }
        let mut seen = soon(asks.join_all()).await;
        seen.sort();
        assert!(seen.into_iter().eq(first..first + 100));
    }
}

#[tokio::test]
async fn requests_that_are_put_off_while_connections_break_are_seen_at_most_once() {
    let mut cluster = Cluster::of(&["a", "b"]).with_proxies();
    let [a, b] = strangers(&mut cluster).await;
    let ((channel, _), (_, mut inbox)) = (a.channel("x"), b.channel("x"));
    let (reply, mut times_seen) = (Bytes::from(vec![0; MAX_MESSAGE_BYTES]), [0; 1000]);
    let mut not_delivered = Vec::new();
    for first in (0..1000u16).step_by(100) {
        let mut asks = tokio::task::JoinSet::new();
        for (number, channel) in (first..first + 100).zip(std::iter::repeat(channel.clone())) {
            let request = number.to_le_bytes().to_vec();
            asks.spawn(async move { (number, channel.ask(&name("b"), request).await) });
        }
        let answering = async {
            for seen in 0.. {
                let request = inbox.next().await.unwrap();
                let number = u16::from_le_bytes([request.payload[0], request.payload[1]]);
                times_seen[usize::from(number)] += 1;
                request.reply(reply.clone());
                if seen == first / 10 {
                    cluster.reset_connections();
                }
            }
        };
        let mut ends = tokio::select! {
            ends = soon(asks.join_all()) => ends,
            () = answering => unreachable!(),
        };
        ends.retain(|(_, end)| *end == Err(AskError::NotDelivered));
        not_delivered.extend(ends.into_iter().map(|(number, _)| usize::from(number)));
    }
    assert!(times_seen.iter().all(|times| *times <= 1));
    assert!(not_delivered.iter().all(|number| times_seen[*number] == 0));
}

/// Both run on the test's one thread, so neither reads anything until the test next waits.
async fn strangers_on_this_thread(cluster: &Cluster) -> [Server; 2] {
    let a = Server::start(cluster.fleet_of("a"), "a").await.unwrap();
    [a, Server::start(cluster.fleet_of("b"), "b").await.unwrap()]
}

#[tokio::test]
async fn replies_beyond_15_mib_that_are_given_at_once_all_arrive() {
    let cluster = Cluster::of(&["a", "b"]);
    let [a, b] = strangers_on_this_thread(&cluster).await;
    let ((channel, _), (_, mut inbox)) = (a.channel("x"), b.channel("x"));
    let (mut asks, mut in_hand) = (tokio::task::JoinSet::new(), Vec::new());
    for channel in std::iter::repeat_n(channel, 400) {
        asks.spawn(async move { channel.ask(&name("b"), "").await.is_ok() });
    }
    while in_hand.len() < 400 {
        in_hand.push(soon(inbox.next()).await.unwrap());
    }
    let reply = Bytes::from(vec![0; MAX_MESSAGE_BYTES]);
    in_hand.into_iter().for_each(|request| request.reply(reply.clone()));
    let answered = soon(asks.join_all()).await;
    assert!(!answered.contains(&false), "a reply on a healthy connection reaches its asker");
}

#[tokio::test]
async fn replies_that_are_given_only_if_there_is_room_stop_at_15_mib() {
    let cluster = Cluster::of(&["a", "b"]);
    let [a, b] = strangers_on_this_thread(&cluster).await;
    let ((channel, _), (_, mut inbox)) = (a.channel("x"), b.channel("x"));
    let (mut asks, mut in_hand) = (tokio::task::JoinSet::new(), Vec::new());
    for channel in std::iter::repeat_n(channel, 100) {
        asks.spawn(async move { channel.ask(&name("b"), "").await.err() });
    }
    while in_hand.len() < 100 {
        in_hand.push(soon(inbox.next()).await.unwrap());
    }
    let reply = Bytes::from(vec![0; MAX_MESSAGE_BYTES]);
    in_hand.into_iter().for_each(|request| request.reply_if_room(reply.clone()));
    let errors = Vec::from_iter(soon(asks.join_all()).await.into_iter().flatten());
    assert_eq!(errors, [AskError::NoReply; 41]);
}

#[tokio::test]
async fn a_burst_of_one_way_messages_closes_no_healthy_connection() {
    let cluster = Cluster::of(&["a", "b"]);
    let [a, b] = strangers_on_this_thread(&cluster).await;
    let ((channel, _), (_, mut inbox), to) = (a.channel("x"), b.channel("x"), name("b"));
    let burst = async {
        let request = inbox.next().await.unwrap();
        let message = Bytes::from(vec![0; MAX_MESSAGE_BYTES]);
        (0..400).for_each(|_| channel.send(&to, message.clone()));
        request.reply("");
    };
    let (answer, ()) = soon(async { tokio::join!(channel.ask(&to, ""), burst) }).await;
    assert!(answer.is_ok(), "a healthy connection outlasts a burst of messages");
}

/// The asker's thread is blocked, as in a pause, so its server has yet to read the close.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_request_is_not_written_behind_a_close_that_has_yet_to_be_read() {
    for mut cluster in [Cluster::of(&["a", "b"]), Cluster::of(&["a", "b"]).with_tls()] {
        let b = cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
        echo(b.channel("x").1);
        let a = Server::start(cluster.fleet_of("a"), "a").await.unwrap();
        let ((channel, _), to) = (a.channel("x"), name("b"));
        soon(channel.ask(&to, "")).await.unwrap();
        cluster.crash("b");
        assert_eq!(soon(channel.ask(&to, "")).await, Err(AskError::NotDelivered));
    }
}

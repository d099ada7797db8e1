//! Mistakes get an error that says what to change, and nonsense closes one connection.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use viewsync::{Error, Fleet, MAX_MESSAGE_BYTES, SendError, Server};

use crate::harness::*;

/// The version of the protocol that this build speaks.
pub const VERSION: u8 = viewsync::Format::NEWEST.0 as u8;

pub fn frame(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), body].concat()
}

/// The first frame of a connection, from a server that speaks only `version`.
pub fn hello(version: u8, server: &str) -> Vec<u8> {
    let (process, generation) = (7u64, 1u64);
    let mut fields = minicbor::Encoder::new(Vec::new());
    let names = fields.map(4).and_then(|it| it.u8(0)?.str("test")?.u8(1)?.str(server));
    names.and_then(|it| it.u8(2)?.u64(process)?.u8(3)?.u64(generation)).unwrap();
    let fields = fields.into_writer();
    frame(&[b"VSYN", &[version, 0, version, 0][..], &fields].concat())
}

/// Says something, and waits to be hung up on.
pub async fn is_hung_up_on(address: SocketAddr, bytes: &[u8]) {
    let mut stream = TcpStream::connect(address).await.unwrap();
    let _ = stream.write_all(bytes).await;
    let _ = soon(stream.read_to_end(&mut Vec::new())).await;
}

#[track_caller]
fn assert_says<T: std::fmt::Debug>(result: Result<T, Error>, advice: &str) {
    let error = result.unwrap_err().to_string();
    assert!(error.contains(advice), "{error}");
}

#[tokio::test]
async fn mistaken_calls_say_what_to_change() {
    let mut cluster =
        Cluster::of(&["a", "b"]).with(|fleet| fleet.group(GROUP, ["a"]).group("elsewhere", ["b"]));
    let [a] = cluster.form().await;
    let server = cluster.server("a");
    assert_says(server.join("nope"), "add it under [groups]");
    assert_says(server.join("elsewhere"), "not on the roster");
    assert_says(server.join(GROUP), "joined already");
    assert_says(Server::start(server.fleet(), "nobody").await, "add it under [servers]");
    assert_says(Server::start(server.fleet(), "a").await, "cannot listen on 127.0.0.1");

    let bytes = MAX_MESSAGE_BYTES + 1;
    let error = a.group.send(&vec![0; bytes]).await.unwrap_err();
    assert_eq!(error, SendError::TooLarge { bytes });
    assert!(error.to_string().contains("split it"));
    a.send_stable(0..1, 8).await;
}

#[tokio::test]
async fn a_peer_of_another_cluster_is_reported() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let text = cluster.fleet_of("b").to_toml().replace("\"test\"", "\"staging\"");
    let b =
        Replica::join(&cluster.boot("b", Fleet::from_toml(&text).unwrap()).await.unwrap(), GROUP);
    let a = cluster.start("a").await;
    eventually(|| cluster.problem("a", "b").contains("in cluster staging")).await;
    eventually(|| cluster.problem("b", "a").contains("correct `cluster`")).await;
    assert_eq!((a.story().view, b.story().view), (None, None));
}

#[tokio::test]
async fn a_peer_of_another_version_is_reported() {
    let newer = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = newer.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = newer.accept().await {
            let _ = stream.write_all(&hello(99, "b")).await;
            let _ = stream.read_to_end(&mut Vec::new()).await;
        }
    });
    let mut cluster = Cluster::of(&["a", "b"]).with(move |fleet| fleet.server("b", address));
    let _a = cluster.start("a").await;
    eventually(|| cluster.problem("a", "b").contains("upgrade the older one")).await;
}

#[tokio::test]
async fn a_malformed_frame_closes_only_its_own_connection() {
    // `d` is a peer in another group, so its hello is believed and its frames are parsed.
    let mut cluster = Cluster::of(&["a", "b", "d"])
        .with(|fleet| fleet.group(GROUP, ["a", "b"]).group("other", ["a", "d"]));
    let [a, b] = cluster.form().await;
    let _other = Replica::join(cluster.server("a"), "other");

    let mut polite = TcpStream::connect(cluster.address("a")).await.unwrap();
    polite.write_all(&hello(VERSION, "d")).await.unwrap();
    eventually(|| cluster.server("a").status().peers.iter().all(|peer| peer.connected)).await;
    drop(polite);

    for nonsense in [&frame(&[0xff; 40])[..], &frame(&[]), &u32::MAX.to_le_bytes()] {
        is_hung_up_on(cluster.address("a"), nonsense).await;
        is_hung_up_on(cluster.address("a"), &[&hello(VERSION, "d"), nonsense].concat()).await;
    }
    is_hung_up_on(cluster.address("a"), b"GET / HTTP/1.1\r\n\r\n").await;
    is_hung_up_on(cluster.address("a"), &hello(VERSION, "stranger")).await;
    a.send_stable(0..10, 8).await;
    assert_eq!(b.story().events, ["reset", "view", "message"]);
}

#[tokio::test]
async fn two_processes_under_one_name_are_named_and_a_restart_is_not() {
    let mut cluster = Cluster::of(&["a", "b", "c"]);
    let [a, _b, _c] = cluster.form().await;
    let watcher = cluster.server("a").clone();
    let named = || -> Vec<String> {
        let peers = watcher.status().peers.into_iter();
        peers.filter(|peer| peer.duplicated).map(|peer| peer.server.to_string()).collect()
    };
    cluster.crash("c");
    a.view_of(&["a", "b"]).await;
    let c = cluster.start("c").await;
    c.view_of(&["a", "b", "c"]).await;
    assert!(named().is_empty());

    let elsewhere = Cluster::of(&["c"]);
    let fleet = cluster.builder_of("c").server("c", elsewhere.address("c")).build().unwrap();
    let twin = viewsync::Server::start(fleet, "c").await.unwrap();
    let _joined = twin.join(GROUP).unwrap();
    eventually(|| named() == ["c"]).await;
}

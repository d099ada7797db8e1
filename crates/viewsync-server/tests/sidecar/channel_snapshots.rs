//! A sidecar's snapshot of a channel is no state, even if the group is an ordinary one by the time that it is read.
//!
//! A sidecar stops being a donor the moment that its group is ordinary. So members in this process take its
//! snapshot, and give that to a client of an ordinary group.

use bytes::Bytes;
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use viewsync::{Event, Events, Fleet, Server};
use viewsync_harness::Process;
use viewsync_resp::Value;

use crate::client::{STABLE, TIMEOUT, eventually};
use crate::cluster::{Cluster, NO_EVICTION};
use crate::replica::Replica;

async fn embed(cluster: &Cluster, name: &str) -> Server {
    Server::start(Fleet::load(cluster.path("fleet.toml")).unwrap(), name).await.unwrap()
}

async fn a_sidecars_snapshot() -> Vec<Bytes> {
    let mut cluster = Cluster::start(3, NO_EVICTION);
    let mut talker = cluster.connect(0);
    eventually("the channel to form", || (talker.call("SEND chat anyone") == STABLE).then_some(()));
    cluster.stop(2);
    let server = embed(&cluster, "s2").await;
    let (_group, mut events) = server.join("chat").unwrap();
    let mut parts = Vec::new();
    loop {
        match timeout(TIMEOUT, events.next()).await.unwrap().unwrap() {
            Event::Reset => parts.clear(),
            Event::SnapshotPart(part) => parts.push(Bytes::copy_from_slice(part)),
            Event::SnapshotEnd => return parts,
            _ => {}
        }
    }
}

async fn donate(mut events: Events, parts: Vec<Bytes>) {
    while let Some(event) = events.next().await {
        if let Event::SnapshotWanted(writer) = event {
            writer.send(parts.clone());
        }
    }
}

/// How a client's transfer ends, and its state then, if the other members of `g` give these parts.
async fn join_beside_donors_of(parts: Vec<Bytes>) -> (String, Vec<String>) {
    let cluster = Cluster::prepare(3, NO_EVICTION);
    let mut donors = Vec::new();
    for name in ["s0", "s1"] {
        let server = embed(&cluster, name).await;
        let (group, events) = server.join("g").unwrap();
        tokio::spawn(donate(events, parts.clone()));
        donors.push((server, group));
    }
    let join = move || {
        let _sidecar = Process::spawn_in_test(cluster.command(2));
        let founder = Replica::join(&cluster, 2);
        founder.view_of(3);
        let mut leaver = founder.stop();
        assert_eq!(leaver.call("LEAVE g"), Value::OK);
        leaver.read_until("g", "left");
        drop(leaver);

        let joiner = Replica::resume(eventually("the slot", || {
            let mut client = cluster.connect(2);
            (client.call("JOIN g") == Value::OK).then_some(client)
        }));
        let mut end = eventually("its transfer to end", || {
            joiner.events("snapshot-end").pop().or(joiner.events("left").pop())
        });
        (end.remove(0), joiner.state())
    };
    spawn_blocking(join).await.unwrap()
}

#[tokio::test]
async fn a_client_of_an_ordinary_group_does_not_take_a_channels_snapshot() {
    let taken = join_beside_donors_of(vec!["sold".into()]).await;
    assert_eq!(taken, ("snapshot-end".into(), vec!["sold".into()]));
    let refused = join_beside_donors_of(a_sidecars_snapshot().await).await;
    assert_eq!(refused, ("left".into(), vec![]));
}

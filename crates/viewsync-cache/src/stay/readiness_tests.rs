//! A server counts as ready from when it is in a view, unless it has reported a halt by then.

use std::sync::Arc;

use tokio::sync::mpsc;
use viewsync::{Fleet, Origin};

use super::*;
use crate::peers::Peers;
use crate::snapshot::Part;

async fn shard() -> Shard {
    let fleet = Fleet::builder("test").auto_init(true).group("g", ["a"]);
    let fleet = fleet.server("a", "127.0.0.1:1").listen("a", "127.0.0.1:0").build().unwrap();
    let peers = Peers::open(Server::start(fleet, "a").await.unwrap()).0;
    Shard::new("g".parse().unwrap(), peers, mpsc::unbounded_channel().0, Arc::default())
}

fn has_reported_a_halt(shard: &Shard) -> bool {
    matches!(shard.server.status().app_states.get(&shard.name), Some(AppState::Halted(_)))
}

#[tokio::test]
async fn a_joiner_reports_a_halt_before_it_is_in_a_view() {
    let shard = &shard().await;
    let stay = Stay { shard, reported: Mutex::default() };
    let mut replica = Replica::join(&shard.server, &shard.name).unwrap();
    let header = Part::Header { share: None, epoch: None, halted: true };
    stay.handle(&mut replica, Update::SnapshotPart(header.to_bytes().into()));
    assert!(has_reported_a_halt(shard));
    stay.handle(&mut replica, Update::Reset);
    assert!(!has_reported_a_halt(shard));
}

#[tokio::test]
#[should_panic(expected = "it is ready for a moment")]
async fn known_issue_a_founder_reports_a_halt_before_it_is_in_a_view() {
    let shard = &shard().await;
    let stay = Stay { shard, reported: Mutex::default() };
    for origin in [Origin::FirstStart, Origin::MayHaveLost] {
        let mut replica = Replica::join(&shard.server, &shard.name).unwrap();
        let view = loop {
            match poll_fn(|cx| replica.poll_next(cx)).await.unwrap() {
                Update::View(view) => break view,
                update => stay.handle(&mut replica, update),
            }
        };
        assert_eq!(view.origin, origin);
        let is_due = origin == Origin::MayHaveLost;
        assert!(!is_due || has_reported_a_halt(shard), "it is ready for a moment");
        stay.handle(&mut replica, Update::View(view));
        let group = replica.group().clone();
        tokio::join!(group.leave(), poll_fn(|cx| stay.poll(cx, &mut replica)));
    }
}

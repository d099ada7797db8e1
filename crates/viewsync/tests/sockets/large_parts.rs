//! A snapshot's parts may be of any size.

use viewsync::{Bytes, Event};

use crate::harness::*;

#[tokio::test]
async fn a_part_that_is_larger_than_the_whole_budget_arrives_as_it_was_written() {
    let mut cluster = Cluster::of(&["a", "b", "c"]).with_settings(600_000, 1);
    let large = Bytes::from_iter((0..3 << 20).map(|it: u32| (it % 251) as u8));
    let parts = vec!["before".into(), large, "after".into()];
    let (joins, mut joined) = tokio::sync::mpsc::unbounded_channel();
    for name in ["a", "b", "c"] {
        let server = cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
        let (mut events, parts, joins) =
            (server.join(GROUP).unwrap().1, parts.clone(), joins.clone());
        tokio::spawn(async move {
            while let Some(event) = events.next().await {
                match event {
                    Event::SnapshotWanted(writer) => writer.send(parts.clone()),
                    Event::View { view, .. } if view.members.len() == 3 => _ = joins.send(()),
                    _ => {}
                }
            }
        });
    }
    for _ in 0..3 {
        soon(joined.recv()).await;
    }

    cluster.crash("c");
    let server = cluster.boot("c", cluster.fleet_of("c")).await.unwrap();
    let ((group, mut events), mut arrived) = (server.join(GROUP).unwrap(), Vec::new());
    loop {
        let (mark, event) = soon(events.read_ahead()).await.unwrap();
        match event {
            Event::Reset => arrived.clear(),
            Event::SnapshotPart(part) => arrived.push(Bytes::copy_from_slice(part)),
            Event::View { .. } => break,
            _ => {}
        }
        group.acknowledge(mark);
    }
    assert!(arrived == parts);
}

//! No send is refused as a non-member's ahead of a view that the application has yet to read, and no
//! send waits for the application to read one.

use std::time::Duration;

use viewsync::{Event, Events, Group, Outcome, Phase, Receipt, Refusal, SendError, Server};

use crate::harness::*;

const NOT_MEMBER: SendError = SendError::Refused(Refusal::NotMember);

/// The only server of a group, whose application has read its first view.
async fn alone() -> (Cluster, Server, Group, Events) {
    let cluster = Cluster::of(&["a"]).with_settings(EVICT_AFTER_MS, 4);
    let server = Server::builder(cluster.fleet_of("a"), "a").data_dir(cluster.path("a"));
    let server = server.start().await.unwrap();
    let (group, mut events) = server.join(GROUP).unwrap();
    while !matches!(soon(events.next()).await, Some(Event::View { .. })) {}
    assert!(events.try_next().is_none());
    (cluster, server, group, events)
}

fn change_view(cluster: &mut Cluster, server: &Server) {
    cluster.change(|fleet| fleet.evict_after_ms(GROUP, 500));
    server.reload(cluster.fleet_of("a")).unwrap();
}

async fn end_stay(server: &Server, group: &Group) {
    let group = group.clone();
    tokio::spawn(async move { group.leave().await });
    eventually(|| server.status().groups.iter().all(|it| it.phase == Phase::Left)).await;
}

/// With a view unacknowledged the window fills, and the last send stays in the queue.
async fn queue_a_send(group: &Group) -> Receipt {
    let mut queued = None;
    while let Ok(sent) =
        tokio::time::timeout(Duration::from_millis(200), group.send(&[0; 9999])).await
    {
        queued = Some(sent.unwrap());
    }
    queued.unwrap()
}

#[tokio::test]
async fn queued_and_new_sends_are_in_doubt_while_a_view_that_was_handed_on_is_unacknowledged() {
    let (mut cluster, server, group, mut events) = alone().await;
    change_view(&mut cluster, &server);
    let Some((mark, Event::View { .. })) = soon(events.read_ahead()).await else { panic!() };
    let queued = queue_a_send(&group).await;
    end_stay(&server, &group).await;
    server.shutdown().await;

    assert_eq!(soon(queued).await, Outcome::InDoubt);
    assert_eq!(soon(soon(group.send(b"")).await.unwrap()).await, Outcome::InDoubt);
    assert!(events.try_read_ahead().is_none());
    group.acknowledge(mark);
    assert_eq!(soon(group.send(b"")).await.unwrap_err(), NOT_MEMBER);
    assert!(matches!(events.try_next(), Some(Event::Excluded)));
}

#[tokio::test]
async fn an_application_that_hangs_on_a_view_that_it_has_read_has_its_sends_refused() {
    let (mut cluster, server, group, mut events) = alone().await;
    change_view(&mut cluster, &server);
    assert!(matches!(soon(events.next()).await, Some(Event::View { .. })));
    let queued = queue_a_send(&group).await;
    end_stay(&server, &group).await;

    assert_eq!(soon(queued).await, Outcome::Refused(Refusal::NotMember));
    assert_eq!(soon(group.send(b"")).await.unwrap_err(), NOT_MEMBER);
}

#[test]
fn a_send_is_not_refused_ahead_of_a_view_that_waits_for_its_note() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let (mut cluster, server, group, mut events) = alone().await;
        let (disk_works, hang) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hang.recv());
        change_view(&mut cluster, &server);
        still_pending(events.next()).await;
        end_stay(&server, &group).await;

        let was_refused = group.try_send(b"").err() == Some(NOT_MEMBER);
        drop(disk_works);
        while let Some(event) = soon(events.next()).await {
            assert!(!(was_refused && matches!(event, Event::View { .. })));
        }
        assert_eq!(group.try_send(b"").unwrap_err(), NOT_MEMBER);
    });
}

//! A data directory helps, and no state of it does harm.

use std::time::{Duration, Instant};

use viewsync::{Origin, Server};

use crate::harness::*;

/// Restarts the only server of a group after `meddle` has had its way with its note.
async fn origin_after(meddle: impl FnOnce(&std::path::Path)) -> Origin {
    let mut cluster = Cluster::of(&["a"]);
    let [first] = cluster.form().await;
    let first = first.story().view.unwrap();
    assert_eq!(first.origin, Origin::FirstStart);
    cluster.crash("a");
    meddle(&cluster.path("a/g.note"));
    let [second] = cluster.form().await;
    second.send_stable(0..1, 8).await;
    assert_ne!(second.story().view.unwrap().id, first.id);
    second.story().view.unwrap().origin
}

#[tokio::test]
async fn a_loss_of_all_data_is_told_from_a_first_start() {
    assert_eq!(origin_after(|_| ()).await, Origin::MayHaveLost);
}

#[tokio::test]
async fn a_corrupt_or_unreadable_file_still_shows_that_the_group_has_run() {
    assert_eq!(
        origin_after(|file| std::fs::write(file, [0xff; 9]).unwrap()).await,
        Origin::MayHaveLost
    );
    let replace_with_directory = |file: &std::path::Path| {
        std::fs::remove_file(file).and_then(|()| std::fs::create_dir(file)).unwrap();
    };
    assert_eq!(origin_after(replace_with_directory).await, Origin::MayHaveLost);
}

#[tokio::test]
async fn a_group_that_starts_by_itself_takes_a_wiped_directory_for_a_first_start() {
    let wipe = |file: &std::path::Path| empty_disk(file.parent().unwrap());
    assert_eq!(origin_after(wipe).await, Origin::FirstStart);
}

#[tokio::test]
async fn a_note_that_cannot_be_written_is_shown_and_written_as_soon_as_it_can_be() {
    let mut cluster = Cluster::of(&["a"]);
    std::fs::write(cluster.path("a"), "a file where the directory should be").unwrap();
    let [_a] = cluster.form().await;
    assert!(cluster.server("a").status().disk_problems[GROUP].contains("g.note"));

    std::fs::remove_file(cluster.path("a")).unwrap();
    eventually(|| cluster.server("a").status().disk_problems.is_empty()).await;
    cluster.crash("a");
    let [again] = cluster.form().await;
    assert_eq!(again.story().view.unwrap().origin, Origin::MayHaveLost);
}

#[test]
fn a_disk_that_hangs_holds_the_first_view_back_but_not_for_ever() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let cluster = Cluster::of(&["a"]);
        let server = Server::builder(cluster.fleet_of("a"), "a").data_dir(cluster.path("a"));
        let server = server.start().await.unwrap();
        // The write queues behind this, which ends only when the test does.
        let (_until_the_end, hang) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hang.recv());

        let (started, a) = (Instant::now(), Replica::join(&server, GROUP));
        eventually(|| a.group.try_send(b"").is_ok()).await;
        assert!(a.story().saw("view") && started.elapsed() >= Duration::from_secs(1));
        assert!(!cluster.path("a/g.note").exists());
    });
}

#[test]
fn a_member_takes_sends_while_the_note_of_a_new_configuration_is_being_written() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut cluster = Cluster::of(&["a"]);
        let server = Server::builder(cluster.fleet_of("a"), "a").data_dir(cluster.path("a"));
        let server = server.start().await.unwrap();
        let a = Replica::join(&server, GROUP);
        let first = a.view_of(&["a"]).await.id;
        let (_until_the_end, hang) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hang.recv());

        cluster.change(|fleet| fleet.evict_after_ms(GROUP, 7000));
        server.reload(cluster.fleet_of("a")).unwrap();
        eventually(|| {
            a.group.try_send(b"").expect("it is a member throughout");
            a.story().view.unwrap().id != first
        })
        .await;
    });
}

#[test]
fn a_member_is_not_evicted_for_lagging_while_a_view_waits_for_its_disk() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.max_blocking_threads(1).enable_all().build().unwrap().block_on(async {
        let mut cluster = Cluster::of(&["a", "b", "c"]).with_settings(500, 64);
        let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
        let server = Server::builder(cluster.fleet_of("c"), "c").data_dir(cluster.path("c"));
        let server = server.start().await.unwrap();
        let c = Replica::join(&server, GROUP);
        let first = c.view_of(&["a", "b", "c"]).await.id;
        let (_until_the_end, hang) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || hang.recv());

        cluster.change(|fleet| fleet.evict_after_ms(GROUP, 501));
        ["a", "b"].into_iter().for_each(|name| cluster.reload(name).unwrap());
        server.reload(cluster.fleet_of("c")).unwrap();
        c.until(move |story| story.view.as_ref().is_none_or(|view| view.id != first)).await;
        a.send_stable(0..1, 8).await;
        assert_eq!(a.story().view.unwrap().id.number, first.number + 1);
    });
}

/// Has `c` rejoin with four times its budget piled up behind the snapshot. Returns how many
/// messages it was replayed: after a restart of the join, more of them are in the snapshot.
async fn join_behind_a_pile(mut cluster: Cluster) -> usize {
    let [a, b, _] = cluster.form().await;
    cluster.crash("c");
    a.send_stable(0..10, 10_000).await;
    for donor in [&a, &b] {
        donor.withhold_snapshots(true);
    }
    let c = cluster.start("c").await;
    eventually(|| [&a, &b].iter().any(|donor| donor.story().saw("snapshot wanted"))).await;
    for round in 1..=160 {
        a.send_stable(round * 10..(round + 1) * 10, 10_000).await;
        assert!(cluster.status("c").memory_bytes <= 4 << 20);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    for donor in [&a, &b] {
        donor.withhold_snapshots(false);
    }
    c.view_of(&["a", "b", "c"]).await;
    c.story().assert_has("a", 1610);
    c.story().replayed
}

#[tokio::test]
async fn a_joiner_spills_what_piles_up_behind_its_snapshot() {
    let cluster = Cluster::of(&["a", "b", "c"]).with_settings(EVICT_AFTER_MS, 4);
    assert!(join_behind_a_pile(cluster).await * 10_000 > 4 << 20);
}

#[tokio::test]
async fn a_directory_that_takes_no_writes_only_makes_the_join_start_over() {
    let cluster = Cluster::of(&["a", "b", "c"]).with_settings(EVICT_AFTER_MS, 4);
    std::fs::write(cluster.path("c"), "a file where the directory should be").unwrap();
    assert!(join_behind_a_pile(cluster).await * 10_000 < 4 << 20);
}

#[tokio::test]
async fn a_server_does_not_start_on_the_directory_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let start = async |name: &str| {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let text = format!("cluster = 't'\nservers.{name}.address = '{address}'");
        let fleet = viewsync::Fleet::from_toml(&text).unwrap();
        Server::builder(fleet, name).listener(listener).data_dir(dir.path()).start().await
    };
    start("a").await.unwrap().shutdown().await;
    let refusal = start("b").await.err().unwrap().to_string();
    assert!(refusal.contains("is that of server a"), "{refusal}");
    start("a").await.unwrap();
}

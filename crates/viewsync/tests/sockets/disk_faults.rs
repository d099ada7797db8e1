//! Whatever happens to a durable group's files, a stable send is kept or its loss is reported.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use viewsync::{Answers, Error, Order, Origin};

use crate::harness::*;

/// A durable group of one, which has sent ten messages.
async fn running(cluster: Cluster) -> (Cluster, Replica) {
    let mut cluster = cluster.with(|fleet| fleet.durable(GROUP, true));
    let [a] = cluster.form().await;
    a.send_stable(0..10, 64).await;
    cluster.change(|fleet| fleet.auto_init(false));
    (cluster, a)
}

async fn stop(cluster: &mut Cluster) {
    soon(cluster.server("a").shutdown()).await;
    cluster.crash("a");
}

async fn assert_restarts_with(cluster: &mut Cluster, count: u64) -> Replica {
    let [a] = cluster.form().await;
    assert_ne!(a.story().view.unwrap().origin, Origin::MayHaveLost);
    a.story().assert_has("a", count);
    a
}

/// Once it has been forced, its files count again.
async fn assert_reports_a_loss(cluster: &mut Cluster, kept: u64) {
    let a = cluster.start("a").await;
    let (group, order) = (GROUP.parse().unwrap(), Order::Force { gone: [].into() });
    let server = cluster.server("a").clone();
    let plan = || Answers::gather(&[server.standing(&group).unwrap()]).judge(Some(&order));
    a.until(|story| story.saw("end")).await;
    assert!(still_pending(a.view_of(&["a"])).await, "it has resumed");
    eventually(|| plan().is_ok()).await;
    soon(server.found(&group, plan().unwrap())).await.unwrap();
    assert_eq!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
    a.story().assert_has("a", kept);

    let epoch = a.story().view.unwrap().id.epoch;
    a.send_stable(kept..kept + 1, 64).await;
    cluster.crash("a");
    let [again] = cluster.form().await;
    assert_eq!(again.story().view.unwrap().id.epoch, epoch);
    again.story().assert_has("a", kept + 1);
}

fn paths_in(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|it| it.unwrap().path()).collect()
}

fn copy_all(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for path in paths_in(from) {
        fs::copy(&path, to.join(path.file_name().unwrap())).unwrap();
    }
}

fn problem(cluster: &Cluster) -> String {
    cluster.server("a").status().disk_problems.remove(GROUP).unwrap_or_default()
}

#[tokio::test]
async fn nothing_is_committed_until_the_groups_note_is_on_the_disk() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.durable(GROUP, true));
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    fs::create_dir(cluster.path("a/g.note")).unwrap();
    let a = Replica::join(&server, GROUP);
    a.view_of(&["a"]).await;
    let mut sending = std::pin::pin!(a.send_stable(0..1, 8));
    assert!(still_pending(&mut sending).await);

    fs::remove_dir(cluster.path("a/g.note")).unwrap();
    sending.await;
    cluster.crash("a");
    assert_restarts_with(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_read_that_fails_during_a_load_is_shown_and_tried_again() {
    let (mut cluster, _a) = running(Cluster::of(&["a"])).await;
    stop(&mut cluster).await;
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let (file, away) = (cluster.path("a/g.checkpoint"), cluster.path("away"));
    fs::rename(&file, &away).unwrap();
    symlink(&file, &file).unwrap();
    let a = Replica::join(&server, GROUP);
    eventually(|| problem(&cluster).contains("cannot read its state")).await;

    fs::rename(away, file).unwrap();
    assert_ne!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
    a.story().assert_has("a", 10);
    assert!(problem(&cluster).is_empty());
}

#[tokio::test]
async fn a_second_server_does_not_start_on_a_directory_that_is_in_use() {
    let (mut cluster, a) = running(Cluster::of(&["a"])).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let second = viewsync::Server::builder(cluster.fleet_of("a"), "a").listener(listener);
    let refusal: Error = second.data_dir(cluster.path("a")).start().await.unwrap_err();
    assert!(refusal.to_string().contains("in use by another process"), "{refusal}");

    a.send_stable(10..11, 64).await;
    cluster.crash("a");
    assert_restarts_with(&mut cluster, 11).await;
}

#[tokio::test]
async fn a_volume_that_hides_the_directory_is_a_failed_disk_and_has_no_vote() {
    let cluster = Cluster::of(&["a"]);
    let [link, next, volume, bare] = ["a", "next", "volume", "bare"].map(|it| cluster.path(it));
    let mount = |dir: &Path| {
        fs::create_dir_all(dir).unwrap();
        symlink(dir, &next).and_then(|()| fs::rename(&next, &link)).unwrap();
    };
    mount(&volume);
    let (mut cluster, _a) = running(cluster).await;
    stop(&mut cluster).await;
    mount(&bare);
    let (mut cluster, a) = running(cluster.with(|fleet| fleet.auto_init(true))).await;

    mount(&volume);
    if let Ok(receipt) = a.group.try_send(&numbered(10, 64)) {
        assert_ne!(soon(receipt).await, viewsync::Outcome::Stable);
    }
    eventually(|| problem(&cluster).contains("no longer the directory")).await;
    eventually(|| volume.join("g.outdated").exists()).await;
    cluster.crash("a");
    assert_reports_a_loss(&mut cluster, 10).await;
}

#[tokio::test]
async fn a_log_that_fails_while_it_is_idle_is_written_afresh() {
    let (mut cluster, a) = running(Cluster::of(&["a"])).await;
    let first = a.story().view.unwrap().id;
    fs::remove_file(cluster.path("a/g.checkpoint")).unwrap();
    a.until(move |story| story.view.as_ref().is_some_and(|it| it.id != first)).await;
    a.send_stable(10..11, 64).await;
    cluster.crash("a");
    assert_restarts_with(&mut cluster, 11).await;
}

#[tokio::test]
async fn a_log_that_is_written_afresh_after_a_restart_gets_its_note_back() {
    let (mut cluster, _a) = running(Cluster::of(&["a"])).await;
    stop(&mut cluster).await;
    let a = assert_restarts_with(&mut cluster, 10).await;
    fs::remove_file(cluster.path("a/g.note")).unwrap();
    a.send_stable(10..30, 250_000).await;
    eventually(|| cluster.server("a").status().disks[GROUP].checkpoints > 0).await;
    cluster.crash("a");
    assert_restarts_with(&mut cluster, 30).await;
}

#[tokio::test]
async fn damage_to_the_last_write_is_reported_after_a_stop_or_a_crash() {
    for is_stopped in [true, false] {
        let (mut cluster, a) = running(Cluster::of(&["a"])).await;
        a.send_stable(10..11, 64).await;
        if is_stopped {
            stop(&mut cluster).await
        } else {
            cluster.crash("a")
        }
        let (path, last) = (cluster.path("a/g.log-0"), numbered(10, 64));
        let mut bytes = fs::read(&path).unwrap();
        while let Some(at) = bytes.windows(last.len()).position(|it| it == last) {
            bytes[at] ^= 1;
        }
        fs::write(path, bytes).unwrap();
        let a = cluster.start("a").await;
        eventually(|| cluster.status("a").needs == Some(viewsync::Need::Force)).await;
        assert!(still_pending(a.view_of(&["a"])).await);
    }
}

#[tokio::test]
async fn a_restored_log_is_a_state_and_proves_nothing() {
    // Those that are deleted before the copy is put back: all, the segments, or none.
    for replaced in ["/", "/g.log-", "nothing"] {
        let (mut cluster, _a) = running(Cluster::of(&["a"])).await;
        stop(&mut cluster).await;
        copy_all(&cluster.path("a"), &cluster.path("copy"));
        let a = assert_restarts_with(&mut cluster, 10).await;
        a.send_stable(10..20, 64).await;
        stop(&mut cluster).await;

        // A file's birth is known only to the kernel's tick.
        tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        for path in paths_in(&cluster.path("a")) {
            if path.to_str().unwrap().contains(replaced) {
                fs::remove_file(path).unwrap();
            }
        }
        copy_all(&cluster.path("copy"), &cluster.path("a"));
        assert_reports_a_loss(&mut cluster, 10).await;
    }
}

/// The manual's bound for a small state is 65 MiB.
#[tokio::test]
async fn a_log_has_a_bound_while_its_checkpoint_is_late_and_sends_go_on_after_it() {
    let (cluster, a) = running(Cluster::of(&["a"])).await;
    a.withhold_snapshots(true);
    let log_bytes = || -> u64 {
        let paths = paths_in(&cluster.path("a")).into_iter();
        let segments = paths.filter(|it| it.to_str().unwrap().contains("/g.log-"));
        segments.flat_map(fs::metadata).map(|it| it.len()).sum()
    };
    let watch = async {
        eventually(|| log_bytes() > 24 << 20).await;
        while cluster.server("a").status().groups[0].oldest_unstable_ms < 1000 {
            assert!(log_bytes() <= 65 << 20, "the log has no bound");
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        assert!(log_bytes() <= 65 << 20, "the log has no bound");
        a.withhold_snapshots(false);
    };
    tokio::join!(a.send_stable(10..310, 250_000), watch);
}

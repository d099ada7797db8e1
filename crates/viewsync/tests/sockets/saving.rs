//! A stop saves what the server holds.

use std::time::Duration;

use viewsync::{Error, Event, Origin, Unsaved};

use crate::harness::*;

const ABC: [&str; 3] = ["a", "b", "c"];

/// Stops these servers together. Returns why each that did not save its state did not.
async fn stop(cluster: &Cluster, names: &[&str]) -> Vec<Unsaved> {
    let servers = names.iter().map(|name| cluster.server(name).clone());
    let stops: tokio::task::JoinSet<_> = servers
        .map(|server| async move {
            server.shutdown().await;
            server.unsaved().into_values()
        })
        .collect();
    soon(stops.join_all()).await.into_iter().flatten().collect()
}

/// The kinds of file that a server has of the group.
fn files(cluster: &Cluster, name: &str) -> Vec<String> {
    let names = std::fs::read_dir(cluster.path(name)).unwrap().map(|it| it.unwrap().file_name());
    let mut kinds: Vec<_> =
        names.filter_map(|it| Some(it.to_str()?.strip_prefix("g.")?.to_owned())).collect();
    kinds.sort();
    kinds
}

/// These servers, stopped, after `a` has sent 300 messages.
async fn stopped<const N: usize>(names: [&'static str; N]) -> Cluster {
    let mut cluster = Cluster::of(&names);
    let replicas = cluster.form::<N>().await;
    replicas[0].send_stable(0..300, 10_000).await;
    assert_eq!(stop(&cluster, &names).await, []);
    cluster
}

/// Too many to ask one by one. The last of them knows of a rival at first.
#[tokio::test]
async fn in_a_large_fleet_a_roll_call_finds_the_servers_that_a_stopped_group_must_ask() {
    let names = Vec::from_iter((0..90).map(|n| format!("s{n:02}")));
    let bind = |_| std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (ports, dir) = (Vec::from_iter(names.iter().map(bind)), tempfile::tempdir().unwrap());
    let fleet =
        names.iter().zip(&ports).fold(viewsync::Fleet::builder("test"), |fleet, (name, port)| {
            fleet.server(name, port.local_addr().unwrap())
        });
    let fleet = fleet.group(GROUP, ["s01"]).group("other", ["s89"]);
    let boot = async |n: usize, auto_init, are_rivals| {
        let server = viewsync::Server::builder(
            fleet.clone().auto_init(auto_init).build().unwrap(),
            &names[n],
        );
        let server = server.listener(ports[n].try_clone().unwrap()).rivals(move |_, _| are_rivals);
        server.data_dir(dir.path().join(&names[n])).start().await.unwrap()
    };
    let mut others = Vec::new();
    for n in (0..89).filter(|&n| n != 1) {
        others.push(boot(n, true, false).await);
    }
    let mut epoch = None;
    for (auto_init, are_rivals) in [(true, false), (false, true), (false, false)] {
        let servers = [boot(1, auto_init, are_rivals).await, boot(89, auto_init, are_rivals).await];
        let (replica, other) =
            (Replica::join(&servers[0], GROUP), Replica::join(&servers[1], "other"));
        let began = std::time::Instant::now();
        if are_rivals {
            let rival =
                viewsync::Wait { server: "s89".parse().unwrap(), why: viewsync::Why::KnowsRival };
            eventually(|| servers[0].status().groups[0].waiting_for.contains(&rival)).await;
            assert!(still_pending(replica.view_of(&["s01"])).await);
        } else {
            let view = replica.view_of(&["s01"]).await;
            assert_eq!(*epoch.get_or_insert(view.id.epoch), view.id.epoch);
            other.view_of(&["s89"]).await;
        }
        assert!(began.elapsed().as_secs() < 10, "without a roll it takes 21 s");
        for server in servers {
            soon(server.shutdown()).await;
        }
    }
}

#[tokio::test]
async fn a_group_that_is_stopped_whole_under_load_comes_back_with_every_committed_send() {
    let mut cluster = Cluster::of(&ABC);
    let mut committed = 0;
    for _stop in 0..4 {
        let replicas: [_; 3] = cluster.form().await;
        cluster.change(|fleet| fleet.auto_init(false));
        let kept = replicas[0].story().numbers_from("a").len() as u64;
        assert!(kept >= committed, "{kept} of {committed}");
        for replica in &replicas {
            replica.story().assert_has("a", kept);
            assert_ne!(replica.story().view.unwrap().origin, Origin::MayHaveLost);
        }
        eventually(|| ABC.iter().all(|name| files(&cluster, name) == ["note"])).await;

        let sending = async {
            for number in kept.. {
                let sent = replicas[0].group.send(&numbered(number, 5_000)).await;
                sent.ok()?.committed().await.ok()?;
                committed = number + 1;
            }
            Some(())
        };
        let stopping = async {
            let has_enough = move |story: &Story| {
                story.messages.get("a").is_some_and(|it| it.len() as u64 > kept + 200)
            };
            replicas[1].until(has_enough).await;
            stop(&cluster, &ABC).await
        };
        assert_eq!(tokio::join!(sending, stopping).1, []);
        assert!(ABC.iter().all(|name| files(&cluster, name) == ["note", "saved"]));
    }
}

#[tokio::test]
async fn servers_that_are_stopped_one_by_one_come_back_with_what_the_last_ones_had() {
    let mut cluster = Cluster::of(&ABC);
    let [a, _b, _c] = cluster.form().await;
    cluster.change(|fleet| fleet.auto_init(false));
    a.send_stable(0..10, 8).await;
    assert_eq!(stop(&cluster, &["c"]).await, []);
    a.send_stable(10..20, 8).await;
    for name in ["b", "a"] {
        assert_eq!(stop(&cluster, &[name]).await, []);
    }
    for replica in cluster.form::<3>().await {
        replica.story().assert_has("a", 20);
        assert_ne!(replica.story().view.unwrap().origin, Origin::MayHaveLost);
    }
}

#[tokio::test]
async fn a_server_that_is_cut_off_saves_however_long_its_group_would_wait_for_it() {
    let mut cluster = Cluster::of(&ABC).with_proxies().with_settings(30_000, 64);
    let _replicas: [_; 3] = cluster.form().await;
    cluster.cut_off("a");
    assert_eq!(stop(&cluster, &["a"]).await, []);
    assert_eq!(files(&cluster, "a"), ["note", "saved"]);
}

#[tokio::test]
async fn a_group_that_is_left_and_joined_again_in_one_process_keeps_its_state() {
    let mut cluster = Cluster::of(&["a"]);
    let [mut a] = cluster.form().await;
    for round in 0..3 {
        a.send_stable(round..round + 1, 8).await;
        soon(a.group.leave()).await;
        a = Replica::join(cluster.server("a"), GROUP);
        assert_ne!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
        a.story().assert_has("a", round + 1);
    }
}

#[tokio::test]
async fn a_saved_state_does_not_hide_a_later_crash() {
    let mut cluster = stopped(["a"]).await;
    let [a] = cluster.form().await;
    a.send_stable(300..301, 8).await;
    cluster.crash("a");
    let [a] = cluster.form().await;
    assert_eq!(a.story().view.unwrap().origin, Origin::MayHaveLost);
}

#[tokio::test]
async fn a_damaged_file_is_kept_and_none_of_it_reaches_the_application() {
    let mut cluster = stopped(["a"]).await;
    let mut bytes = std::fs::read(cluster.path("a/g.saved")).unwrap();
    bytes[2_900_000] ^= 1;
    std::fs::write(cluster.path("a/g.saved"), &bytes).unwrap();

    let [a] = cluster.form().await;
    assert_eq!(a.story().view.unwrap().origin, Origin::MayHaveLost);
    assert!(!a.story().saw("part"));
    assert!(std::fs::read(cluster.path("a/g.saved-aside-1")).unwrap() == bytes);
}

#[tokio::test]
async fn a_state_whose_note_was_deleted_is_set_aside() {
    let mut cluster = stopped(["a"]).await;
    std::fs::remove_file(cluster.path("a/g.note")).unwrap();
    let [a] = cluster.form().await;
    a.story().assert_has("a", 0);
    assert_eq!(files(&cluster, "a"), ["note", "saved-aside-1"]);
}

#[tokio::test]
async fn another_servers_file_is_set_aside() {
    let mut cluster = stopped(ABC).await;
    std::fs::copy(cluster.path("a/g.saved"), cluster.path("c/g.saved")).unwrap();
    let [_a, _b, c] = cluster.form().await;
    c.story().assert_has("a", 300);
    assert_eq!(files(&cluster, "c"), ["note", "saved-aside-1"]);
}

#[tokio::test]
async fn a_server_does_not_start_while_its_file_cannot_be_read() {
    let mut cluster = stopped(["a"]).await;
    let (file, elsewhere) = (cluster.path("a/g.saved"), cluster.path("unmounted"));
    std::fs::rename(&file, cluster.path("moved")).unwrap();
    std::os::unix::fs::symlink(&elsewhere, &file).unwrap();
    let refusal = cluster.boot("a", cluster.fleet_of("a")).await.unwrap_err();
    assert!(matches!(refusal, Error::UnreadState { .. }), "{refusal}");

    std::fs::rename(cluster.path("moved"), elsewhere).unwrap();
    let [a] = cluster.form().await;
    a.story().assert_has("a", 300);
}

/// A note may be older than the state, so each must be enough.
#[tokio::test]
async fn a_server_does_not_start_on_a_later_builds_note_or_state_and_leaves_it_whole() {
    let mut cluster = stopped(["a"]).await;
    let (dir, later) = (cluster.path("a"), viewsync::Format::NEWEST.0 + 1);
    let later_note = || {
        let json = format!(r#"{{"configuration":{{"format":{later}}},"all else":"is new"}}"#);
        let text = format!("{json}\n{:08x}\n", crc32fast::hash(json.as_bytes()));
        std::fs::write(dir.join("g.note"), text).unwrap();
    };
    let later_state = || {
        let dir = std::sync::Arc::new(viewsync_store::RealDir::new(&dir));
        let mut saving = viewsync_store::SavedFile::new(dir, GROUP).begin().unwrap();
        saving.append(&minicbor::to_vec((200, ())).unwrap()).unwrap();
        saving.finish().unwrap();
    };
    for (name, write) in [("g.note", &later_note as &dyn Fn()), ("g.saved", &later_state)] {
        let read = || std::fs::read(dir.join(name)).unwrap();
        let (ours, (), theirs) = (read(), write(), read());
        let refusal = cluster.boot("a", cluster.fleet_of("a")).await.unwrap_err();
        assert!(matches!(refusal, Error::FilesOfLaterBuild { .. }), "{refusal}");
        assert!(read() == theirs && files(&cluster, "a") == ["note", "saved"]);
        std::fs::write(dir.join(name), ours).unwrap();
    }
    let [a] = cluster.form().await;
    a.story().assert_has("a", 300);
}

#[tokio::test]
async fn the_last_holder_of_a_state_stays_until_its_disk_takes_it() {
    let mut cluster = Cluster::of(&["a"]);
    let [a] = cluster.form().await;
    a.send_stable(0..10, 8).await;
    // To a save, this is a disk that takes no new file. Permissions would not stop root.
    std::fs::create_dir(cluster.path("a/g.saving")).unwrap();
    let longer_than_any_leave = Duration::from_secs(7);
    assert!(tokio::time::timeout(longer_than_any_leave, stop(&cluster, &["a"])).await.is_err());
    assert!(cluster.server("a").status().disk_problems[GROUP].contains("cannot stop until"));

    std::fs::remove_dir(cluster.path("a/g.saving")).unwrap();
    assert_eq!(stop(&cluster, &["a"]).await, []);
    let [a] = cluster.form().await;
    a.story().assert_has("a", 10);
}

#[tokio::test]
async fn a_server_that_cannot_save_goes_once_the_group_has_gone_on_and_says_so() {
    let mut cluster = Cluster::of(&ABC);
    let [a, _b, _c] = cluster.form().await;
    std::fs::create_dir(cluster.path("c/g.saving")).unwrap();
    assert_eq!(stop(&cluster, &["c"]).await, [Unsaved::WriteFailed]);
    a.send_stable(0..1, 8).await;
}

#[tokio::test]
async fn an_application_that_gives_no_snapshot_or_has_gone_saves_nothing() {
    for has_gone in [false, true] {
        let mut cluster = Cluster::of(&["a"]);
        let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
        let (_group, mut events) = server.join(GROUP).unwrap();
        while !matches!(soon(events.next()).await, Some(Event::View { .. })) {}
        tokio::spawn(async move { while !has_gone && events.next().await.is_some() {} });
        assert_eq!(stop(&cluster, &["a"]).await, [Unsaved::NoSnapshot]);
        assert_eq!(files(&cluster, "a"), ["note"]);
    }
}

#[tokio::test]
async fn removing_a_group_deletes_its_saved_state() {
    let mut cluster = stopped(ABC).await;
    cluster.change(|fleet| fleet.group(GROUP, ["b", "c"]));
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    assert_eq!(files(&cluster, "a"), ["note", "saved"]);
    soon(server.remove(&GROUP.parse().unwrap())).await.unwrap();
    assert!(files(&cluster, "a").is_empty() && server.groups().is_empty());
    assert_eq!(stop(&cluster, &["a"]).await, []);
}

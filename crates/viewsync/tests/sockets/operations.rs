//! Reloading, forcing and shutting down.

use viewsync::{Delivery, Error, ForceError, Origin, Settings};

use crate::harness::*;

const ALL: [&str; 3] = ["a", "b", "c"];

#[tokio::test]
async fn reloading_adds_a_server_and_a_group_and_removes_a_server() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]).with(|fleet| fleet.group(GROUP, ALL));
    let [a, b, c] = cluster.form().await;
    a.send_stable(0..100, 100).await;
    let mut fleets = cluster.server("a").watch_fleet();

    cluster.change(|fleet| fleet.group(GROUP, ["a", "b", "c", "d"]).group("new", ["a"]));
    for name in ALL {
        cluster.reload(name).unwrap();
    }
    assert!(fleets.has_changed().unwrap() && fleets.borrow_and_update().group("new").is_some());
    Replica::join(cluster.server("a"), "new").view_of(&["a"]).await;
    let d = cluster.start("d").await;
    d.view_of(&["a", "b", "c", "d"]).await;

    cluster.change(|fleet| fleet.group(GROUP, ["a", "c", "d"]));
    cluster.reload("b").unwrap();
    b.until(|story| story.saw("ended")).await;
    for name in ["a", "c", "d"] {
        cluster.reload(name).unwrap();
    }
    c.view_of(&["a", "c", "d"]).await;
    a.send_stable(100..200, 100).await;
    d.story().assert_has("a", 200);
}

#[tokio::test]
async fn a_reload_that_needs_a_restart_is_refused_whole() {
    let mut cluster = Cluster::of(&["a"]);
    let [a] = cluster.form().await;
    let fleet = || cluster.builder_of("a").group("new", ["a"]);
    for (changed, key) in [
        (fleet().settings(Settings::default()), "[settings]"),
        (fleet().tls_dir("certs"), "[tls]"),
        (fleet().listen("a", "127.0.0.1:1"), "listens on"),
        (fleet().delivery(GROUP, Delivery::Safe), "groups.g.delivery"),
    ] {
        let error = cluster.server("a").reload(changed.build().unwrap()).unwrap_err();
        assert!(
            matches!(error, Error::NeedsRestart(_) | Error::TlsNeedsRestarts)
                && error.to_string().contains(key),
            "{error}"
        );
        assert_eq!(*cluster.server("a").fleet(), cluster.fleet_of("a"));
    }
    a.send_stable(0..1, 8).await;
}

#[tokio::test]
async fn forcing_forms_a_group_without_the_servers_that_are_gone() {
    let mut cluster = Cluster::of(&ALL).with_proxies();
    let [a, _b, _c] = cluster.form().await;
    a.send_stable(0..100, 100).await;
    let gone = ["b", "c"].map(|name| name.parse().unwrap());
    let early = cluster.server("a").force(GROUP, &gone).await;
    assert!(matches!(early, Err(Error::Force(ForceError::HasPrimary))), "{early:?}");

    // Cut off first, or `a` and `c` could install a view of two between the crashes.
    cluster.cut_off("a");
    for name in ["b", "c"] {
        cluster.crash(name);
    }
    cluster.heal();
    a.until(|story| story.saw("minority")).await;
    soon(cluster.server("a").force(GROUP, &gone)).await.unwrap();
    assert_eq!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
    a.send_stable(100..101, 100).await;
    a.story().assert_has("a", 101);
}

#[tokio::test]
async fn a_rolling_restart_loses_nothing_and_refuses_nothing_at_servers_that_stay_up() {
    let mut cluster = Cluster::of(&ALL);
    let mut replicas: [Replica; 3] = cluster.form().await;
    for (turn, name) in ALL.into_iter().enumerate() {
        let sender = &replicas[(turn + 1) % 3];
        let restart = async {
            soon(cluster.server(name).shutdown()).await;
            assert!(matches!(cluster.server(name).join(GROUP), Err(Error::Stopped)));
            let replica = cluster.start(name).await;
            replica.view_of(&ALL).await;
            replica
        };
        let load = async {
            for round in 0.. {
                sender.send_stable(round * 20..(round + 1) * 20, 100).await;
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        };
        let restarted =
            tokio::select! { replica = restart => replica, () = load => unreachable!() };
        replicas[turn] = restarted;
    }
    replicas[0].group.send(&numbered(u64::MAX, 8)).await.unwrap().await;
    for replica in &replicas {
        assert!(replica.story().messages == replicas[0].story().messages);
        for name in ["b", "c"] {
            replica.story().assert_has(name, replica.story().messages[name].len() as u64);
        }
    }
}

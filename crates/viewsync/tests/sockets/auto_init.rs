//! A group starts by itself only once every server of the file has said that it knows nothing of it.

use viewsync::{Epoch, Fleet, FleetBuilder, Need, Origin};

use crate::harness::*;
use crate::operations::{carry_out, force};

const ALL: [&str; 3] = ["a", "b", "c"];

/// Every server says what it needs from the start, so this gives the group time to start all the same.
pub async fn assert_waits(cluster: &Cluster, server: &str, replica: &Replica, need: Need) {
    for _ in 0..5 {
        let start = replica.until(|story| story.view.is_some());
        assert!(still_pending(start).await, "the group has started by itself at {server}");
    }
    assert_eq!(cluster.status(server).needs, Some(need));
}

#[tokio::test]
async fn a_group_waits_for_a_server_of_the_file_that_is_not_on_its_roster() {
    let mut cluster = Cluster::of(&ALL).with(|fleet| fleet.group(GROUP, ["b"]));
    let b = cluster.start("b").await;
    for name in ["a", "c"] {
        assert_waits(&cluster, "b", &b, Need::Init).await;
        cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
    }
    assert_eq!(b.view_of(&["b"]).await.origin, Origin::FirstStart);
}

#[tokio::test]
async fn a_group_does_not_start_while_any_file_lacks_auto_init() {
    for roster in [&ALL[..], &ALL[..2]] {
        let mut cluster = Cluster::of(&ALL).with(move |fleet| fleet.group(GROUP, roster));
        let careful = cluster.builder_of("c").auto_init(false).build().unwrap();
        let c = cluster.boot("c", careful).await.unwrap();
        let _c = roster.contains(&"c").then(|| Replica::join(&c, GROUP));
        let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
        assert_waits(&cluster, "a", &a, Need::Init).await;

        cluster.reload("c").unwrap();
        a.view_of(roster).await;
    }
}

#[tokio::test]
async fn a_reload_that_drops_auto_init_counts_for_a_group_that_is_already_joined() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let a = cluster.start("a").await;
    cluster.server("a").reload(cluster.builder_of("a").auto_init(false).build().unwrap()).unwrap();
    let _b = cluster.start("b").await;
    assert_waits(&cluster, "a", &a, Need::Init).await;
}

#[tokio::test]
async fn the_new_servers_of_a_move_wait_for_the_group_although_they_start_first() {
    let mut cluster = Cluster::of(&["a", "x"]).with(|fleet| fleet.group(GROUP, ["a"]));
    let [a] = cluster.form().await;
    a.send_stable(0..10, 8).await;

    cluster.change(|fleet| fleet.group(GROUP, ["x"]));
    let x = cluster.start("x").await;
    assert_waits(&cluster, "x", &x, Need::Init).await;
    cluster.reload("a").unwrap();
    x.view_of(&["x"]).await;
    x.story().assert_has("a", 10);
}

#[tokio::test]
async fn a_server_with_an_old_file_and_an_emptied_note_or_none_rejoins_the_group_that_has_grown() {
    for is_emptied in [false, true] {
        let mut cluster = Cluster::of(&ALL);
        let [a, _b, _c] = cluster.form().await;
        a.send_stable(0..10, 8).await;
        let epoch = a.view_of(&ALL).await.id.epoch;
        cluster.crash("c");
        a.view_of(&["a", "b"]).await;
        empty_disk(&cluster.path("c"));
        if is_emptied {
            std::fs::create_dir(cluster.path("c")).unwrap();
            std::fs::write(cluster.path("c").join("g.note"), "").unwrap();
        }

        let alone = cluster.builder_of("c").group(GROUP, ["c"]).build().unwrap();
        let c = Replica::join(&cluster.boot("c", alone).await.unwrap(), GROUP);
        let first = c.until(|story| story.view.is_some()).await.view.unwrap();
        assert_eq!(first.id.epoch, epoch, "c has started a second primary");
    }
}

#[tokio::test]
async fn a_server_that_the_first_ones_file_lacks_must_answer_too() {
    let mut cluster = Cluster::of(&ALL).with(|fleet| fleet.group(GROUP, ["b"]));
    let narrow = ["a", "b"]
        .iter()
        .fold(Fleet::builder("test"), |fleet, name| fleet.server(name, cluster.address(name)));
    cluster.boot("a", narrow.auto_init(true).build().unwrap()).await.unwrap();
    let b = cluster.start("b").await;
    assert_waits(&cluster, "b", &b, Need::Init).await;
    cluster.boot("c", cluster.fleet_of("c")).await.unwrap();
    b.view_of(&["b"]).await;
}

/// `b` calls the roll for `c`, and also hears from `d`, which takes a roll only from `a`.
#[tokio::test]
async fn a_server_with_another_first_server_does_not_hold_up_the_roll() {
    let mut cluster = Cluster::of(&["a", "b", "c", "d"]);
    let file = |cluster: &Cluster, servers: &[&str]| {
        let add = |fleet: FleetBuilder, name: &&str| fleet.server(name, cluster.address(name));
        servers.iter().fold(Fleet::builder("test").auto_init(true), add)
    };
    let wide = file(&cluster, &["a", "b", "c", "d"]).group("waits", ["d"]).build().unwrap();
    let _waits = Replica::join(&cluster.boot("d", wide).await.unwrap(), "waits");
    let narrow = file(&cluster, &["b", "c", "d"]).group(GROUP, ["b"]).group("h", ["c"]);
    let b = cluster.boot("b", narrow.clone().build().unwrap()).await.unwrap();
    let c = cluster.boot("c", file(&cluster, &["b", "c", "d"]).build().unwrap()).await.unwrap();
    let first = Replica::join(&b, GROUP);
    first.view_of(&["b"]).await;

    c.reload(narrow.build().unwrap()).unwrap();
    let began = std::time::Instant::now();
    Replica::join(&c, "h").view_of(&["c"]).await;
    assert!(began.elapsed().as_secs() < 5);
}

/// The roll that let the group start is still recent, and says that nobody else has a part in it.
#[tokio::test]
async fn a_rebuilt_server_does_not_go_by_the_roll_that_first_started_its_group() {
    let mut cluster = Cluster::of(&["a", "x"]).with(|fleet| fleet.group(GROUP, ["x"]));
    let old_file = cluster.fleet_of("x");
    cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let x = cluster.start("x").await;
    x.view_of(&["x"]).await;
    x.send_stable(0..10, 8).await;
    // So that no roll call is still under way, and sees the move. Less could only hide the fault.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    // In two steps, so that `a` has no reason to call the roll again.
    cluster.change(|fleet| fleet.group(GROUP, ["a", "x"]));
    ["a", "x"].into_iter().for_each(|name| cluster.reload(name).unwrap());
    let a = Replica::join(cluster.server("a"), GROUP);
    a.view_of(&["a", "x"]).await;
    cluster.change(|fleet| fleet.group(GROUP, ["a"]));
    ["a", "x"].into_iter().for_each(|name| cluster.reload(name).unwrap());
    a.view_of(&["a"]).await;

    cluster.crash("x");
    empty_disk(&cluster.path("x"));
    let x = Replica::join(&cluster.boot("x", old_file).await.unwrap(), GROUP);
    assert_waits(&cluster, "x", &x, Need::Init).await;
}

#[tokio::test]
async fn a_server_that_is_restored_from_before_a_move_waits_for_an_order() {
    let mut cluster = Cluster::of(&["a", "x"]).with(|fleet| fleet.group(GROUP, ["a"]));
    let [_a] = cluster.form().await;
    let (note, old_file) = (cluster.path("a").join("g.note"), cluster.fleet_of("a"));
    eventually(|| note.exists()).await;
    let backup = std::fs::read(&note).unwrap();
    cluster.change(|fleet| fleet.group(GROUP, ["x"]));
    let x = cluster.start("x").await;
    cluster.reload("a").unwrap();
    x.view_of(&["x"]).await;

    cluster.crash("a");
    std::fs::write(note, backup).unwrap();
    // This names x, and lasts a moment longer than the move.
    let _ = std::fs::remove_file(cluster.path("a").join("g.moving"));
    let a = Replica::join(&cluster.boot("a", old_file).await.unwrap(), GROUP);
    assert_waits(&cluster, "a", &a, Need::Force).await;
}

#[tokio::test]
async fn a_rebooted_group_recovers_once_every_server_answers_and_a_retired_one_is_no_obstacle() {
    let mut cluster = Cluster::of(&ALL);
    let _replicas: [_; 3] = cluster.form().await;
    cluster.change(|fleet| fleet.group(GROUP, ["b", "c"]));
    ALL.into_iter().for_each(|name| cluster.reload(name).unwrap());
    for name in ALL {
        let note = || std::fs::read_to_string(cluster.path(name).join("g.note"));
        eventually(|| note().is_ok_and(|it| it.contains(r#""roster":["b","c"]"#))).await;
    }
    ALL.into_iter().for_each(|name| cluster.crash(name));

    let (b, _c) = (cluster.start("b").await, cluster.start("c").await);
    eventually(|| cluster.status("b").needs == Some(Need::Force)).await;
    assert_waits(&cluster, "b", &b, Need::Force).await;
    cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    assert_eq!(b.view_of(&["b", "c"]).await.origin, Origin::MayHaveLost);
}

/// `a` sleeps through a move, and wakes beside servers that have been rebuilt. Both its leave to start and
/// the roll that gave it are still recent. If `is_busy`, it also waits all along for another group.
async fn assert_a_sleeper_asks_afresh(is_busy: bool) {
    let idle = move |fleet: FleetBuilder| match is_busy {
        true => fleet.group("idle", ["a", "b"]),
        false => fleet,
    };
    let mut cluster = Cluster::of(&["a", "b", "c", "x"]).with_proxies().with(idle);
    cluster.change(|fleet| fleet.group(GROUP, ALL));
    cluster.boot("x", cluster.fleet_of("x")).await.unwrap();
    let [a, b, _c] = cluster.form().await;
    let _idle = is_busy.then(|| Replica::join(cluster.server("a"), "idle"));
    let epoch = a.view_of(&ALL).await.id.epoch;

    cluster.cut_off("a");
    b.view_of(&["b", "c"]).await;
    assert_a_founds_nothing_after_a_move(cluster, epoch).await;
}

/// The group moves while `a` is cut off, and the other old servers are rebuilt. `epoch` is the last that `a` knows.
async fn assert_a_founds_nothing_after_a_move(mut cluster: Cluster, epoch: Epoch) {
    cluster.change(|fleet| fleet.group(GROUP, ["x"]));
    ["b", "c", "x"].into_iter().for_each(|name| cluster.reload(name).unwrap());
    let x = Replica::join(cluster.server("x"), GROUP);
    x.view_of(&["x"]).await;
    for name in ["b", "c"] {
        cluster.crash(name);
        empty_disk(&cluster.path(name));
        let unaware = cluster.fleet_of(name).without_groups(&[GROUP.parse().unwrap()]);
        cluster.boot(name, unaware).await.unwrap();
    }
    cluster.reset_connections();
    cluster.heal();
    cluster.cut_path("a", "x");
    let is_anew = || cluster.status("a").view.is_some_and(|view| view.id.epoch != epoch);
    eventually(|| is_anew() || cluster.status("a").needs == Some(Need::Force)).await;
    // For it to look at its groups a few times. Less could only hide the fault.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert!(!is_anew(), "a has started a second primary");
}

#[tokio::test]
async fn a_server_that_slept_through_a_move_does_not_go_by_the_roll_that_first_started_its_group() {
    assert_a_sleeper_asks_afresh(false).await;
}

#[tokio::test]
async fn nor_does_one_that_has_been_waiting_for_another_group_all_along() {
    assert_a_sleeper_asks_afresh(true).await;
}

/// `a` has its leave to start, and waits only for `c`. Its note does not change from then on.
#[tokio::test]
async fn nor_does_one_that_was_already_waiting_when_the_group_went_on_without_it() {
    let mut cluster = Cluster::of(&["a", "b", "c", "x"]).with_proxies();
    cluster.change(|fleet| fleet.group(GROUP, ALL));
    cluster.boot("x", cluster.fleet_of("x")).await.unwrap();
    let [a, _b, _c] = cluster.form().await;
    let epoch = a.view_of(&ALL).await.id.epoch;
    eventually(|| ALL.iter().all(|name| cluster.path(name).join("g.note").exists())).await;
    ALL.into_iter().for_each(|name| cluster.crash(name));
    let (_a, b) = (cluster.start("a").await, cluster.start("b").await);
    // It answers the roll, but waits in vain for a server that only its own file has.
    let careful = cluster.builder_of("c").server("y", "127.0.0.1:1").build().unwrap();
    let _c = Replica::join(&cluster.boot("c", careful).await.unwrap(), GROUP);
    eventually(|| ALL.iter().all(|name| cluster.status(name).needs == Some(Need::Force))).await;
    // For `a` to be sent a roll. Less could only hide the fault.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    cluster.cut_off("a");
    let misses_a = |name| cluster.status(name).waiting_for.iter().any(|it| &*it.server == "a");
    eventually(|| misses_a("b") && misses_a("c")).await;
    carry_out(&cluster, &["b", "c"], force(&["a"])).await;
    b.view_of(&["b", "c"]).await;
    assert_a_founds_nothing_after_a_move(cluster, epoch).await;
}

/// `asker` has a file from long ago. It hears from `x` before the group moves there, and from `y` after it has left.
async fn assert_a_roll_does_not_miss_a_move(asker: &'static str, first_lists_y: bool) {
    let mut cluster = Cluster::of(&["a", "b", "x", "y"]).with_proxies();
    let file = |cluster: &Cluster, me: &'static str, roster: &str| {
        let (whole, fleet) = (cluster.fleet_of(me), Fleet::builder("test").auto_init(true));
        let add = |fleet: FleetBuilder, name: &str| {
            fleet.server(name, &whole.server(name).unwrap().address)
        };
        let y = (me != "a" || first_lists_y).then_some("y");
        ["a", "b", "x"]
            .into_iter()
            .chain(y)
            .fold(fleet, add)
            .group(GROUP, [roster])
            .build()
            .unwrap()
    };
    for name in ["a", "b", "x", "y"] {
        let roster = if name == "a" { "x" } else { "y" };
        cluster.boot(name, file(&cluster, name, roster)).await.unwrap();
    }
    let y = Replica::join(cluster.server("y"), GROUP);
    cluster.init(&["y"]).await;
    y.view_of(&["y"]).await;
    cluster.server(asker).reload(file(&cluster, asker, asker)).unwrap();
    let stale = Replica::join(cluster.server(asker), GROUP);
    assert_waits(&cluster, asker, &stale, Need::Init).await;
    cluster.cut_path(asker, "y");
    // For the next roll to be answered by all whom it can reach. Less could only hide the fault.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;

    for name in ["x", "y"] {
        cluster.server(name).reload(file(&cluster, name, "x")).unwrap();
    }
    let x = Replica::join(cluster.server("x"), GROUP);
    x.view_of(&["x"]).await;
    cluster.crash("y");
    empty_disk(&cluster.path("y"));
    cluster.boot("y", file(&cluster, "y", "x")).await.unwrap();
    cluster.reset_connections();
    cluster.heal();
    let start = stale.until(|story| story.view.is_some());
    let started = tokio::time::timeout(std::time::Duration::from_secs(4), start).await;
    assert!(started.is_err(), "the group has two primaries");
}

#[tokio::test]
async fn a_group_that_moves_during_a_roll_is_not_missed() {
    assert_a_roll_does_not_miss_a_move("a", true).await;
}

#[tokio::test]
async fn nor_is_one_that_moves_from_a_server_which_the_first_ones_file_lacks() {
    assert_a_roll_does_not_miss_a_move("b", false).await;
}

/// Two files have different first servers, whose rolls overlap. Each has heard from one rival before that
/// was given its file, and hears from the other afterwards.
#[tokio::test]
async fn rivals_that_are_late_for_two_overlapping_rolls_do_not_both_start() {
    const NAMES: [&str; 4] = ["a", "b", "x", "y"];
    let mut cluster = Cluster::of(&NAMES).with_proxies();
    let file = |cluster: &Cluster, me: &'static str, servers: &[&str], group: &str| {
        let (whole, fleet) = (cluster.fleet_of(me), Fleet::builder("test").auto_init(true));
        let add = |fleet: FleetBuilder, name: &&str| {
            fleet.server(name, &whole.server(name).unwrap().address)
        };
        servers.iter().fold(fleet, add).group(group, [me]).build().unwrap()
    };
    // For a roll to be answered by all whom it can reach. Less could only hide the fault.
    let settle = || tokio::time::sleep(std::time::Duration::from_secs(1));
    for name in NAMES {
        cluster.boot(name, file(&cluster, name, &NAMES, name)).await.unwrap();
    }
    cluster.cut_path("a", "x");
    cluster.cut_path("b", "y");
    let _a = Replica::join(cluster.server("a"), "a");
    settle().await;
    // A caller that is turned away would hold them up.
    let keep_a_away = || ["b", "y"].into_iter().for_each(|name| cluster.cut_path("a", name));
    keep_a_away();
    cluster.server("b").reload(file(&cluster, "b", &NAMES[1..], "b")).unwrap();
    let _b = Replica::join(cluster.server("b"), "b");
    settle().await;

    cluster.server("x").reload(file(&cluster, "x", &NAMES, GROUP)).unwrap();
    cluster.server("y").reload(file(&cluster, "y", &NAMES[1..], GROUP)).unwrap();
    let [x, y] = ["x", "y"].map(|name| Replica::join(cluster.server(name), GROUP));
    cluster.heal();
    keep_a_away();
    let both = async { (x.view_of(&["x"]).await, y.view_of(&["y"]).await) };
    let started = tokio::time::timeout(std::time::Duration::from_secs(4), both).await;
    assert!(started.is_err(), "the group has two primaries");
}

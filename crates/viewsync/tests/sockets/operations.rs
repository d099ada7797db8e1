//! Starting, reloading, forcing, removing and shutting down.

use tokio::io::AsyncWriteExt;
use viewsync::{
    Answers, Cause, Delivery, Error, Format, Need, Obstacle, Order, OrderError, Origin, Plan,
    Settings, UNVERIFIED_CALLER, Wait, Why, tls,
};

use crate::bad_input::{VERSION, hello};
use crate::harness::*;

const ALL: [&str; 3] = ["a", "b", "c"];

fn init(absent: &[&str]) -> Order {
    Order::Init { absent: absent.iter().map(|name| name.parse().unwrap()).collect() }
}

pub fn force(gone: &[&str]) -> Order {
    Order::Force { gone: gone.iter().map(|name| name.parse().unwrap()).collect() }
}

/// What an operator who can reach these servers would plan.
fn plan(cluster: &Cluster, servers: &[&str], order: Order) -> Result<Plan, Obstacle> {
    let standing = |name: &&str| cluster.server(name).standing(&GROUP.parse().unwrap()).unwrap();
    let standings: Vec<_> = servers.iter().map(standing).collect();
    Answers::gather(&standings).judge(Some(&order))
}

async fn give(cluster: &Cluster, plan: Plan) -> Result<(), Error> {
    soon(cluster.server(&plan.founder.clone()).found(&GROUP.parse().unwrap(), plan)).await
}

pub async fn carry_out(cluster: &Cluster, servers: &[&str], order: Order) {
    give(cluster, plan(cluster, servers, order).unwrap()).await.unwrap();
}

#[tokio::test]
async fn a_server_can_be_called_during_a_reload_by_one_who_has_its_fleet_borrowed() {
    let mut cluster = Cluster::of(&["a"]);
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    cluster.change(|fleet| fleet.group("new", ["a"]));
    let (fleets, new) = (server.watch_fleet(), cluster.fleet_of("a"));
    let (joined, has_joined) = std::sync::mpsc::channel();
    let runtime = tokio::runtime::Handle::current();
    std::thread::scope(|threads| {
        let borrowed = fleets.borrow();
        threads.spawn(|| server.reload(new).unwrap());
        threads.spawn(|| {
            let _entered = runtime.enter();
            while server.join("new").is_err() {
                std::thread::yield_now();
            }
            joined.send(()).unwrap();
        });
        let outcome = has_joined.recv_timeout(std::time::Duration::from_secs(30));
        drop(borrowed);
        outcome.expect("the reload and the join wait for each other");
    });
    assert!(fleets.borrow().group("new").is_some());
}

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
    let new = Replica::join(cluster.server("a"), "new");
    let d = cluster.start("d").await;
    new.view_of(&["a"]).await;
    d.view_of(&["a", "b", "c", "d"]).await;

    cluster.change(|fleet| fleet.group(GROUP, ["a", "c", "d"]));
    for name in ["b", "a", "c", "d"] {
        cluster.reload(name).unwrap();
    }
    b.until(|story| story.saw("ended")).await;
    c.view_of(&["a", "c", "d"]).await;
    a.send_stable(100..200, 100).await;
    d.story().assert_has("a", 200);
}

#[tokio::test]
async fn a_group_starts_only_when_told_to_and_only_without_servers_that_are_named() {
    let mut cluster = Cluster::of(&ALL).with(|fleet| fleet.auto_init(false));
    let (a, _b) = (cluster.start("a").await, cluster.start("b").await);
    assert!(still_pending(a.view_of(&["a", "b"])).await);
    assert_eq!(cluster.status("a").needs, Some(Need::Init));

    assert_eq!(plan(&cluster, &["a", "b"], init(&[])).unwrap_err().cause, Cause::Absent);
    let first = plan(&cluster, &["a", "b"], init(&["c"])).unwrap();
    give(&cluster, first.clone()).await.unwrap();
    assert_eq!(a.view_of(&["a", "b"]).await.origin, Origin::FirstStart);
    a.send_stable(0..10, 8).await;
    let c = cluster.start("c").await;
    c.view_of(&ALL).await;
    let again = give(&cluster, first.clone()).await;
    assert!(matches!(again, Err(Error::Order(OrderError::HasPrimary))), "{again:?}");
    c.story().assert_has("a", 10);

    cluster.crash("a");
    cluster.crash("b");
    cluster.crash("c");
    let _a = cluster.start("a").await;
    assert_eq!(plan(&cluster, &["a"], init(&["c"])).unwrap_err().cause, Cause::HasRun);
    let replayed = give(&cluster, first).await;
    assert!(matches!(replayed, Err(Error::Order(OrderError::NotFounder))), "{replayed:?}");
}

#[tokio::test]
async fn a_founder_drops_a_plan_that_overlooks_a_server_that_it_hears_from() {
    let mut cluster = Cluster::of(&ALL).with(|fleet| fleet.auto_init(false));
    let (a, _b, _c) =
        (cluster.start("a").await, cluster.start("b").await, cluster.start("c").await);
    eventually(|| cluster.status("a").waiting_for.is_empty()).await;
    let outcome = give(&cluster, plan(&cluster, &["a", "b"], force(&["c"])).unwrap()).await;
    assert!(matches!(outcome, Err(Error::PlanChanged)), "{outcome:?}");
    assert!(a.story().view.is_none());
}

#[tokio::test]
async fn a_group_that_has_lost_every_disk_waits_and_is_never_forced_into_a_first_start() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.auto_init(false));
    let _first = cluster.start("a").await;
    carry_out(&cluster, &["a"], init(&[])).await;
    cluster.crash("a");
    empty_disk(&cluster.path("a"));

    let a = cluster.start("a").await;
    assert!(still_pending(a.view_of(&["a"])).await);
    carry_out(&cluster, &["a"], force(&[])).await;
    assert_eq!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
}

#[tokio::test]
async fn one_edit_replaces_every_server_and_keeps_the_data() {
    let names = ["a", "b", "c", "x", "y", "z"];
    let mut cluster = Cluster::of(&names).with(|fleet| fleet.group(GROUP, ALL));
    let old: [Replica; 3] = cluster.form().await;
    old[0].send_stable(0..100, 100).await;
    let epoch = old[0].story().view.unwrap().id.epoch;

    // These groups start by themselves. The new servers come first, and must not.
    cluster.change(|fleet| fleet.group(GROUP, ["x", "y", "z"]));
    let (x, _y, _z) =
        (cluster.start("x").await, cluster.start("y").await, cluster.start("z").await);
    crate::auto_init::assert_waits(&cluster, "x", &x, Need::Init).await;
    ALL.into_iter().for_each(|name| cluster.reload(name).unwrap());

    assert_eq!(x.view_of(&["x", "y", "z"]).await.id.epoch, epoch);
    x.story().assert_has("a", 100);
    for (name, replica) in ALL.into_iter().zip(&old) {
        replica.until(|story| story.saw("ended")).await;
        assert!(cluster.server(name).groups().is_empty());
    }
}

#[tokio::test]
async fn delivery_and_the_eviction_timeout_change_while_the_group_runs() {
    let mut cluster = Cluster::of(&ALL);
    let [a, _b, c] = cluster.form().await;
    cluster.change(|fleet| fleet.delivery(GROUP, Delivery::Safe).evict_after_ms(GROUP, 3000));
    for (turn, name) in (0..).zip(ALL) {
        assert_eq!(c.story().view.unwrap().configuration.delivery, Delivery::OnReceipt);
        cluster.reload(name).unwrap();
        a.send_stable(turn * 10..(turn + 1) * 10, 8).await;
    }
    let wanted = cluster.fleet_of("c").configuration(GROUP).unwrap().with_at_least(Format::NEWEST);
    c.until(move |story| story.view.as_ref().is_some_and(|it| *it.configuration == wanted)).await;
    a.send_stable(30..40, 8).await;
    c.story().assert_has("a", 40);
}

#[tokio::test]
async fn a_new_group_starts_in_the_newest_format_unless_its_file_names_one() {
    let mut cluster = Cluster::of(&ALL);
    let [a, _b, _c] = cluster.form().await;
    assert_eq!(a.view_of(&ALL).await.configuration.format, Format::NEWEST);
    let status = cluster.status("a");
    assert_eq!(status.wanted, status.configuration);
    cluster.reload("a").unwrap();
    cluster.change(|fleet| fleet.format(Format::V7));
    assert!(matches!(cluster.reload("a"), Err(viewsync::Error::FormatCannotFall(..))));

    let mut pinned = Cluster::of(&ALL).with(|fleet| fleet.format(Format::V7));
    let [a, _b, _c] = pinned.form().await;
    assert_eq!(a.view_of(&ALL).await.configuration.format, Format::V7);
}

#[tokio::test]
async fn a_group_that_the_file_leaves_out_runs_on_until_it_is_removed() {
    let mut cluster = Cluster::of(&["a", "b"]);
    let with_extra = |cluster: &Cluster, name| {
        cluster.builder_of(name).group("extra", ["a", "b"]).build().unwrap()
    };
    let mut replicas = Vec::new();
    for name in ["a", "b"] {
        let server = cluster.boot(name, with_extra(&cluster, name)).await.unwrap();
        replicas.push(Replica::join(&server, "extra"));
    }
    replicas[0].view_of(&["a", "b"]).await;
    let extra = "extra".parse().unwrap();
    let early = cluster.server("a").remove(&extra).await;
    assert!(matches!(early, Err(Error::StillWanted(_))), "{early:?}");

    cluster.reload("a").unwrap();
    replicas[0].send_stable(0..10, 8).await;
    cluster.crash("b");
    let b = cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
    assert!(b.groups().contains(&extra));
    let restarted = Replica::join(&b, "extra");
    restarted.view_of(&["a", "b"]).await;
    restarted.story().assert_has("a", 10);

    b.remove(&extra).await.unwrap();
    restarted.until(|story| story.saw("ended")).await;
    assert!(!b.groups().contains(&extra) && !cluster.path("b/extra.note").exists());
}

#[tokio::test]
async fn a_reload_that_needs_a_restart_is_refused_whole() {
    let mut cluster = Cluster::of(&["a"]);
    let [a] = cluster.form().await;
    let fleet = || cluster.builder_of("a").group("new", ["a"]);
    for (changed, key) in [
        (fleet().settings(Settings { group_budget_mib: 8, ..Settings::default() }), "budget"),
        (fleet().tls_dir("certs"), "[tls]"),
        (fleet().listen("a", "127.0.0.1:1"), "listens on"),
    ] {
        let error = cluster.server("a").reload(changed.build().unwrap()).unwrap_err();
        let is_right_kind = match key {
            "[tls]" => matches!(error, Error::TlsNeedsRestarts),
            _ => matches!(error, Error::NeedsRestart(_)),
        };
        assert!(is_right_kind && error.to_string().contains(key), "{error}");
        assert_eq!(*cluster.server("a").fleet(), cluster.fleet_of("a"));
    }
    a.send_stable(0..1, 8).await;
}

#[tokio::test]
async fn forcing_forms_a_group_without_the_servers_that_are_gone() {
    let mut cluster = Cluster::of(&ALL).with_proxies();
    let [a, _b, _c] = cluster.form().await;
    a.send_stable(0..100, 100).await;
    assert_eq!(plan(&cluster, &["a"], force(&["b", "c"])).unwrap_err().cause, Cause::Running);

    // Cut off first, or `a` and `c` could install a view of two between the crashes.
    cluster.cut_off("a");
    for name in ["b", "c"] {
        cluster.crash(name);
    }
    cluster.heal();
    a.until(|story| story.saw("minority")).await;
    carry_out(&cluster, &["a"], force(&["b", "c"])).await;
    assert_eq!(a.view_of(&["a"]).await.origin, Origin::MayHaveLost);
    a.send_stable(100..101, 100).await;
    a.story().assert_has("a", 101);
}

#[tokio::test]
async fn two_primaries_that_meet_both_stop_until_an_operator_discards_one() {
    let mut cluster = Cluster::of(&ALL).with_proxies();
    let [a, b, _c] = cluster.form().await;
    cluster.cut_off("a");
    a.until(|story| story.saw("minority")).await;
    carry_out(&cluster, &["a"], force(&["b", "c"])).await;
    b.view_of(&["b", "c"]).await;
    a.send_stable(0..10, 8).await;
    b.send_stable(0..10, 8).await;

    cluster.heal();
    eventually(|| ALL.iter().all(|name| cluster.status(name).needs == Some(Need::Choice))).await;
    assert!(a.group.try_send(b"").is_err() && b.group.try_send(b"").is_err());
    assert!(still_pending(b.view_of(&ALL)).await);

    cluster.crash("a");
    empty_disk(&cluster.path("a"));
    let a = cluster.start("a").await;
    assert_eq!(a.view_of(&ALL).await.origin, Origin::MayHaveLost);
    a.story().assert_has("b", 10);
}

#[tokio::test]
async fn a_group_that_was_started_again_by_mistake_stops_when_it_meets_the_old_state() {
    let mut cluster = Cluster::of(&ALL).with_proxies().with(|fleet| fleet.auto_init(false));
    let (a, _b, c) = (cluster.start("a").await, cluster.start("b").await, cluster.start("c").await);
    carry_out(&cluster, &ALL, init(&[])).await;
    c.view_of(&ALL).await;
    a.send_stable(0..10, 8).await;

    cluster.cut_off("c");
    let rebuild = async |cluster: &mut Cluster| {
        ["a", "b"].into_iter().for_each(|name| cluster.crash(name));
        ["a", "b"].iter().for_each(|name| empty_disk(&cluster.path(name)));
        (cluster.start("a").await, cluster.start("b").await)
    };
    let _mistaken = rebuild(&mut cluster).await;
    carry_out(&cluster, &["a", "b"], init(&["c"])).await;
    cluster.heal();
    eventually(|| ALL.iter().all(|name| cluster.status(name).needs == Some(Need::Choice))).await;

    let (a, _b) = rebuild(&mut cluster).await;
    carry_out(&cluster, &ALL, force(&[])).await;
    assert_eq!(a.view_of(&ALL).await.origin, Origin::MayHaveLost);
    a.story().assert_has("a", 10);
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

#[tokio::test]
async fn a_reload_during_a_leave_is_what_the_server_answers_with_afterwards() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.auto_init(false));
    let server = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let (group, mut events) = server.join(GROUP).unwrap();
    // A leave lasts until the last event has been read.
    assert!(still_pending(group.leave()).await);
    cluster.change(|fleet| fleet.evict_after_ms(GROUP, 7000));
    cluster.reload("a").unwrap();
    while soon(events.next()).await.is_some() {}

    let standing = serde_json::to_value(server.standing(group.name()).unwrap()).unwrap();
    let wanted = serde_json::to_value(server.fleet().configuration(GROUP)).unwrap();
    assert_eq!(standing["wanted"], wanted);
}

#[tokio::test]
async fn an_order_that_lapses_names_the_participants_that_its_founder_did_not_hear() {
    let mut cluster =
        Cluster::of(&["a", "b"]).with(|fleet| fleet.auto_init(false).group(GROUP, ["a"]));
    // This gives `b` a say, though nothing but the plan tells `a` to wait for it.
    std::fs::create_dir(cluster.path("b")).unwrap();
    std::fs::write(cluster.path("b/g.note"), "").unwrap();
    cluster.boot("b", cluster.fleet_of("b")).await.unwrap();
    let _a = cluster.start("a").await;
    let plan = plan(&cluster, &["a", "b"], force(&[])).unwrap();
    cluster.crash("b");

    let outcome = give(&cluster, plan).await;
    let silent = [Wait { server: "b".parse().unwrap(), why: Why::Silent }];
    assert!(matches!(&outcome, Err(Error::NotFormed(waits)) if *waits == silent), "{outcome:?}");
}

#[tokio::test]
async fn a_server_with_another_authority_holds_up_an_order_until_it_is_excused() {
    let cluster = Cluster::of(&["a", "x"]).with(|fleet| fleet.auto_init(false).group(GROUP, ["a"]));
    let mut cluster = cluster.with_tls();
    let a = cluster.start("a").await;
    let theirs = cluster.builder_of("x").group(GROUP, ["a", "x"]).tls_dir(cluster.path("other"));
    let theirs = theirs.build().unwrap();
    tls::issue_missing(&theirs, &cluster.path("other"), tls::DEFAULT_VALIDITY).unwrap();
    let _x = Replica::join(&cluster.boot("x", theirs).await.unwrap(), GROUP);

    eventually(|| plan(&cluster, &["a"], init(&[])).is_err()).await;
    let caller = Wait { server: UNVERIFIED_CALLER.parse().unwrap(), why: Why::TurnedAway };
    assert_eq!(plan(&cluster, &["a"], force(&[])).unwrap_err().waiting_for, [caller]);
    carry_out(&cluster, &["a"], force(&[UNVERIFIED_CALLER])).await;
    assert_eq!(a.view_of(&["a"]).await.called_gone().count(), 0);
}

#[tokio::test]
async fn a_server_of_another_version_holds_up_an_order() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.auto_init(false));
    let _a = cluster.start("a").await;
    let mut caller = tokio::net::TcpStream::connect(cluster.address("a")).await.unwrap();
    caller.write_all(&hello(VERSION + 1, "x")).await.unwrap();
    eventually(|| plan(&cluster, &["a"], init(&[])).is_err()).await;
    assert!(plan(&cluster, &["a"], init(&[UNVERIFIED_CALLER])).is_ok());
}

/// It sends the same bytes as a real server of another version, which may be running the group.
#[tokio::test]
#[should_panic(expected = "the order needs one more name")]
// known issue: A stranger holds up an order
async fn known_issue_a_stranger_holds_up_no_order() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.auto_init(false));
    let _a = cluster.start("a").await;
    let mut caller = tokio::net::TcpStream::connect(cluster.address("a")).await.unwrap();
    caller.write_all(&hello(VERSION + 1, "stranger")).await.unwrap();
    let _ = soon(tokio::io::copy(&mut caller, &mut tokio::io::sink())).await;
    assert!(plan(&cluster, &["a"], init(&[])).is_ok(), "the order needs one more name");
}

#[tokio::test]
async fn an_order_has_succeeded_although_its_founder_has_left_the_group_since() {
    let mut cluster =
        Cluster::of(&["a", "b"]).with(|fleet| fleet.auto_init(false).group(GROUP, ["a"]));
    let a = cluster.start("a").await;
    let (founder, group) = (cluster.server("a").clone(), GROUP.parse().unwrap());
    // Nobody looks at the outcome until the group has started and moved on.
    let mut found = Box::pin(founder.found(&group, plan(&cluster, &["a"], init(&[])).unwrap()));
    std::future::poll_fn(|cx| {
        assert!(found.as_mut().poll(cx).is_pending());
        std::task::Poll::Ready(())
    })
    .await;
    a.view_of(&["a"]).await;

    cluster.change(|fleet| fleet.group(GROUP, ["b"]));
    let _b = cluster.start("b").await;
    cluster.reload("a").unwrap();
    eventually(|| founder.status().groups.is_empty()).await;
    soon(found).await.unwrap();
}

#[tokio::test]
async fn an_order_has_succeeded_although_its_founder_was_evicted_before_it_took_the_first_view() {
    let mut cluster = Cluster::of(&ALL).with(|fleet| fleet.auto_init(false));
    let founder = cluster.boot("a", cluster.fleet_of("a")).await.unwrap();
    let _unread = founder.join(GROUP).unwrap();
    let (b, _c) = (cluster.start("b").await, cluster.start("c").await);
    let plan = plan(&cluster, &ALL, init(&[])).unwrap();
    assert_eq!(&plan.founder, founder.name());
    let outcome = give(&cluster, plan).await;
    b.view_of(&["b", "c"]).await;
    assert!(outcome.is_ok(), "the group is running, and its order says {outcome:?}");
}

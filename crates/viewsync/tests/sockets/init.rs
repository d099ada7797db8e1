//! Starting a new group from its servers' own code.

use viewsync::{Error, Origin, Server};

use crate::harness::*;

const NEW: &str = "event-42";

async fn boot<const N: usize>(cluster: &mut Cluster, names: [&'static str; N]) -> [Server; N] {
    for name in names {
        cluster.boot(name, cluster.fleet_of(name)).await.unwrap();
    }
    names.map(|name| cluster.server(name).clone())
}

fn fleet() -> Cluster {
    Cluster::of(&["a", "b", "c", "d"]).with_tls().with(|fleet| fleet.auto_init(false))
}

async fn start(server: &Server, absent: &[&str]) -> (Replica, Result<(), Error>) {
    server.reload(server.fleet().edit().group(NEW, ["a", "b", "c"]).build().unwrap()).unwrap();
    (Replica::join(server, NEW), server.init(NEW, absent).await)
}

#[tokio::test]
async fn a_group_starts_without_a_server_that_is_named_as_absent() {
    let mut cluster = fleet();
    let [a, b, _] = boot(&mut cluster, ["a", "b", "d"]).await;
    assert_eq!(a.fleet().edit().build().unwrap(), *a.fleet());
    let started = tokio::join!(start(&a, &["c"]), start(&b, &["c"]));
    for (replica, result) in [&started.0, &started.1] {
        assert!(result.is_ok(), "{result:?}");
        assert_eq!(replica.view_of(&["a", "b"]).await.origin, Origin::FirstStart);
    }
    assert!(matches!(a.init(NEW, &["e"]).await, Err(Error::UnknownServer(_))));
    tokio::spawn(async move { a.init(NEW, &[]).await }).await.unwrap().unwrap();
}

#[tokio::test]
async fn it_is_refused_while_any_server_is_silent_or_one_that_is_called_absent_runs() {
    let mut cluster = fleet();
    let [a, b, c] = boot(&mut cluster, ["a", "b", "c"]).await;
    let (a, b, c) = tokio::join!(start(&a, &[]), start(&b, &[]), start(&c, &["b", "d"]));
    assert!(a.0.story().view.is_none());
    for (result, why) in
        [(a.1, "d does not answer"), (b.1, "d does not answer"), (c.1, "b is running")]
    {
        let error = result.unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
}

#[tokio::test]
async fn it_is_refused_for_a_group_that_has_run() {
    let mut cluster = Cluster::of(&["a"]).with(|fleet| fleet.auto_init(false));
    let [a] = boot(&mut cluster, ["a"]).await;
    let (group, mut events) = a.join(GROUP).unwrap();
    // Nobody need be reading the events yet.
    a.init(GROUP, &[]).await.unwrap();
    while group.view().is_none() {
        soon(events.next()).await;
    }
    cluster.crash("a");
    let _replica = cluster.start("a").await;
    let error = cluster.server("a").init(GROUP, &[]).await.unwrap_err().to_string();
    assert!(error.contains("a remembers the group"), "{error}");
}

#[tokio::test]
async fn an_ordered_start_asks_only_the_roster_and_only_the_processes_that_it_names() {
    let mut cluster = fleet();
    let (servers, group) = (boot(&mut cluster, ["a", "b", "c"]).await, NEW.parse().unwrap());
    let replicas = servers.each_ref().map(|server| {
        server.reload(server.fleet().edit().group(NEW, ["a", "b", "c"]).build().unwrap()).unwrap();
        Replica::join(server, NEW)
    });
    let named = servers.iter().map(|it| (it.name().clone(), it.process().unwrap()));
    let named = std::collections::BTreeMap::from_iter(named);
    let mut earlier = named.clone();
    *earlier.get_mut("c").unwrap() ^= 1;
    for server in &servers {
        // Until it has heard from them all, it fails for another reason.
        let blames_c = |it: &[viewsync::Wait]| {
            it.iter().map(|it| (&*it.server, it.why)).eq([("c", viewsync::Why::Crashed)])
        };
        soon(async {
            loop {
                match server.start_ordered(&group, 7, &earlier).await {
                    Err(Error::NotFormed(waits)) if blames_c(&waits) => break,
                    outcome => assert!(outcome.is_err(), "{outcome:?}"),
                }
            }
        })
        .await;
    }
    let start = async |server: &Server| {
        while !matches!(server.start_ordered(&group, 7, &named).await, Ok(true)) {}
    };
    soon(async { tokio::join!(start(&servers[0]), start(&servers[1]), start(&servers[2])) }).await;
    assert_eq!(replicas[0].view_of(&["a", "b", "c"]).await.origin, Origin::FirstStart);
}

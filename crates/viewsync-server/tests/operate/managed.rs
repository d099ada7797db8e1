//! A managed fleet of sidecars and Rust programs. tests/bugs/managed has the caches, and the faults.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync::directory::{Adoption, Answer, CannotAdopt};
use viewsync::{Event, Fleet, Name, Order, Outcome, Server};
use viewsync_harness::Signal;
use viewsync_ops::managed::{ManagedFleet, Request};
use viewsync_ops::{Client, Operations};

use crate::cluster::{Cluster, NO_EVICTION, TIMEOUT, TOLD_TO_START, channel, eventually};

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn adopted(servers: &str, more: &str) -> Cluster {
    let cluster = Cluster::formed(servers, &[TOLD_TO_START, NO_EVICTION, more, &channel("g", "a")]);
    cluster.run_typing("adopt", "no\n").expect(1, &["no way back", "nothing was changed"]);
    cluster.run("show").expect(1, &["not managed"]);
    cluster.run_typing("adopt", "adopt\n").expect(0, &["adopted"]);
    cluster
}

fn call(connection: &mut redis::Connection, words: &[&str]) -> Result<redis::Value, String> {
    redis::cmd(words[0]).arg(&words[1..]).query(connection).map_err(|it| it.to_string())
}

#[test]
fn the_sidecars_operator_creates_and_removes_groups() {
    let token = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token, "a-secret-of-the-operators\n").unwrap();
    let cluster = adopted("abc", &format!("auth.operator_token_file = {:?}\n", token.path()));
    let (mut client, mut other) = (cluster.client('c'), cluster.client('b'));
    let create = ["CREATE", "news", "a,b", "app.channel = true"];
    assert!(call(&mut client, &create).unwrap_err().contains("for the operator"));
    assert!(call(&mut client, &["AUTH", "operator", "guess"]).is_err());
    call(&mut client, &["AUTH", "operator", "a-secret-of-the-operators"]).unwrap();
    for (words, reason) in [
        (&["CREATE", "news", "a,z"][..], "no server z"),
        (&["CREATE", "news", "a,,b"], "must be names"),
        (&["CREATE", "news", "a", "colour = 1"], "colour"),
        (&["CREATE", "g", "a"], "exists already"),
        (&["REMOVE", "news"], "no group news"),
    ] {
        let refusal = call(&mut client, words).unwrap_err();
        assert!(refusal.contains(reason), "{refusal}");
    }
    call(&mut client, &create).unwrap();
    eventually("it takes sends", || call(&mut other, &["SEND", "news", "hello"]).ok());
    assert_eq!(call(&mut client, &["REMOVE", "news"]), Ok(redis::Value::Array(Vec::new())));
    assert!(call(&mut other, &["SEND", "news", "hello"]).is_err());
    assert!(!format!("{:?}", call(&mut other, &["GROUPS"])).contains("directory"));

    // Another connection's group is removed only at the second asking.
    call(&mut other, &["AUTH", "operator", "a-secret-of-the-operators"]).unwrap();
    call(&mut client, &["CREATE", "later", "a,b", "app.channel = true"]).unwrap();
    assert!(call(&mut other, &["REMOVE", "later"]).unwrap_err().contains("ask again"));
    assert_eq!(call(&mut other, &["REMOVE", "later"]), Ok(redis::Value::Array(Vec::new())));
}

#[test]
fn a_group_waits_to_be_joined_and_is_not_started_by_a_later_process() {
    let mut cluster = adopted("abc", "");
    cluster.run("create late never --roster c --wait 0").expect(1, &["late has yet to start"]);
    let mut member = cluster.client('c');
    eventually("it can be joined", || call(&mut member, &["JOIN", "late"]).ok());
    call(&mut member, &["NEXT", "late"]).unwrap();
    drop(member);

    cluster.stop('c', Signal::KILL);
    cluster.start('c');
    let mut member = cluster.client('c');
    call(&mut member, &["JOIN", "never"]).unwrap();
    eventually("it has failed", || cluster.run("status never").text.find("c has restarted since"));
    cluster.run("init never").expect(1, &["viewsync create"]);
    // Only an operator starts it, and never as a group that is known to be new.
    cluster.run("status never").expect(3, &["may have run unseen", "viewsync force never"]);
    std::thread::spawn(move || while call(&mut member, &["NEXT", "never"]).is_ok() {});
    cluster.run("force never --yes").expect(0, &["data may have been lost"]);
    cluster.run("remove never --yes").expect(0, &["removed never"]);
}

#[tokio::test]
async fn a_rust_program_is_adopted_and_creates_and_removes_groups() {
    let cluster = Cluster::new("a", &[TOLD_TO_START, NO_EVICTION]);
    let (path, dir) = (cluster.path("fleet.toml"), cluster.path("data-a"));
    let start = async || {
        let server = Server::builder(Fleet::load(&path).unwrap(), "a").data_dir(&dir);
        let server = server.start().await.unwrap();
        (Operations::builder(&server).start().unwrap(), server)
    };
    let ((operations, server), gala) = (start().await, name("gala"));
    let (admin, roster) = (operations.group_admin(), [name("a")]);
    assert!(admin.remove_group(&gala).await.unwrap_err().to_string().contains("not managed"));
    let adopt = move || (cluster.run("adopt --yes").expect(0, &[]), cluster);
    let _cluster = tokio::task::spawn_blocking(adopt).await.unwrap();

    let join = async {
        server.watch_fleet().wait_for(|it| it.group("gala").is_some()).await.unwrap();
        let (group, mut events) = server.join("gala").unwrap();
        let read = async move {
            while let Some(event) = events.next().await {
                if let Event::SnapshotWanted(writer) = event {
                    writer.send(Vec::new());
                }
            }
        };
        (group, tokio::spawn(read))
    };
    let create = async { admin.create_group(&gala, &roster, "durable = true").await.unwrap() };
    let ((), (group, reading)) = tokio::join!(create, join);
    assert_eq!(
        tokio::time::timeout(TIMEOUT, group.send(b"hello").await.unwrap()).await,
        Ok(Outcome::Stable)
    );
    tokio::time::timeout(TIMEOUT, server.shutdown()).await.unwrap();
    reading.await.unwrap();
    drop((operations, admin, group, server));

    // The old port closes with its thread.
    let http = Fleet::load(&path).unwrap().servers()[0].http.clone().unwrap();
    eventually("the port is free", || std::net::TcpListener::bind(&http).ok());
    let (operations, server) = start().await;
    assert!(server.fleet().group("gala").is_some_and(|it| it.durable == Some(true)));
    assert_eq!(operations.group_admin().remove_group(&gala).await.unwrap().len(), 0);
    assert_eq!((server.groups().len(), dir.join("gala.note").exists()), (0, false));
}

/// The server that has taken the new directory's first version no longer reports to the old one.
#[tokio::test]
async fn an_adoption_that_was_cut_short_is_reported_and_can_be_repeated() {
    let cluster = adopted("abcdef", "");
    let client = Client::new(Fleet::load(cluster.path("fleet.toml")).unwrap(), TIMEOUT).unwrap();
    let mut fleet = ManagedFleet::find(&client, &[]).await.unwrap();
    let plan = loop {
        let looks =
            client.fleet().servers().iter().map(|it| (it.name.clone(), Request::Look(None)));
        let answers = client.ask_directories::<Answer>(looks).await.into_iter();
        let answers = BTreeMap::from_iter(answers.map(|(server, it)| (server, it.unwrap())));
        let adoption = Adoption { answers, ..Adoption::default() };
        let (source, _) = adoption.source().unwrap().unwrap();
        let base = client.ask_directories::<Option<_>>([(source.clone(), Request::Fetch)]).await;
        let base = base.into_values().next().unwrap().unwrap().unwrap();
        // The controller may still be making its first edits.
        match adoption.plan(adoption.next_generation(1), &base) {
            Err(CannotAdopt::WrongBase) => {}
            plan => break plan.unwrap(),
        }
    };
    let offer = Request::Take(plan.offer(&Answer::default()));
    assert_eq!(client.ask_directories::<()>([(name("f"), offer)]).await[&name("f")], Ok(()));

    assert!(fleet.wait_until(Duration::from_secs(60), |_, it| it.trouble.is_some()).await);
    cluster.run("status").expect(3, &["THE FLEET CANNOT BE CHANGED", "adopt`"]);
    cluster.run("adopt --yes").expect(0, &["No published edit is lost"]);
    cluster.run("create news --roster f --set app.channel=true").expect(0, &["created news"]);
    eventually("all is well", || (cluster.run("status").code == 0).then_some(()));
}

#[tokio::test]
async fn a_server_destroys_no_group_of_the_record_for_a_command_that_goes_by_a_file() {
    let cluster = adopted("ab", "");
    let client = Client::new(Fleet::load(cluster.path("fleet.toml")).unwrap(), TIMEOUT).unwrap();
    let refusal = client.remove(&[name("b")], &name("g")).await.remove("b").unwrap().unwrap_err();
    assert!(refusal.to_string().contains("this fleet is managed"), "{refusal}");
}

#[tokio::test]
async fn servers_take_no_order_that_rests_on_an_earlier_directory_or_on_none() {
    let (mut cluster, g) = (adopted("ab", ""), name("g"));
    let client = Client::new(Fleet::load(cluster.path("fleet.toml")).unwrap(), TIMEOUT).unwrap();
    let earlier = ManagedFleet::find(&client, &[]).await.unwrap().record().version();
    cluster.run("adopt --yes").expect(0, &[]);
    cluster.kill_together("ab");
    cluster.start_all("ab");
    let force = cluster.advised("g", "force g");

    let (survey, order) = (client.survey().await, Order::Force { gone: [].into() });
    let plan = survey.judge(&g, client.fleet(), Some(&order)).unwrap();
    for (version, why) in [(Some(earlier), "a later directory"), (None, "names no record")] {
        let replies = client.order_by(version, &survey, [(g.clone(), plan.clone())]).await;
        let refusal = replies[&g].clone().unwrap_err().to_string();
        assert!(refusal.contains(why), "{refusal}");
    }
    assert!(client.found([(g.clone(), plan)]).await[&g].is_err());
    cluster.run_typing(force, "g\n").expect(0, &["g has a primary"]);
}

#[test]
fn a_first_adoption_needs_every_group_running_and_one_file() {
    let groups = [TOLD_TO_START, NO_EVICTION, &channel("g", "a"), &channel("h", "b")];
    let mut cluster = Cluster::new("ab", &groups);
    cluster.start_all("ab");
    cluster.run("init g").expect(0, &[]);
    cluster.run("adopt --yes").expect(1, &["h is not running"]);
    cluster.run("init h").expect(0, &[]);
    cluster.write_fleet("ab", &groups[..3]);
    cluster.run("adopt --yes").expect(1, &["its file differs in groups.h"]);
    cluster.run("reload").expect(0, &[]);
    cluster.run("adopt --yes").expect(1, &["servers have group h"]);
    cluster.run("remove h --yes").expect(0, &[]);
    cluster.run("adopt --yes").expect(0, &["adopted"]);
}

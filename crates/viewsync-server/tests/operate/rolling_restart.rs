//! Every server is restarted in turn while all of them send as fast as they can.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use redis::{Connection, Value, cmd};
use rustix::process::Signal;

use crate::cluster::{Cluster, NO_EVICTION, SECURED, eventually, group};

const SERVERS: &str = "abcde";
const GROUPS: [(&str, &str); 2] = [("five", "abcde"), ("three", "ace")];
const PIPELINE: u64 = 16;

/// The replicated state: how many messages of each sender have been applied.
type Counts = BTreeMap<String, u64>;

/// One application in one group, from its server's start to its server's end.
struct App {
    group: &'static str,
    server: char,
    name: String,
    shared: Arc<Shared>,
    replica: JoinHandle<()>,
    sender: JoinHandle<Sent>,
}

#[derive(Default)]
struct Shared {
    counts: Mutex<Counts>,
    in_view: AtomicBool,
    stable: AtomicU64,
    /// Until this is set, any answer but `STABLE` fails the test.
    server_is_leaving: AtomicBool,
    finished: AtomicBool,
}

/// Sends are numbered from 1. Those after `stable + unanswered` were refused or never made.
struct Sent {
    stable: u64,
    unanswered: u64,
}

impl App {
    fn start(cluster: &Cluster, server: char, group: &'static str, life: u32) -> App {
        let (name, shared) = (format!("{server}{life}"), Arc::<Shared>::default());
        let (reading, sending) = (cluster.client(server), cluster.client(server));
        let (for_replica, for_sender, sender) = (shared.clone(), shared.clone(), name.clone());
        let replica = thread::spawn(move || _ = replicate(reading, group, &for_replica));
        let sender = thread::spawn(move || send(sending, group, &sender, &for_sender));
        App { group, server, name, shared, replica, sender }
    }
}

/// Applies events until the connection closes. A gap or a repeat in any sender's messages panics.
fn replicate(mut sidecar: Connection, group: &str, shared: &Shared) -> redis::RedisResult<()> {
    let text = |value: &Value| redis::from_redis_value_ref::<String>(value).unwrap();
    cmd("JOIN").arg(group).exec(&mut sidecar)?;
    loop {
        for event in cmd("NEXT").arg(group).query::<Vec<Vec<Value>>>(&mut sidecar)? {
            let mut counts = shared.counts.lock().unwrap();
            match &*text(&event[0]) {
                "reset" => counts.clear(),
                "snapshot-part" => *counts = serde_json::from_str(&text(&event[1])).unwrap(),
                "snapshot-wanted" => {
                    let (id, state) = (text(&event[1]), serde_json::to_string(&*counts).unwrap());
                    for step in [["PART", &state], ["END", "1"]] {
                        // It is an error if the joiner has since gone to another donor.
                        let _ = cmd("SNAPSHOT").arg(group).arg(&id).arg(&step).exec(&mut sidecar);
                    }
                }
                "message" | "replay" => {
                    let payload = text(&event[2]);
                    let (sender, number) = payload.split_once(' ').unwrap();
                    let count = counts.entry(sender.into()).or_default();
                    *count += 1;
                    assert_eq!(number, count.to_string(), "from {sender} in {group}");
                }
                "view" => shared.in_view.store(true, Relaxed),
                "excluded" | "minority" => assert!(shared.server_is_leaving.load(Relaxed)),
                _ => {}
            }
        }
    }
}

/// Keeps a pipeline of sends full until it is told to finish, or until its server leaves.
fn send(mut sidecar: Connection, group: &str, name: &str, shared: &Shared) -> Sent {
    eventually("the application is in a view", || shared.in_view.load(Relaxed).then_some(()));
    let (mut made, mut answered, mut stable) = (0, 0, 0);
    loop {
        while made < answered + PIPELINE && stable == answered && !shared.finished.load(Relaxed) {
            made += 1;
            let command = cmd("SEND").arg(group).arg(format!("{name} {made}")).get_packed_command();
            let _ = sidecar.send_packed_command(&command);
        }
        if answered == made {
            return Sent { stable, unanswered: 0 };
        }
        let answer = sidecar.recv_response();
        let leaving = shared.server_is_leaving.load(Relaxed);
        match answer {
            Ok(Value::SimpleString(word)) if word == "STABLE" && stable == answered => stable += 1,
            Ok(Value::ServerError(error)) if leaving && error.code() == "REFUSED" => {}
            Err(_) if leaving => return Sent { stable, unanswered: made - answered },
            other => panic!("send {} of {name} to {group} was answered {other:?}", answered + 1),
        }
        answered += 1;
        shared.stable.store(stable, Relaxed);
    }
}

fn wait_for_progress(apps: &[App]) {
    for app in apps {
        let target = app.shared.stable.load(Relaxed) + 200;
        eventually("sends become stable", || {
            assert!(!app.sender.is_finished() && !app.replica.is_finished(), "{}", app.name);
            (app.shared.stable.load(Relaxed) >= target).then_some(())
        });
    }
}

#[test]
fn a_rolling_restart_under_load_loses_no_send_and_refuses_none_at_a_server_that_stays() {
    let rosters = GROUPS.map(|(name, roster)| group(name, roster)).concat();
    let mut cluster = Cluster::new(SERVERS, &[SECURED, NO_EVICTION, &rosters]);
    let start = |cluster: &mut Cluster, server, life| {
        cluster.start(server);
        let groups = GROUPS.iter().filter(|(_, roster)| roster.contains(server));
        groups.map(|(group, _)| App::start(cluster, server, group, life)).collect::<Vec<_>>()
    };
    let mut apps: Vec<_> = SERVERS.chars().flat_map(|at| start(&mut cluster, at, 1)).collect();
    let mut sent = Vec::new();
    wait_for_progress(&apps);

    for server in SERVERS.chars() {
        let leaving: Vec<_> = apps.extract_if(.., |app| app.server == server).collect();
        leaving.iter().for_each(|app| app.shared.server_is_leaving.store(true, Relaxed));
        assert!(cluster.stop(server, Signal::TERM).success());
        for app in leaving {
            sent.push((app.group, app.name, app.sender.join().unwrap()));
            app.replica.join().unwrap();
        }
        apps.extend(start(&mut cluster, server, 2));
        // Only what an orchestrator would wait for.
        eventually("it is ready", || cluster.get(server, "/readyz").filter(|it| it.0 == 200));
    }
    wait_for_progress(&apps);

    apps.iter().for_each(|app| app.shared.finished.store(true, Relaxed));
    let mut replicas = Vec::new();
    for app in apps {
        sent.push((app.group, app.name, app.sender.join().unwrap()));
        assert!(!app.replica.is_finished());
        replicas.push((app.group, app.shared));
    }
    for (group, sender, Sent { stable, unanswered }) in &sent {
        assert_eq!(*unanswered, 0, "{sender} was not told what became of its sends to {group}");
        for (_, replica) in replicas.iter().filter(|(other, _)| other == group) {
            let applied = replica.counts.lock().unwrap().get(sender).copied().unwrap_or(0);
            assert_eq!(applied, *stable, "from {sender} in {group}");
        }
    }
    // From the logs, because a restarted server's status has forgotten the earlier views.
    let logs: String = SERVERS.chars().map(|server| cluster.log(server).to_lowercase()).collect();
    for server in SERVERS.chars() {
        assert!(["left", "joined"].iter().all(|how| logs.contains(&format!("{server}: {how}"))));
    }
    assert!(!logs.contains("crashed"));
    replicas.iter().for_each(|(_, replica)| replica.server_is_leaving.store(true, Relaxed));
    println!("{} sends were stable", sent.iter().map(|(.., sent)| sent.stable).sum::<u64>());
}

//! Applications that send as fast as they can, and check every message that they are handed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use redis::{Connection, Value, cmd};

use crate::cluster::{Cluster, eventually};

const PIPELINE: u64 = 16;

/// The replicated state: how many messages of each sender have been applied.
type Counts = BTreeMap<String, u64>;

/// One application in one group, from its server's start to its server's end.
pub struct App {
    pub group: &'static str,
    pub server: char,
    pub name: String,
    pub shared: Arc<Shared>,
    pub replica: JoinHandle<()>,
    pub sender: JoinHandle<Sent>,
}

#[derive(Default)]
pub struct Shared {
    pub counts: Mutex<Counts>,
    pub in_view: AtomicBool,
    pub stable: AtomicU64,
    /// Until this is set, any answer but `STABLE` fails the test.
    pub server_is_leaving: AtomicBool,
    /// Its server is being taken off the roster, after which the group is unknown there.
    pub is_retiring: AtomicBool,
    pub finished: AtomicBool,
    /// While this is set, it acknowledges nothing more.
    pub hung: AtomicBool,
    /// It reads one event at a time, and hangs after `excluded`.
    pub pauses_before_leaving: AtomicBool,
    /// Whether it has read `left off-roster`, after which a client should try to join again.
    pub was_taken_off: AtomicBool,
}

/// Sends are numbered from 1. Those after `stable + unanswered` were refused or never made.
pub struct Sent {
    pub stable: u64,
    pub unanswered: u64,
}

impl App {
    pub fn start(cluster: &Cluster, server: char, group: &'static str, life: u32) -> App {
        let (name, shared) = (format!("{server}{life}"), Arc::<Shared>::default());
        let (reading, sending) = (cluster.client(server), cluster.client(server));
        let (for_replica, for_sender, sender) = (shared.clone(), shared.clone(), name.clone());
        let replica = thread::spawn(move || _ = replicate(reading, group, &for_replica));
        let sender = thread::spawn(move || send(sending, group, &sender, &for_sender));
        App { group, server, name, shared, replica, sender }
    }
}

/// An application that sends nothing, and minds no failure.
pub fn listener(cluster: &Cluster, server: char, group: &'static str) -> Arc<Shared> {
    let shared = Arc::new(Shared { server_is_leaving: true.into(), ..Shared::default() });
    let (sidecar, own) = (cluster.client(server), shared.clone());
    thread::spawn(move || _ = replicate(sidecar, group, &own));
    shared
}

/// Applies events until it has left or the connection closes. A gap or a repeat in any sender's messages panics.
fn replicate(mut sidecar: Connection, group: &str, shared: &Shared) -> redis::RedisResult<()> {
    let text = |value: &Value| redis::from_redis_value_ref::<String>(value).unwrap();
    cmd("JOIN").arg(group).exec(&mut sidecar)?;
    loop {
        eventually("the application wakes", || (!shared.hung.load(Relaxed)).then_some(()));
        let pauses = shared.pauses_before_leaving.load(Relaxed);
        let batch: &[&str] = if pauses { &["COUNT", "1"] } else { &[] };
        for event in cmd("NEXT").arg(group).arg(batch).query::<Vec<Vec<Value>>>(&mut sidecar)? {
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
                "excluded" if pauses => shared.hung.store(true, Relaxed),
                "excluded" | "minority" => assert!(shared.server_is_leaving.load(Relaxed)),
                "left" => {
                    shared.was_taken_off.store(event.len() > 1, Relaxed);
                    return Ok(());
                }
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
            Ok(Value::ServerError(error)) if leaving && is_refusal(error.code(), shared) => {}
            Err(_) if leaving => return Sent { stable, unanswered: made - answered },
            other => panic!("send {} of {name} to {group} was answered {other:?}", answered + 1),
        }
        answered += 1;
        shared.stable.store(stable, Relaxed);
    }
}

fn is_refusal(code: &str, shared: &Shared) -> bool {
    code == "REFUSED" || code == "NOGROUP" && shared.is_retiring.load(Relaxed)
}

pub fn wait_for_progress(apps: &[App]) {
    for app in apps {
        let target = app.shared.stable.load(Relaxed) + 200;
        eventually("sends become stable", || {
            assert!(!app.sender.is_finished() && !app.replica.is_finished(), "{}", app.name);
            (app.shared.stable.load(Relaxed) >= target).then_some(())
        });
    }
}

//! A well-behaved member of `g` on a thread of its own. Its state is the list of all payloads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use viewsync_resp::Value;

use crate::client::{Client, Event, events, eventually};
use crate::cluster::Cluster;

pub struct Replica {
    shared: Arc<Shared>,
    thread: JoinHandle<Client>,
}

#[derive(Default)]
struct Shared {
    events: Mutex<Vec<Event>>,
    state: Mutex<Vec<String>>,
    stop: AtomicBool,
}

/// Three replicas, once all are in one view.
pub fn three(cluster: &Cluster) -> [Replica; 3] {
    let replicas = [0, 1, 2].map(|index| Replica::join(cluster, index));
    replicas.iter().for_each(|replica| drop(replica.view_of(3)));
    replicas
}

impl Replica {
    pub fn join(cluster: &Cluster, index: u16) -> Replica {
        let mut client = cluster.connect(index);
        assert_eq!(client.call("JOIN g"), Value::OK);
        Replica::resume(client)
    }

    pub fn resume(mut client: Client) -> Replica {
        let shared = Arc::<Shared>::default();
        let own = shared.clone();
        let thread = std::thread::spawn(move || {
            loop {
                client.start("NEXT g TIMEOUT 20");
                let Some(reply @ Value::Array(_)) = client.reply() else { return client };
                let events = events(reply);
                let (idle, left) =
                    (events.is_empty(), events.last().is_some_and(|it| it[0] == "left"));
                events.into_iter().for_each(|event| own.apply(event, &mut client));
                if left || (idle && own.stop.load(Ordering::SeqCst)) {
                    return client;
                }
            }
        });
        Replica { shared, thread }
    }

    /// Stops reading, with everything so far acknowledged, and hands over the joined connection.
    pub fn stop(self) -> Client {
        self.shared.stop.store(true, Ordering::SeqCst);
        self.thread.join().unwrap()
    }

    pub fn events(&self, kind: &str) -> Vec<Event> {
        let events = self.shared.events.lock().unwrap();
        events.iter().filter(|event| event[0] == kind).cloned().collect()
    }

    pub fn state(&self) -> Vec<String> {
        self.shared.state.lock().unwrap().clone()
    }

    #[track_caller]
    pub fn sees(&self, kind: &str) -> Event {
        eventually(kind, || self.events(kind).pop())
    }

    /// Waits until the latest view has this many members, and gives its id.
    #[track_caller]
    pub fn view_of(&self, size: usize) -> String {
        let latest = || self.events("view").pop().filter(|view| view[4..].len() == size);
        eventually(&format!("a view of {size}"), latest).remove(1)
    }
}

impl Shared {
    fn apply(&self, event: Event, client: &mut Client) {
        let mut state = self.state.lock().unwrap();
        match &event[0][..] {
            "message" | "replay" => state.push(event[2].clone()),
            "snapshot-part" => state.push(event[1].clone()),
            "reset" => state.clear(),
            "request" if event[3] != "ignore" => {
                client.call(&format!("REPLY g {} {}:{}", event[1], event[2], event[3]));
            }
            "snapshot-wanted" => {
                for part in &*state {
                    client.call(&format!("SNAPSHOT g {} PART {part}", event[1]));
                }
                client.call(&format!("SNAPSHOT g {} END {}", event[1], state.len()));
            }
            _ => {}
        }
        self.events.lock().unwrap().push(event);
    }
}

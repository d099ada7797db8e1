//! Groups in which the sidecar itself is the member, so that people at terminals can use them.
//!
//! A person takes longer to type than a member may take to acknowledge, and has no state to give a
//! joiner. So the sidecar acknowledges, gives empty snapshots, and keeps a short backlog that any
//! connection may read at its own pace. The promises then end at the sidecar.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use tokio::sync::watch;
use tokio::task::AbortHandle;
use viewsync::{Event, Events, Name, toml};
use viewsync_resp::{Reply, Value};

use super::replies;
use super::request::Batch;
use super::seat::Seats;

const BACKLOG_EVENTS: usize = 1024;
const BACKLOG_BYTES: usize = 1 << 20;

/// The channels that this server is in.
pub struct Channels {
    seats: Arc<Seats>,
    running: Mutex<HashMap<Name, Channel>>,
}

struct Channel {
    backlog: watch::Receiver<Backlog>,
    task: AbortHandle,
}

/// The latest events, each with the size of its payload.
#[derive(Default)]
struct Backlog {
    events: VecDeque<(Value, usize)>,
    bytes: usize,
    forgotten: u64,
}

/// One connection's place in a channel.
pub struct Cursor {
    backlog: watch::Receiver<Backlog>,
    seen: Arc<tokio::sync::Mutex<u64>>,
}

impl Channels {
    pub fn new(seats: Arc<Seats>) -> Channels {
        Channels { seats, running: Mutex::default() }
    }

    /// Joins new channels, and leaves those that the fleet has made ordinary groups. It is the group
    /// that decides when a server is off its roster, so no other is left here.
    pub fn follow(&self) {
        let server = &self.seats.server;
        let (fleet, status) = (server.fleet(), server.status());
        let mut running = self.running.lock().unwrap();
        running.retain(|name, channel| {
            !channel.task.is_finished() && fleet.group(name).is_none_or(|it| is_channel(&it.app))
        });
        let was_channel = |group: &Name| {
            let note = status.notes.get(group).and_then(|note| note.legible());
            note.and_then(|it| toml::from_slice(&it.configuration.app).ok())
                .is_some_and(|it| is_channel(&it))
        };
        let mut wanted = server.groups();
        wanted.retain(|name| {
            fleet.group(name).map_or_else(|| was_channel(name), |it| is_channel(&it.app))
        });
        for name in wanted {
            running.entry(name.clone()).or_insert_with(|| {
                let (record, backlog) = watch::channel(Backlog::default());
                let task = tokio::spawn(host(self.seats.clone(), name.clone(), record));
                Channel { backlog, task: task.abort_handle() }
            });
        }
    }

    pub fn contains(&self, group: &Name) -> bool {
        self.running.lock().unwrap().get(group).is_some_and(|it| !it.task.is_finished())
    }

    /// A cursor at the oldest event of the backlog, if the group is a channel.
    pub fn cursor(&self, group: &Name) -> Option<Cursor> {
        let backlog = self.running.lock().unwrap().get(group)?.backlog.clone();
        let seen = backlog.borrow().forgotten;
        Some(Cursor { backlog, seen: Arc::new(seen.into()) })
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.task.abort();
    }
}

fn is_channel(app: &toml::Table) -> bool {
    app.get("channel").and_then(|value| value.as_bool()) == Some(true)
}

async fn host(seats: Arc<Seats>, group: Name, record: watch::Sender<Backlog>) {
    let claim = seats.claim(&group).await;
    // A reload may put this server back on the roster while it is still leaving.
    while seats.exists(&group) {
        match seats.join(&claim).await {
            Ok((_, events)) => take_part(events, &record).await,
            Err(viewsync::Error::Stopped) => return,
            Err(error) => return tracing::error!(%group, %error, "cannot join the channel"),
        }
    }
}

async fn take_part(mut events: Events, record: &watch::Sender<Backlog>) {
    while let Some(event) = events.next().await {
        match event {
            Event::SnapshotWanted(writer) => writer.finish(),
            Event::Reset | Event::SnapshotPart(_) | Event::SnapshotEnd | Event::Replay { .. } => {}
            event => {
                let event = replies::event(event, |_| unreachable!("answered above"));
                record.send_modify(|backlog| backlog.push(event));
            }
        }
    }
}

impl Backlog {
    fn push(&mut self, event: (Value, usize)) {
        self.bytes += event.1;
        self.events.push_back(event);
        while self.events.len() > BACKLOG_EVENTS || self.bytes > BACKLOG_BYTES {
            self.bytes -= self.events.pop_front().map_or(0, |(_, bytes)| bytes);
            self.forgotten += 1;
        }
    }

    fn has_more_than(&self, seen: u64) -> bool {
        self.forgotten + self.events.len() as u64 > seen
    }

    fn read(&self, seen: &mut u64, batch: Batch) -> Value {
        let (mut events, mut bytes) = (Vec::new(), 0);
        if *seen < self.forgotten {
            events.push(replies::tagged("missed", [replies::number(self.forgotten - *seen)]));
            *seen = self.forgotten;
        }
        for (event, size) in self.events.range((*seen - self.forgotten) as usize..) {
            if !batch.has_room(events.len(), bytes) {
                break;
            }
            events.push(event.clone());
            bytes += size;
            *seen += 1;
        }
        Value::Array(events)
    }
}

impl Cursor {
    /// False once the sidecar has left the channel.
    pub fn is_open(&self) -> bool {
        self.backlog.has_changed().is_ok()
    }

    pub fn next(&self, batch: Batch) -> Reply {
        let (mut backlog, seen) = (self.backlog.clone(), self.seen.clone());
        Reply::later(async move {
            let mut seen = seen.lock().await;
            let from = *seen;
            tokio::select! {
                biased;
                ready = backlog.wait_for(|backlog| backlog.has_more_than(from)) => match ready {
                    Ok(backlog) => backlog.read(&mut seen, batch),
                    Err(_) => Value::error("NOGROUP this server has left the channel"),
                },
                () = batch.expired() => Value::array([]),
            }
        })
    }
}

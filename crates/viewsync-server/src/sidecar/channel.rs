//! Groups in which the sidecar itself is the member, so that people at terminals can use them.
//!
//! A person takes longer to type than a member may take to acknowledge, and has no state to give a
//! joiner. So the sidecar acknowledges, gives snapshots with no state, and keeps a backlog that
//! any connection may read at its own pace. The promises then end at the sidecar.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};

use tokio::sync::watch;
use tokio::task::AbortHandle;
use viewsync::{Configuration, Event, Events, Name, Server, toml};
use viewsync_resp::{Reply, Value};

use super::replies;
use super::request::Batch;
use super::slot::MemberSlots;
use super::snapshots::NO_STATE;

/// What an event in the backlog takes beside its payload.
const EVENT_OVERHEAD_BYTES: usize = 256;

/// The channels that this server is in.
pub struct Channels {
    slots: Arc<MemberSlots>,
    running: Mutex<HashMap<Name, Channel>>,
    /// How many events each channel had had when this server last left it.
    ended_at: Mutex<HashMap<Name, u64>>,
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
    limit_bytes: usize,
    /// The events of this server's earlier times in the channel, which count as forgotten too.
    earlier: u64,
    forgotten: u64,
}

/// One connection's place in a channel.
pub struct Cursor {
    backlog: watch::Receiver<Backlog>,
    seen: Arc<tokio::sync::Mutex<u64>>,
}

impl Channels {
    pub fn new(slots: Arc<MemberSlots>) -> Channels {
        Channels { slots, running: Mutex::default(), ended_at: Mutex::default() }
    }

    /// Follows the fleet file and the groups' agreed settings. Never returns.
    pub async fn run(&self) {
        let server = &self.slots.server;
        let (mut fleets, mut agreements) = (server.watch_fleet(), server.watch_agreed());
        loop {
            self.follow();
            tokio::select! {
                Ok(()) = fleets.changed() => {}
                Ok(()) = agreements.changed() => {}
                else => std::future::pending().await,
            }
        }
    }

    /// Joins the groups that are channels, and leaves those that have turned out not to be. It is the
    /// group that decides when a server is off its roster, so no other is left here.
    fn follow(&self) {
        let server = &self.slots.server;
        let mut running = self.running.lock().unwrap();
        let mut ended_at = self.ended_at.lock().unwrap();
        let ended = running.extract_if(|name, it| !it.is_open() || !is_channel(server, name));
        ended_at.extend(ended.map(|(name, channel)| (name, channel.backlog.borrow().end())));
        let mut wanted = server.groups();
        wanted.retain(|name| is_channel(server, name));
        for name in wanted {
            running.entry(name.clone()).or_insert_with(|| {
                let earlier = ended_at.remove(&name).unwrap_or(0);
                let limit_bytes = ((server.fleet().settings().group_budget_mib as usize) << 20) / 2;
                let empty =
                    Backlog { earlier, forgotten: earlier, limit_bytes, ..Backlog::default() };
                let (record, backlog) = watch::channel(empty);
                let task = tokio::spawn(host(self.slots.clone(), name.clone(), record));
                Channel { backlog, task: task.abort_handle() }
            });
        }
    }

    pub fn contains(&self, group: &Name) -> bool {
        self.running.lock().unwrap().get(group).is_some_and(Channel::is_open)
    }

    /// A cursor at the oldest event of the backlog, if the group is a channel. A connection that has read
    /// this channel before goes on from its spent cursor, so that it is told of what has been forgotten since.
    pub fn cursor(&self, group: &Name, spent: Option<&Cursor>) -> Option<Cursor> {
        let running = self.running.lock().unwrap();
        let backlog = running.get(group).filter(|it| it.is_open())?.backlog.clone();
        let read = spent.map(|it| it.backlog.borrow().end());
        let Backlog { earlier, forgotten, .. } = *backlog.borrow();
        let seen = read.map_or(forgotten, |read| read.min(earlier));
        Some(Cursor { backlog, seen: Arc::new(seen.into()) })
    }
}

impl Channel {
    fn is_open(&self) -> bool {
        self.backlog.has_changed().is_ok()
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Goes by what the group has agreed, since a sidecar that took one wrong file's word would hand out
/// empty snapshots of real state. The file counts only until this server has heard from the group,
/// which it does before it is given any state.
pub fn is_channel(server: &Server, group: &Name) -> bool {
    match server.agreed(group) {
        Some(agreed) => agrees_on_channel(&agreed),
        None => server.fleet().group(group).is_some_and(|it| says_channel(&it.app)),
    }
}

fn agrees_on_channel(agreed: &Configuration) -> bool {
    viewsync::app_table(&agreed.app).is_ok_and(|app| says_channel(&app))
}

// `app.channel` gains: people at terminals can take part, with nothing to acknowledge. One rough
// run gave 193,211 pipelined sends a second, against 82,139 when clients acknowledge. Off because
// `STABLE` then speaks only of the sidecars, and joiners get no state. Turn it on for trials, and
// for notices that build no state. See journal/sidecar.md.
fn says_channel(app: &toml::Table) -> bool {
    app.get("channel").and_then(|value| value.as_bool()) == Some(true)
}

async fn host(slots: Arc<MemberSlots>, group: Name, record: watch::Sender<Backlog>) {
    let claim = slots.claim(&group).await;
    // A reload may put this server back on the roster while it is still leaving.
    while slots.exists(&group) && is_channel(&slots.server, &group) {
        match slots.join(&claim).await {
            Ok((_, events)) => take_part(&slots.server, &group, events, &record).await,
            Err(viewsync::Error::Stopped) => return,
            Err(error) => return tracing::error!(%group, %error, "cannot join the channel"),
        }
        record.send_modify(|_| ());
    }
}

/// [`Channels::follow`] may not run in time, so this checks for itself. It leaves without acknowledging
/// the event that would make it a holder of an ordinary group's state.
async fn take_part(
    server: &Server,
    group: &Name,
    mut events: Events,
    record: &watch::Sender<Backlog>,
) {
    loop {
        // Readers are woken once for each run of events.
        let mut next = pin!(events.next());
        let event = poll_fn(|cx| {
            let polled = next.as_mut().poll(cx);
            if polled.is_pending() {
                record.send_modify(|_| ());
            }
            polled
        });
        let Some(event) = event.await else { return };
        match event {
            Event::View { view, .. } if !agrees_on_channel(&view.configuration) => return,
            Event::Reset | Event::SnapshotEnd if !is_channel(server, group) => return,
            Event::SnapshotWanted(writer) => writer.send(vec![NO_STATE.into()]),
            Event::Reset | Event::SnapshotPart(_) | Event::SnapshotEnd | Event::Replay { .. } => {}
            event => {
                let event = replies::event(event, |_| unreachable!("answered above"));
                record.send_if_modified(|backlog| {
                    backlog.push(event);
                    false
                });
            }
        }
    }
}

impl Backlog {
    fn push(&mut self, event: (Value, usize)) {
        self.bytes += event.1 + EVENT_OVERHEAD_BYTES;
        self.events.push_back(event);
        while self.bytes > self.limit_bytes
            && let Some((_, bytes)) = self.events.pop_front()
        {
            self.bytes -= bytes + EVENT_OVERHEAD_BYTES;
            self.forgotten += 1;
        }
    }

    fn end(&self) -> u64 {
        self.forgotten + self.events.len() as u64
    }

    fn has_more_than(&self, seen: u64) -> bool {
        self.end() > seen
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
    /// Whether the sidecar has left the channel, and this has been read to its end.
    pub fn is_spent(&self) -> bool {
        self.backlog.has_changed().is_err()
            && self.seen.try_lock().is_ok_and(|seen| !self.backlog.borrow().has_more_than(*seen))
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

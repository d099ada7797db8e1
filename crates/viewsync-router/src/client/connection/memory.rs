//! The memory that connections share: who is read from, and whose requests are sent.
//!
//! A reply's size is not known until it has come. So replies are counted as they come, and when too many are unread,
//! requests wait. A client is closed only if it has stopped reading, or sends too slowly, while others need the room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use viewsync_proto::Time;

use super::Connection;
use crate::limits::*;
use crate::{ClientId, Stats};

/// A full socket has room again only when much of it has been read, so a slow reader looks as if it had stopped.
const SURELY_STOPPED_AFTER: Duration = Duration::from_secs(5);
const PROBABLY_STOPPED_AFTER: Duration = Duration::from_secs(1);
/// How long the connection that has the [pass](Memory::pass) may take to finish its command or transaction.
const PASS_LASTS: Duration = Duration::from_secs(5);
/// Behind one that has taken longer, each that has waited as long is *probed*: it is read from, and must send a little
/// in this time. Otherwise every slow sender would have its turn with the pass.
const PROBE_LASTS: Duration = Duration::from_secs(1);
const TOO_SLOW: &[u8] =
    b"-ERR memory for commands is short: this large request took too long to arrive, and had no effect\r\n";

#[derive(Clone, Copy, Default)]
pub struct Usage {
    /// Commands that have yet to be answered.
    pub requests: usize,
    /// Replies that wait for their client to read.
    pub writable: usize,
    /// Replies that wait for earlier ones.
    pub held: usize,
}

#[derive(Default)]
pub struct Memory {
    pub connections: usize,
    total: Usage,
    /// The large messages that some subscriber has yet to read.
    shared_bytes: Arc<AtomicUsize>,
    /// While the shared memory is used up, one connection at a time may finish a large command. Otherwise each
    /// could hold a part of it, and wait for the others' parts.
    pass: Option<Pass>,
    /// The connections that have sent a large part of a command or a transaction.
    unfinished: BTreeMap<ClientId, Unfinished>,
}

/// A message that is in a total for as long as it lives.
struct Counted(Box<[u8]>, Arc<AtomicUsize>);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len(), Relaxed);
    }
}

struct Unfinished {
    since: Time,
    bytes: usize,
    /// When it was last probed, and how many bytes it had then.
    probe: Option<(Time, usize)>,
}

impl Unfinished {
    /// Not twice in a row, so that probes alone cannot make it grow.
    fn begin_probe(&mut self, now: Time) {
        let has_been_read = self.probe.is_none_or(|(_, then)| self.bytes >= then + SPARE_BYTES);
        if has_been_read && now - self.since >= PASS_LASTS {
            self.probe = Some((now, self.bytes));
        }
    }

    /// `None` once it has sent enough.
    fn probed_since(&self) -> Option<Time> {
        self.probe
            .filter(|(_, then)| (*then..then + MODEST_BYTES).contains(&self.bytes))
            .map(|(at, _)| at)
    }
}

struct Pass {
    holder: ClientId,
    /// The first tick at which it was held.
    since: Option<Time>,
}

impl Memory {
    pub fn holder_of_pass(&self) -> Option<ClientId> {
        self.pass.as_ref().map(|it| it.holder)
    }

    pub fn note_progress(&mut self, connection: &Connection, now: Time) {
        let id = connection.id();
        if connection.counted.requests < self.spare_bytes() {
            self.forget(id);
        } else if connection.unstarted_bytes() < self.spare_bytes() {
            self.unfinished.remove(&id);
        } else {
            let new = Unfinished { since: now, bytes: 0, probe: None };
            self.unfinished.entry(id).or_insert(new).bytes = connection.unstarted_bytes();
        }
    }

    pub fn forget(&mut self, id: ClientId) {
        self.pass.take_if(|it| it.holder == id);
        self.unfinished.remove(&id);
    }

    /// The pass's holder once it is out of time, and any that has failed its probe.
    pub fn slow_senders(&mut self, now: Time) -> Vec<ClientId> {
        if self.has_room() {
            self.pass = None;
        }
        let Some(Pass { holder, since }) = &mut self.pass else { return Vec::new() };
        let began = self.unfinished.get(holder).map_or(now, |it| it.since);
        let is_late = now - began.max(*since.get_or_insert(now)) >= PASS_LASTS;
        if is_late {
            self.unfinished.values_mut().for_each(|it| it.begin_probe(now));
        }
        let slow = self.unfinished.iter().filter(|(id, it)| {
            is_late && *id == holder || it.probed_since().is_some_and(|at| now - at >= PROBE_LASTS)
        });
        slow.map(|(id, _)| *id).collect()
    }

    fn has_room(&self) -> bool {
        self.total.requests < SHARED_BYTES
    }

    /// What each connection may hold, whatever the others do.
    fn spare_bytes(&self) -> usize {
        (ALL_SPARE_BYTES / self.connections.max(1)).clamp(MODEST_BYTES, SPARE_BYTES)
    }

    pub fn read_bytes(&self) -> usize {
        if self.has_room() {
            READ_BYTES
        } else {
            (self.spare_bytes() / 4).clamp(MODEST_BYTES, READ_BYTES)
        }
    }

    pub fn recount(&mut self, counted: &mut Usage, now: Usage) {
        let (old, total) = (std::mem::replace(counted, now), &mut self.total);
        total.requests = total.requests + now.requests - old.requests;
        total.writable = total.writable + now.writable - old.writable;
        total.held = total.held + now.held - old.held;
    }

    /// One copy of a large message for all its subscribers, which counts once.
    pub fn share(&self, message: &[u8]) -> Bytes {
        self.shared_bytes.fetch_add(message.len(), Relaxed);
        Bytes::from_owner(Counted(message.into(), self.shared_bytes.clone()))
    }

    fn unread(&self) -> usize {
        self.total.writable + self.total.held + self.shared_bytes.load(Relaxed)
    }

    pub fn may_start_commands(&self, connection: &Connection) -> bool {
        self.unread() < UNREAD_BYTES || connection.outbox.unread_bytes() < MODEST_BYTES
    }

    /// Whether a connection that is not being read from could be given the pass.
    pub fn has_free_pass(&self) -> bool {
        self.pass.is_none() && !self.has_room()
    }

    /// Gives it to whichever of these began its command first, and needs only that.
    pub fn give_pass<'a>(&mut self, paused: impl Iterator<Item = &'a Connection>) {
        let needs_it = |it: &&Connection| {
            self.may_start_commands(it)
                && it.outbox.is_settled()
                && it.counted.requests >= self.spare_bytes()
        };
        let since = |id: &ClientId| self.unfinished.get(id).map_or(Time::NEVER, |it| it.since);
        let first = paused.filter(needs_it).map(Connection::id).min_by_key(since);
        self.pass = first.map(|holder| Pass { holder, since: None });
    }

    pub fn may_read(&self, connection: &Connection) -> bool {
        let (own, has_room) = (connection.counted.requests, self.has_room());
        let holder = connection.id();
        self.may_start_commands(connection)
            && match connection.outbox.is_settled() {
                false => own < MODEST_BYTES || has_room && own < WINDOW_BYTES,
                true => {
                    own < self.spare_bytes()
                        || has_room
                        || self.unfinished.get(&holder).and_then(Unfinished::probed_since).is_some()
                        || self.holder_of_pass() == Some(holder)
                }
            }
    }

    /// Whether the request for this slot may go to its owner.
    pub fn may_send(&self, connection: &Connection, slot: u64) -> bool {
        let is_awaited = !connection.outbox.awaits_client() && connection.outbox.is_next(slot);
        let frees_others = connection.outbox.held_bytes > 0
            && self.total.writable < MOST_UNREAD_BYTES - UNREAD_BYTES;
        self.unread() < UNREAD_BYTES
            || is_awaited && (self.unread() < MOST_UNREAD_BYTES || frees_others)
    }

    /// What is sent unasked cannot wait, so its client is closed instead.
    pub fn may_push(&self, connection: &Connection) -> bool {
        self.unread() < MOST_UNREAD_BYTES || self.may_start_commands(connection)
    }

    /// How long a client may now leave its replies unread, if there is a limit.
    pub fn timeout_for_readers(&self) -> Option<Duration> {
        match self.unread() {
            ..UNREAD_BYTES => None,
            UNREAD_BYTES..MOST_UNREAD_BYTES => Some(SURELY_STOPPED_AFTER),
            _ => Some(PROBABLY_STOPPED_AFTER),
        }
    }
}

impl Connection {
    fn unstarted_bytes(&self) -> usize {
        self.counted.requests - self.queued_bytes - self.outbox.slot_bytes()
    }

    /// Drops the command or the transaction that it has yet to finish, and ends with an error.
    pub fn refuse_unfinished(&mut self, stats: &mut Stats) {
        self.dismiss(stats, TOO_SLOW);
    }
}

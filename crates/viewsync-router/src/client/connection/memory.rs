//! The memory that connections share: who is read from, and whose requests are sent.
//!
//! A reply's size is not known until it has come. So replies are counted as they come, and when too many are unread,
//! requests wait. A client is closed only if it has stopped reading, or sends too slowly, while others need the room.

use std::collections::BTreeMap;
use std::time::Duration;

use viewsync_proto::Time;

use super::{Connection, Stage};
use crate::limits::*;
use crate::{ClientId, Stats};

/// A full socket has room again only when much of it has been read, so a slow reader looks as if it had stopped.
const SURELY_STOPPED_AFTER: Duration = Duration::from_secs(5);
const PROBABLY_STOPPED_AFTER: Duration = Duration::from_secs(1);
/// How long the connection that has the [pass](Memory::pass) may take to finish its command or transaction.
const PASS_LASTS: Duration = Duration::from_secs(5);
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
    total: Usage,
    /// While the shared memory is used up, one connection at a time may finish a large command. Otherwise each
    /// could hold a part of it, and wait for the others' parts.
    pass: Option<Pass>,
    /// The connections that have sent a large part of a command or a transaction, and since when.
    unfinished: BTreeMap<ClientId, Time>,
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
        if connection.counted.requests < SPARE_BYTES {
            self.forget(id);
        } else if connection.unstarted_bytes() < SPARE_BYTES {
            self.unfinished.remove(&id);
        } else {
            self.unfinished.entry(id).or_insert(now);
        }
    }

    pub fn forget(&mut self, id: ClientId) {
        self.pass.take_if(|it| it.holder == id);
        self.unfinished.remove(&id);
    }

    /// Once the pass's holder is out of time, all that have been sending for as long. Or each would have its turn too.
    pub fn slow_senders(&mut self, now: Time) -> Vec<ClientId> {
        if self.has_room() {
            self.pass = None;
        }
        let Some(Pass { holder, since }) = &mut self.pass else { return Vec::new() };
        let began = *self.unfinished.get(holder).unwrap_or(&now);
        if now - began.max(*since.get_or_insert(now)) < PASS_LASTS {
            return Vec::new();
        }
        self.unfinished.iter().filter(|it| now - *it.1 >= PASS_LASTS).map(|it| *it.0).collect()
    }

    fn has_room(&self) -> bool {
        self.total.requests < SHARED_BYTES
    }

    pub fn recount(&mut self, counted: &mut Usage, now: Usage) {
        let (old, total) = (std::mem::replace(counted, now), &mut self.total);
        total.requests = total.requests + now.requests - old.requests;
        total.writable = total.writable + now.writable - old.writable;
        total.held = total.held + now.held - old.held;
    }

    fn unread(&self) -> usize {
        self.total.writable + self.total.held
    }

    pub fn may_start_commands(&self, connection: &Connection) -> bool {
        self.unread() < UNREAD_BYTES
            || connection.counted.writable + connection.counted.held < MODEST_BYTES
    }

    pub fn may_read(&mut self, connection: &Connection) -> bool {
        let (own, has_room) = (connection.counted.requests, self.has_room());
        let holder = connection.id();
        self.may_start_commands(connection)
            && match connection.outbox.is_settled() {
                false => own < MODEST_BYTES || has_room && own < WINDOW_BYTES,
                true => {
                    own < SPARE_BYTES
                        || has_room
                        || self.pass.get_or_insert(Pass { holder, since: None }).holder == holder
                }
            }
    }

    /// Whether the request for this slot may go to its owner.
    pub fn may_send(&self, connection: &Connection, slot: u64) -> bool {
        let is_awaited = connection.outbox.writable_bytes == 0 && connection.outbox.is_next(slot);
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
        (self.input, self.parser, self.held, self.transaction) = Default::default();
        stats.note_reply(TOO_SLOW);
        self.outbox.push(TOO_SLOW);
        self.stage = Stage::Finishing;
    }
}

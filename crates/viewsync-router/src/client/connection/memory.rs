//! The memory that connections share: who is read from, and whose requests are sent.
//!
//! A reply's size is not known until it has come. So replies are counted as they come, and when too many are unread,
//! requests wait. A client is closed only if it has stopped reading while others need the room.

use std::time::Duration;

use super::Connection;
use crate::ClientId;
use crate::limits::*;

/// A full socket has room again only when much of it has been read, so a slow reader looks as if it had stopped.
const SURELY_STOPPED_AFTER: Duration = Duration::from_secs(5);
const PROBABLY_STOPPED_AFTER: Duration = Duration::from_secs(1);
/// How long the connection that has the [pass](Memory::pass) may send nothing.
pub const PASS_LASTS: Duration = Duration::from_secs(5);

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
    pub pass: Option<ClientId>,
}

impl Memory {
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
        let (own, has_room) = (connection.counted.requests, self.total.requests < SHARED_BYTES);
        self.may_start_commands(connection)
            && match connection.outbox.is_settled() {
                false => own < MODEST_BYTES || has_room && own < WINDOW_BYTES,
                true => {
                    own < SPARE_BYTES
                        || has_room
                        || *self.pass.get_or_insert(connection.id()) == connection.id()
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

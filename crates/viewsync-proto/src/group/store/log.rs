//! The records on their way to a durable group's log.
//!
//! Appends for the server's ring overlap, so that a record is there for the ring's next write. Any other goes to the
//! disk alone, and all that gathers meanwhile shares the next sync.

use std::collections::VecDeque;

use super::record::Record;
use crate::chunk::cost_of;
use crate::storage::Append;
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;

/// How many entries have been queued up to some moment.
pub(crate) type Position = u64;

/// More than come in the time of two writes, unless the disk has stalled.
const MOST_APPENDS: usize = 32;

enum Entry {
    Record(Record),
    /// The next checkpoint stands for all that came before.
    Mark,
}

#[derive(Default)]
pub(crate) struct Log {
    unsent: VecDeque<Entry>,
    unsent_bytes: usize,
    queued: Position,
    synced: Position,
    /// The end of the latest record that a vote may rest on. Chunks alone hold up no barrier.
    binding: Position,
    /// The end of the latest record that must not go through the ring.
    unshared: Position,
    /// The end and the cost of each append that is with the disk.
    appending: VecDeque<(Position, usize)>,
    /// The end of the records that are worth no sync of their own, if those are all that is unsent.
    put_off: Option<Position>,
    /// When to try again, if the last append has failed.
    retry_at: Option<Time>,
    pub is_full: bool,
    /// It has reached its bound, and waits for a checkpoint.
    pub is_overlong: bool,
    pub wants_checkpoint: bool,
}

impl Log {
    pub fn push(&mut self, record: Record, is_shared: bool) {
        self.queued += 1;
        if !is_shared {
            self.unshared = self.queued;
        }
        if record.is_binding() {
            self.binding = self.queued;
        }
        self.unsent_bytes += record.cost();
        self.unsent.push_back(Entry::Record(record));
    }

    pub fn mark(&mut self, is_shared: bool) -> Position {
        self.unsent.push_back(Entry::Mark);
        self.queued += 1;
        if !is_shared {
            self.unshared = self.queued;
        }
        self.queued
    }

    pub fn end(&self) -> Position {
        self.queued
    }

    pub fn has_synced(&self, position: Position) -> bool {
        self.synced >= position
    }

    pub fn has_sent(&self, position: Position) -> bool {
        self.sent() >= position
    }

    pub fn has_synced_votes(&self) -> bool {
        self.has_synced(self.binding)
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.is_empty() && !self.is_appending()
    }

    pub fn is_appending(&self) -> bool {
        !self.appending.is_empty()
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    pub fn retry_at(&self) -> Option<Time> {
        self.retry_at
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    fn sent(&self) -> Position {
        self.queued - self.unsent.len() as u64
    }

    /// Has the unsent records wait for a later one if they `can_wait`, and nothing rests on them. Returns whether they do.
    pub fn put_off(&mut self, can_wait: bool) -> bool {
        let is_chunk_or_mark = |it: &Entry| matches!(it, Entry::Record(it) if !it.is_binding());
        self.put_off =
            (can_wait && self.unsent.iter().all(is_chunk_or_mark)).then_some(self.queued);
        self.put_off.is_some()
    }

    pub fn take_batch(&mut self, now: Time, limit_bytes: usize) -> Option<Append> {
        if self.unsent.is_empty() || self.put_off == Some(self.queued) || Some(now) < self.retry_at
        {
            return None;
        }
        let (is_shared, overlaps) = (self.unshared <= self.sent(), self.is_appending());
        let may_overlap = is_shared
            && !self.is_failing()
            && self.appending.len() < MOST_APPENDS
            && self.appending.iter().map(|(_, bytes)| bytes).sum::<usize>() < limit_bytes / 4;
        if overlaps && !may_overlap {
            return None;
        }
        let (mut is_marked, before) = (false, self.unsent_bytes);
        let mut records = Vec::with_capacity(self.unsent.len().min(limit_bytes / cost_of(0)));
        let rest_bytes = self.unsent_bytes.checked_sub(limit_bytes);
        while !is_marked
            && Some(self.unsent_bytes) >= rest_bytes
            && let Some(entry) = self.unsent.pop_front()
        {
            match entry {
                Entry::Record(record) => {
                    self.unsent_bytes -= record.cost();
                    records.push(record);
                }
                Entry::Mark => is_marked = true,
            }
        }
        self.appending.push_back((self.sent(), before - self.unsent_bytes));
        Some(Append { records: Record::all_to_bytes(&records), is_marked, is_shared, overlaps })
    }

    pub fn handle_success(&mut self) {
        (self.synced, self.retry_at) =
            (self.appending.pop_front().map_or(self.synced, |(end, _)| end), None);
    }

    pub fn handle_failure(&mut self, now: Time) {
        self.discard();
        self.appending.pop_front();
        self.retry_at = Some(now + FILE_RETRY_INTERVAL);
    }

    pub fn discard(&mut self) {
        (self.unsent, self.unsent_bytes, self.binding, self.retry_at) = Default::default();
    }
}

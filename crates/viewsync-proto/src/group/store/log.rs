//! The records on their way to a durable group's log.
//!
//! One append is with the disk at a time, and all that gathers meanwhile shares the next sync.

use std::collections::VecDeque;

use bytes::Bytes;

use super::record::Record;
use crate::time::Time;
use crate::timing::FILE_RETRY_INTERVAL;

/// How many entries have been queued up to some moment.
pub(crate) type Position = u64;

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
    /// The end of the append that is with the disk.
    appending: Option<Position>,
    /// When to try again, if the last append has failed.
    retry_at: Option<Time>,
    pub is_full: bool,
    pub wants_checkpoint: bool,
}

impl Log {
    pub fn push(&mut self, record: Record) {
        self.queued += 1;
        if record.is_binding() {
            self.binding = self.queued;
        }
        self.unsent_bytes += record.cost();
        self.unsent.push_back(Entry::Record(record));
    }

    pub fn mark(&mut self) -> Position {
        self.unsent.push_back(Entry::Mark);
        self.queued += 1;
        self.queued
    }

    pub fn end(&self) -> Position {
        self.queued
    }

    pub fn has_synced(&self, position: Position) -> bool {
        self.synced >= position
    }

    pub fn has_synced_votes(&self) -> bool {
        self.has_synced(self.binding)
    }

    pub fn is_idle(&self) -> bool {
        self.unsent.is_empty() && !self.is_appending()
    }

    pub fn is_appending(&self) -> bool {
        self.appending.is_some()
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

    /// The next append's records, and whether a mark follows them.
    pub fn take_batch(&mut self, now: Time, limit_bytes: usize) -> Option<(Vec<Bytes>, bool)> {
        if self.unsent.is_empty() || self.is_appending() || Some(now) < self.retry_at {
            return None;
        }
        let (mut records, mut is_marked) = (Vec::new(), false);
        let rest_bytes = self.unsent_bytes.checked_sub(limit_bytes);
        while !is_marked
            && Some(self.unsent_bytes) >= rest_bytes
            && let Some(entry) = self.unsent.pop_front()
        {
            match entry {
                Entry::Record(record) => {
                    self.unsent_bytes -= record.cost();
                    records.push(record.to_bytes());
                }
                Entry::Mark => is_marked = true,
            }
        }
        self.appending = Some(self.queued - self.unsent.len() as u64);
        Some((records, is_marked))
    }

    pub fn handle_success(&mut self) {
        (self.synced, self.retry_at) = (self.appending.take().unwrap_or(self.synced), None);
    }

    pub fn handle_failure(&mut self, now: Time) {
        self.discard();
        (self.appending, self.retry_at) = (None, Some(now + FILE_RETRY_INTERVAL));
    }

    pub fn discard(&mut self) {
        (self.unsent, self.unsent_bytes, self.binding, self.retry_at) = Default::default();
    }
}

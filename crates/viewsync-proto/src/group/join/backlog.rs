//! The items that a learner cannot apply yet: in memory while they fit, and then in the spill.

use std::collections::VecDeque;
use std::task::Poll;

use bytes::Bytes;
use tracing::debug;

use crate::chunk::cost_of;
use crate::settings::{MAX_MESSAGE_BYTES, Spill};

/// The spill is full, broken or missing.
pub(crate) struct Overflow;

#[derive(Default)]
pub(crate) struct Backlog {
    /// Each record is an item's tag and then its bytes. These are older than any in the spill.
    memory: VecDeque<Bytes>,
    bytes: usize,
    /// For those, and for what the spill holds in memory while its disk catches up.
    limit_bytes: usize,
    spill: Option<Box<dyn Spill>>,
    spilled: usize,
    awaits_disk: bool,
    /// Whether the last attempt ended while it did. If two in a row do, the disk has hung.
    ended_awaiting_disk: bool,
    has_spill_failed: bool,
    /// A spill that failed sits out the next attempt, which then fits in memory or slows the senders.
    benched: Option<Box<dyn Spill>>,
}

impl Backlog {
    pub fn new(limit_bytes: usize, spill: Option<Box<dyn Spill>>) -> Backlog {
        Backlog { limit_bytes, spill, ..Backlog::default() }
    }

    /// How much more it can take. One item may overshoot that, and so may one that the spill has read ahead.
    pub fn room_bytes(&self) -> usize {
        let read_ahead = (self.bytes() - self.bytes).min(MAX_MESSAGE_BYTES);
        (self.limit_bytes + read_ahead).saturating_sub(self.bytes())
    }

    fn share_of_memory(&self) -> usize {
        if self.spill.is_some() { self.limit_bytes / 4 } else { self.limit_bytes }
    }

    /// For an item that it had room for.
    pub fn push(&mut self, tag: u8, item: &[u8]) -> Result<(), Overflow> {
        self.append(tag, item, self.spill.is_none() || self.bytes < self.share_of_memory())
    }

    /// For any item. One that would overshoot the share of memory goes to the spill, if there is one.
    pub fn push_or_spill(&mut self, tag: u8, item: &[u8]) -> Result<(), Overflow> {
        self.append(tag, item, self.bytes + cost_of(item.len() + 1) <= self.share_of_memory())
    }

    fn append(&mut self, tag: u8, item: &[u8], fits: bool) -> Result<(), Overflow> {
        let record = [&[tag], item].concat();
        if self.spilled == 0 && fits {
            self.bytes += cost_of(record.len());
            self.memory.push_back(record.into());
        } else if self.spill.as_mut().is_some_and(|spill| spill.push(&record)) {
            if self.spilled == 0 {
                debug!("a learner's backlog spilled out of memory");
            }
            self.spilled += 1;
        } else {
            return Err(self.fail());
        }
        Ok(())
    }

    fn fail(&mut self) -> Overflow {
        debug!("a learner's backlog overflowed");
        self.has_spill_failed = true;
        Overflow
    }

    pub fn pop(&mut self) -> Result<Option<(u8, Bytes)>, Overflow> {
        let record = if let Some(record) = self.memory.pop_front() {
            self.bytes -= cost_of(record.len());
            record
        } else if self.spilled > 0 {
            let read = self.spill.as_mut().ok_or(Overflow)?.pop();
            self.awaits_disk = read.is_pending();
            let Poll::Ready(record) = read else { return Ok(None) };
            self.spilled -= 1;
            record.ok_or_else(|| self.fail())?
        } else {
            return Ok(None);
        };
        Ok(Some((*record.first().ok_or(Overflow)?, record.slice(1..))))
    }

    pub fn clear(&mut self) {
        self.has_spill_failed |= self.awaits_disk && self.ended_awaiting_disk;
        self.ended_awaiting_disk = self.awaits_disk;
        (self.memory, self.bytes, self.spilled, self.awaits_disk) = Default::default();
        self.spill.iter_mut().for_each(|spill| spill.clear());
    }

    /// Call while it is empty, as an attempt to learn begins.
    pub fn choose_place(&mut self) {
        let spill = self.spill.take().or(self.benched.take());
        let is_benched = std::mem::take(&mut self.has_spill_failed);
        *(if is_benched { &mut self.benched } else { &mut self.spill }) = spill;
    }

    /// Whether its next item is on the way from the disk.
    pub fn awaits_disk(&self) -> bool {
        self.awaits_disk
    }

    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.spilled == 0
    }

    pub fn bytes(&self) -> usize {
        self.bytes + self.spill.as_ref().map_or(0, |spill| spill.memory_bytes())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Takes every record, and never gets one to its disk.
    pub struct Stuck(pub usize);

    impl Spill for Stuck {
        fn push(&mut self, record: &[u8]) -> bool {
            self.0 += record.len();
            true
        }

        fn pop(&mut self) -> Poll<Option<Bytes>> {
            Poll::Pending
        }

        fn clear(&mut self) {}

        fn memory_bytes(&self) -> usize {
            self.0
        }
    }

    #[test]
    fn a_disk_that_cannot_keep_up_uses_up_the_room_and_not_the_budget() {
        let limit = 4 << 20;
        let mut backlog = Backlog::new(limit, Some(Box::new(Stuck(0))));
        while backlog.room_bytes() > 0 {
            assert!(backlog.push(0, &[0; 1000]).is_ok());
        }
        assert!((limit..limit + 2 * MAX_MESSAGE_BYTES).contains(&backlog.bytes()));
        while let Ok(Some(_)) = backlog.pop() {}
        assert!(backlog.awaits_disk() && !backlog.is_empty());
    }
}
